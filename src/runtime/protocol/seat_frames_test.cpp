#include "protocol/seat_frames.hpp"

#include <gmock/gmock.h>

namespace tw::protocol {
namespace {

using namespace std::chrono_literals;

const Bytes scan(300, 7);
const std::vector<ItemView> readings{
    {.federate = 700, .payload = scan, .tag = Tag{9h}, .progress = Tag{9h + 10ms}},
    {.federate = 0, .payload = ByteView{}, .tag = Tag{-5ms, 3}},
    {.federate = none, .progress = Tag::never()},
    {.federate = 1, .progress = Tag{Time::min(), 1}},
    {.federate = 2},
    {.federate = 2, .sign = Sign::parked}};

Bytes frame_of_readings() {
  Bytes frame;
  ReadingsWriter writer{frame, 41, 8h};
  for (const ItemView& item : readings) writer.add(item);
  return frame;
}

TEST(SeatFrames, ReadingsComeOutAsTheItemsOfAPublishWould) {
  const Bytes frame = frame_of_readings();
  Bytes store;
  Items items = Items::of_readings(frame).copied_to(store);
  ASSERT_EQ(items.left(), readings.size());
  for (std::uint64_t number = 41; ItemView sent : readings) {
    EXPECT_EQ(items.number(), number++);
    sent.tenure = 8h;
    Bytes expected;
    Bytes got;
    put_item(expected, sent);
    put_item(got, items.take());
    EXPECT_EQ(got, expected);
  }
}

TEST(SeatFrames, ReadingsThatAreCutShortOrDamagedAreRefusedBeforeAnyIsTaken) {
  const Bytes whole = frame_of_readings();
  std::size_t refused = 0;
  const auto try_frame = [&](ByteView frame) {
    std::optional<Items> items;
    try {
      items = Items::of_readings(frame);
    } catch (const DecodeError&) {
      ++refused;
    }
    while (items && items->left() > 0) EXPECT_NO_THROW(items->take());
  };
  for (std::size_t size = 0; size < whole.size(); ++size) try_frame(ByteView{whole}.first(size));
  EXPECT_EQ(refused, whole.size() - readings.size());
  for (std::size_t bit = 0; bit < 8 * whole.size(); ++bit) {
    Bytes damaged = whole;
    damaged[bit / 8] ^= 1U << bit % 8;
    try_frame(damaged);
  }
}

TEST(SeatFrames, AFrameOfTooManyReadingsIsRefused) {
  Bytes frame;
  ReadingsWriter writer{frame, 1, {}};
  for (std::uint32_t count = 0; count < Items::most; ++count) writer.add({});
  EXPECT_EQ(Items::of_readings(frame).left(), Items::most);
  writer.add({});
  EXPECT_THROW(Items::of_readings(frame), DecodeError);
}

TEST(SeatFrames, EachFrameOfCommandsStandsAlone) {
  using Command = std::tuple<std::uint32_t, Tag, std::size_t>;
  CommandsWriter writer;
  for (const std::vector<Command>& sent :
       {std::vector<Command>{{0, Tag{5s, 2}, 300}, {900, Tag{4s}, 0}}, {}, {{3, Tag{6s}, 24}}}) {
    for (const auto& [channel, tag, size] : sent) writer.add(channel, tag, ByteView{scan}.first(size));
    EXPECT_EQ(writer.empty(), sent.empty());
    std::vector<Command> got;
    const Cursor after =
        read_commands(writer.finish({77, 2}), [&](std::uint32_t channel, Tag tag, ByteView payload) {
          got.emplace_back(channel, tag, payload.size());
        });
    EXPECT_EQ(got, sent);
    EXPECT_EQ(after, (Cursor{77, 2}));
  }
}

}  // namespace
}  // namespace tw::protocol
