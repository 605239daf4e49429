#include "tagwarden/describe.hpp"

#include <gtest/gtest.h>

namespace {

using Kind = tw::Schema::Kind;

enum class Colour : std::uint8_t { red };
struct Point {
  float x;
  std::int16_t y_mm;
};
struct Everything {
  Point at;
  bool ok;
  std::optional<std::string> note;
  std::vector<Colour> colours;
  std::array<std::uint64_t, 3> ids;
  tw::Duration wait;
};

TEST(Encode, LeavesOutWhatLiesInTheUnusedBytesOfALongDouble) {
  struct State {
    std::array<long double, 2> sums;
    std::chrono::duration<long double> waited;
  };
  const auto over = [](std::uint8_t filling) {
    const long double third = 1.0L / 3;
    const std::size_t used = std::numeric_limits<long double>::digits == 64 ? 10 : sizeof third;
    tw::Bytes memory(sizeof(State), filling);
    for (std::size_t at = 0; at < memory.size(); at += sizeof third) std::memcpy(&memory[at], &third, used);
    State state{};
    std::memcpy(static_cast<void*>(&state), memory.data(), sizeof state);
    return tw::to_bytes(state);
  };
  EXPECT_EQ(over(0x00), over(0xff));
  const auto decoded = tw::from_bytes<State>(over(0xff));
  EXPECT_EQ(decoded.sums[1], 1.0L / 3);
  EXPECT_EQ(decoded.waited.count(), 1.0L / 3);
}

TEST(Describe, NamesEveryField) {
  const tw::Schema expected{"Everything",
                            {{Kind::record, 6, ""},
                             {Kind::record, 2, "at"},
                             {Kind::f32, 0, "x"},
                             {Kind::i16, 0, "y_mm"},
                             {Kind::boolean, 0, "ok"},
                             {Kind::optional, 0, "note"},
                             {Kind::string, 0, ""},
                             {Kind::list, 0, "colours"},
                             {Kind::u8, 0, ""},
                             {Kind::array, 3, "ids"},
                             {Kind::u64, 0, ""},
                             {Kind::duration, 0, "wait"}}};
  EXPECT_EQ(tw::schema_of<Everything>(), expected);
}

TEST(Codec, LeavesOutPaddingAndChecksBooleansInFixedSizeValues) {
  struct Padded {
    bool flag;
    std::array<std::uint16_t, 2> pair;
  };
  EXPECT_EQ(tw::to_bytes(std::array{Padded{true, {2, 3}}, Padded{false, {4, 5}}}),
            (tw::Bytes{1, 2, 0, 3, 0, 0, 4, 0, 5, 0}));
  EXPECT_THROW(tw::from_bytes<Padded>(tw::Bytes{2, 0, 0, 0, 0}), tw::DecodeError);
}

TEST(Codec, CopiesFlatValuesWholeWithTheSameBytes) {
  struct Flat {
    std::uint16_t a;
    std::array<std::uint8_t, 2> b;
  };
  const tw::Bytes bytes = tw::to_bytes(std::vector<Flat>{{1, {2, 3}}, {4, {5, 6}}});
  EXPECT_EQ(bytes, (tw::Bytes{2, 0, 0, 0, 1, 0, 2, 3, 4, 0, 5, 6}));
  EXPECT_EQ(tw::from_bytes<std::vector<Flat>>(bytes).at(1).b[1], 6);
  EXPECT_THROW(tw::from_bytes<std::vector<Flat>>(tw::ByteView{bytes}.first(11)), tw::DecodeError);
}

}  // namespace
