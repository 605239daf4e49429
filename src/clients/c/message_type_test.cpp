#include "c/message_type.hpp"

#include <gmock/gmock.h>

#include <random>

#include "c/calls.hpp"
#include "tagwarden/message.hpp"

namespace tw::c {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

struct Point {
  bool is_seen = false;
  double x = 0;
  std::int16_t y = 0;
};

struct Nothing {};

struct Everything {
  std::uint8_t small = 0;
  Point where;
  std::string name;
  std::vector<Point> path;
  std::vector<float> ranges;
  std::array<Point, 2> ends;
  Nothing nothing;
  std::optional<Duration> stay;
  std::vector<std::optional<std::string>> notes;
};

template <class T>
struct COptional {
  bool present;
  T value;
};

template <class T>
struct CList {
  const T* items;
  std::size_t count;
};

struct CEverything {
  std::uint8_t small;
  Point where;
  tw_text name;
  CList<Point> path;
  CList<float> ranges;
  std::array<Point, 2> ends;
  char nothing;
  COptional<std::int64_t> stay;
  CList<COptional<tw_text>> notes;
};

template <class T>
std::string text_for() {
  return description_text({schema_of<T>(), {}});
}

const Everything sample{7,
                        {true, 1.5, -2},
                        {"a\0b", 3},
                        {{false, 2, 3}, {true, 4, 5}},
                        {0.5, 0.25, 8},
                        {{{true, 6, 7}, {false, 8, 9}}},
                        {},
                        Duration{99},
                        {"late", std::nullopt, ""}};

class CMessages : public testing::Test {
 protected:
  Bytes encoded(const CEverything& value) {
    Bytes out;
    type_.encode(out, &value, sizeof value);
    return out;
  }
  const CEverything& decoded(ByteView bytes) {
    return *static_cast<const CEverything*>(type_.decode(bytes, memory_));
  }

  MessageType type_{text_for<Everything>().c_str()};
  MessageMemory memory_;
};

TEST_F(CMessages, HaveTheBytesThatCppGivesThem) {
  // The second round finds the memory of the first.
  for (int round = 0; round < 2; ++round, memory_.clear()) {
    const CEverything& got = decoded(to_bytes(sample));
    EXPECT_EQ(got.where.y, -2);
    EXPECT_EQ(std::string(got.name.data, got.name.size + 1), sample.name + '\0');
    ASSERT_EQ(got.path.count, 2U);
    EXPECT_EQ(got.path.items[1].x, 4);
    EXPECT_THAT(std::span(got.ranges.items, got.ranges.count), testing::ElementsAre(0.5, 0.25, 8));
    EXPECT_EQ(got.ends[1].y, 9);
    EXPECT_EQ(got.stay.value, 99);
    ASSERT_EQ(got.notes.count, 3U);
    EXPECT_STREQ(got.notes.items[0].value.data, "late");
    EXPECT_FALSE(got.notes.items[1].present);
    EXPECT_EQ(encoded(got), to_bytes(sample));
  }
  EXPECT_EQ(encoded({}), to_bytes(Everything{}));
}

TEST_F(CMessages, AnyByteThatIsNotZeroIsTrue) {
  CEverything value{};
  std::memset(&value.where.is_seen, 0xff, 1);
  EXPECT_EQ(encoded(value), to_bytes(Everything{.where = {true}}));
}

TEST_F(CMessages, AStructThatCannotBeSentIsRefused) {
  EXPECT_THAT([&] { encoded({.name = {nullptr, 1}}); }, ThrowsMessage<BadArgument>(HasSubstr("\"name\"")));
  for (const std::size_t count : {max_payload_bytes / 4, std::size_t{1} << 62U, ~std::size_t{0}}) {
    EXPECT_THAT(
        [&] {
          encoded({.ranges = {sample.ranges.data(), count}});
        },
        ThrowsMessage<BadArgument>(HasSubstr("larger than")));
  }
  Bytes out;
  EXPECT_THROW(type_.encode(out, &sample, sizeof(CEverything) - 1), BadArgument);
  EXPECT_THROW(type_.encode(out, nullptr, sizeof(CEverything)), BadArgument);
}

TEST_F(CMessages, DamagedBytesAreJudgedAsCppJudgesThem) {
  std::mt19937 dice{1};
  int refused = 0;
  constexpr int rounds = 20'000;
  for (int round = 0; round < rounds; ++round, memory_.clear()) {
    Bytes bytes = to_bytes(sample);
    bytes.at(dice() % bytes.size()) = static_cast<std::uint8_t>(dice() % 2 == 0 ? dice() % 4 : dice());
    if (dice() % 8 == 0) bytes.resize(dice() % (bytes.size() + 4), 0);
    try {
      const Bytes expected = to_bytes(from_message<Everything>(bytes));
      ASSERT_NO_THROW(ASSERT_EQ(encoded(decoded(bytes)), expected));
    } catch (const DecodeError&) {
      ++refused;
      ASSERT_THROW(decoded(bytes), DecodeError);
    }
  }
  EXPECT_THAT(refused, testing::AllOf(testing::Gt(rounds / 10), testing::Lt(rounds * 9 / 10)));
}

struct Earlier {
  std::int32_t metres = 0;
};

struct Later {
  std::int32_t metres = 0;
  std::optional<double> heading;
};

TEST(CTypes, ReadEveryVersionOfAStruct) {
  struct CLater {
    std::int32_t metres;
    COptional<double> heading;
  };
  const MessageType earlier{text_for<Earlier>().c_str()};
  const MessageType later{text_for<Later>().c_str()};
  MessageMemory memory;
  memory.take(64);
  memory.clear();
  EXPECT_TRUE(static_cast<const CLater*>(later.decode(to_bytes(Later{4, 0.5}), memory))->heading.present);
  memory.clear();
  const auto* const got = static_cast<const CLater*>(later.decode(to_bytes(Earlier{3}), memory));
  EXPECT_EQ(got->metres, 3);
  EXPECT_FALSE(got->heading.present);
  EXPECT_EQ(static_cast<const Earlier*>(earlier.decode(to_bytes(Later{4, 0.5}), memory))->metres, 4);
}

TEST(CTypes, OneThatIsMalformedIsRefused) {
  const auto with_fields = [](const std::string& fields) {
    return R"({"name":"T","facts":[],"fields":[)" + fields + "]}";
  };
  std::string deep;
  for (int level = 0; level < 10'000; ++level) deep += R"(["","list",0],)";
  for (const std::string& text :
       {std::string{}, std::string{"Pose"}, std::string{"[1]"}, with_fields(""),
        with_fields(R"(["","struct",4000000000],["a","u8",0])"), with_fields(R"(["","u128",0])"),
        with_fields(R"(["","u8",0],["","u8",0])"), with_fields(R"(["","array",-1],["","u8",0])"),
        with_fields(R"(["","array",4000000000],["","array",4000000000],["","u64",0])"),
        with_fields(R"(["","list",0],["","struct",0])"), with_fields(deep + R"(["","u8",0])")}) {
    EXPECT_THROW(MessageType{text.c_str()}, BadArgument) << text.substr(0, 200);
  }
  EXPECT_THROW(MessageType{nullptr}, BadArgument);
  EXPECT_EQ(MessageType{with_fields(R"(["","array",3],["","u16",0])").c_str()}.size(), 6U);
}

}  // namespace
}  // namespace tw::c
