#include "client/seat_core.hpp"

#include <gtest/gtest.h>

#include <random>

namespace tw::client {
namespace {

using namespace std::chrono_literals;

constexpr Time tenure = 1s;

/// One item as the shard sees it. The payload is one byte.
struct Seen {
  std::uint64_t place = 0;
  std::uint32_t port = 0;
  std::optional<std::uint8_t> value;
  Time progress{};

  bool operator==(const Seen&) const = default;
};

using AllSeen = std::vector<Seen>;

void add_reading(SeatCore& core, std::uint32_t port, std::uint8_t value, Duration stale_at = forever) {
  core.add({port, ByteView{&value, 1}, Tag{value * 1ms}, Tag{(value + 1) * 1ms}}, stale_at);
}

AllSeen written(SeatCore& core, Duration now) {
  AllSeen all;
  for (Bytes frame; frame.clear(), core.write(frame, tenure, now);) {
    for (auto items = protocol::Items::of_readings(frame); items.left() > 0;) {
      const std::uint64_t place = items.number();
      const protocol::ItemView item = items.take();
      EXPECT_EQ(item.tenure, tenure);
      all.push_back({place, item.federate, item.payload ? std::optional{item.payload->front()} : std::nullopt,
                     item.progress.value_or(Tag{}).time});
    }
  }
  return all;
}

SeatCore open_core(std::size_t window_bytes = 1U << 16U) {
  SeatCore core{window_bytes};
  core.on_connected();
  core.on_opened(0);
  return core;
}

TEST(SeatCore, AReadingGoesAtOnceAndIsKeptUntilItIsSaved) {
  SeatCore core = open_core(150);
  add_reading(core, 7, 1);
  add_reading(core, 8, 2);
  EXPECT_EQ(written(core, 0s), (AllSeen{{1, 7, 1, 2ms}, {2, 8, 2, 3ms}}));
  add_reading(core, 7, 3);
  EXPECT_EQ(written(core, 0s), (AllSeen{{3, 7, 3, 4ms}}));
  EXPECT_TRUE(core.is_full());
  core.on_receipt(2);
  EXPECT_FALSE(core.is_full() || core.is_saved());
  core.on_receipt(3);
  EXPECT_TRUE(core.is_saved());
}

TEST(SeatCore, ReadingsAreHeldBackWhileAnEarlierOneHasLongHadNoReceipt) {
  SeatCore core = open_core();
  add_reading(core, 7, 1);
  written(core, 0s);
  add_reading(core, 7, 2);
  EXPECT_EQ(written(core, SeatCore::longest_wait_for_receipt).size(), 1U);
  add_reading(core, 7, 3);
  EXPECT_EQ(written(core, SeatCore::longest_wait_for_receipt + 1ms), AllSeen{});
  core.on_receipt(1);
  EXPECT_EQ(written(core, SeatCore::longest_wait_for_receipt + 2ms), (AllSeen{{3, 7, 3, 4ms}}));
}

TEST(SeatCore, ANewConnectionCarriesTheUnsavedBeforeItsOpeningIsAnswered) {
  SeatCore core = open_core();
  for (const std::uint8_t value : {1, 2, 3}) add_reading(core, 7, value, 1s);
  written(core, 0s);
  core.on_receipt(1);
  core.on_connected();
  EXPECT_EQ(written(core, 0s), (AllSeen{{2, 7, 2, 3ms}, {3, 7, 3, 4ms}}));
  core.on_receipt(2);
  core.on_opened(1);
  EXPECT_EQ(written(core, 0s), AllSeen{});
  core.on_connected();
  EXPECT_THROW(core.on_opened(1), ClientError);
  EXPECT_THROW(core.on_opened(4), ClientError);
}

TEST(SeatCore, StaleReadingsLeaveTheirProgressAndOnlyThoseNeverSentLoseTheirPlaces) {
  SeatCore core = open_core();
  for (const std::uint8_t value : {1, 2}) add_reading(core, 7, value, 1s);
  written(core, 0s);
  for (const std::uint8_t value : {3, 4, 5}) add_reading(core, 7, value, 1s);
  add_reading(core, 7, 6, 3s);
  core.on_connected();
  EXPECT_EQ(written(core, 2s), AllSeen{});
  core.on_opened(1);
  EXPECT_EQ(written(core, 2s), (AllSeen{{2, 7, {}, 3ms}, {3, 7, {}, 6ms}, {4, 7, 6, 7ms}}));
  EXPECT_EQ(core.take_dropped(), 4U);
  core.give_up();
  EXPECT_EQ(core.take_dropped(), 1U);
}

TEST(SeatCore, ALongOutageLeavesOnePromiseForEachPort) {
  SeatCore core = open_core(1000);
  for (std::uint8_t value = 1; value < 200; ++value) {
    add_reading(core, value % 2, value, value * 1s);
    core.drop_stale(value * 1s);
    ASSERT_FALSE(core.is_full());
  }
  EXPECT_EQ(written(core, 200s), (AllSeen{{1, 1, {}, 200ms}, {2, 0, {}, 199ms}}));
}

TEST(SeatCore, AfterAChangeTheUnsavedGoToTheNewPortsInNewPlaces) {
  SeatCore core = open_core();
  add_reading(core, 7, 1);
  add_reading(core, 9, 2);
  add_reading(core, 8, 3);
  written(core, 0s);
  core.on_opened(1);
  core.move_to({{7, 17}, {8, 18}}, {40});
  EXPECT_EQ(written(core, 0s), AllSeen{});
  core.on_opened(5);
  EXPECT_EQ(written(core, 0s), (AllSeen{{6, 18, 3, 4ms}}));
  EXPECT_EQ(core.cursor(), protocol::Cursor{40});
}

TEST(SeatCore, CommandsAreReadInOrderAndABrokenFrameLeavesNone) {
  SeatCore core = open_core();
  protocol::CommandsWriter writer;
  writer.add(0, Tag{1ms}, Bytes{1});
  writer.add(0, Tag{2ms}, Bytes{2, 2});
  const ByteView frame = writer.finish({9});
  EXPECT_THROW(core.on_commands(frame.first(frame.size() - 1)), DecodeError);
  EXPECT_EQ(core.cursor(), std::nullopt);
  EXPECT_TRUE(core.on_commands(frame));
  EXPECT_FALSE(core.on_commands(writer.finish({12})));
  EXPECT_EQ(core.cursor(), protocol::Cursor{12});
  Received command;
  EXPECT_TRUE(core.take_command(command) && command.tag == Tag{1ms} && command.payload == Bytes{1});
  EXPECT_TRUE(core.take_command(command) && command.tag == Tag{2ms} && command.payload == (Bytes{2, 2}));
  EXPECT_FALSE(core.take_command(command));
}

/// Connections break at random, and each may still deliver what it was given, at any later time.
TEST(SeatCore, NoReadingIsSavedTwiceOrOutOfOrderAndEachThatIsNotSavedIsCounted) {
  for (unsigned seed = 0; seed < 300; ++seed) {
    std::mt19937 random{seed};
    SeatCore core = open_core();
    AllSeen on_the_way;
    AllSeen saved;
    const auto deliver = [&](const Seen& item) {
      if (item.place == saved.size() + 1) saved.push_back(item);
    };
    std::uint8_t added = 0;
    for (Duration now{}; added < 200; now += 1ms) {
      const unsigned event = random() % 16;
      if (event < 6) add_reading(core, random() % 2, ++added, now + (random() % 30) * 1ms);
      if (event == 6) core.on_connected();
      if (event == 7) core.on_opened(saved.size());
      if (event == 8) core.drop_stale(now);
      if (event == 9) core.on_receipt(saved.size());
      if (event == 10 || event == 11) std::ranges::copy(written(core, now), std::back_inserter(on_the_way));
      for (int tries = 0; event > 11 && tries < 40 && !on_the_way.empty(); ++tries)
        deliver(on_the_way[random() % on_the_way.size()]);
    }
    core.on_connected();
    core.on_opened(saved.size());
    std::ranges::for_each(written(core, 1h), deliver);
    core.on_receipt(saved.size());
    ASSERT_TRUE(core.is_saved()) << seed;
    std::array<Time, 2> progress{};
    std::uint64_t values = 0;
    for (const Seen& item : saved) {
      ASSERT_TRUE(!item.value || *item.value * 1ms >= progress.at(item.port)) << seed;
      progress.at(item.port) = std::max(progress.at(item.port), item.progress);
      values += item.value ? 1 : 0;
    }
    EXPECT_EQ(std::ranges::max(progress), (added + 1) * 1ms) << seed;
    EXPECT_GE(values + core.take_dropped(), added) << seed;
  }
}

}  // namespace
}  // namespace tw::client
