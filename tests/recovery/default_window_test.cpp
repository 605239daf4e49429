// The default replay window gives way to the disk, which all the logs on it share.

#include <gmock/gmock.h>

#include "history/batch.hpp"
#include "shard/retain/trimmer.hpp"
#include "storage/disk_share.hpp"
#include "storage/sim/log_rig.hpp"

namespace tw::recovery {
namespace {

using namespace std::chrono_literals;

constexpr Duration between_trims = 250ms;

/// A copy that logs one entry between trims, and needs none of them.
struct Copy {
  Copy(std::shared_ptr<storage::DiskShare> share, std::size_t bytes, Duration least_window)
      : spec{.retention = {.least_window = least_window}}, payload(bytes), rig{sharing(std::move(share))} {}

  static storage::LogOptions sharing(std::shared_ptr<storage::DiskShare> share) {
    storage::LogOptions options = storage::small_log_options();
    options.share = std::move(share);
    return options;
  }

  void work(Time now) {
    history::Writer batch;
    batch.emit(0, {now}, payload);
    const Index index = rig.log->last() + 1;
    rig.log->append({index, 1, index, false, std::make_shared<const Bytes>(batch.seal({now}))});
    rig.settle();
    shard::Round round{.index = index, .done = {.checkpoint = index}};
    round.checkpoint.sinks_done = index;
    trimmer.trim(round, index, now);
    rig.settle();
  }

  [[nodiscard]] Duration held() const {
    return static_cast<std::int64_t>(rig.log->last() - rig.log->first()) * between_trims;
  }

  ShardSpec spec;
  Bytes payload;
  storage::LogRig rig;
  shard::Trimmer trimmer{spec, *rig.log};
};

/// What a busy log of 4 kB/s and a quiet one hold after two minutes.
std::pair<Duration, Duration> held_with(std::uint64_t most_bytes, std::uint64_t nodes,
                                        Duration least_window = 15s) {
  const auto share = std::make_shared<storage::DiskShare>(most_bytes, nodes);
  Copy busy{share, 940, least_window};
  Copy quiet{share, 1, least_window};
  for (Time now{}; now < 120s; now += between_trims) {
    busy.work(now);
    quiet.work(now);
    EXPECT_FALSE(busy.trimmer.window_cut());
    if (now > 15s) {
      EXPECT_GE(busy.held(), 15s - between_trims);
    }
  }
  return {busy.held(), quiet.held()};
}

auto about(Duration held) { return testing::AllOf(testing::Ge(held - 3s), testing::Le(held + 5s)); }

TEST(DefaultWindow, IsWholeWhereThereIsRoom) {
  EXPECT_THAT(held_with(1'000'000, 1), testing::Pair(about(60s), testing::Ge(60s - between_trims)));
}

TEST(DefaultWindow, ShrinksToTheNodesShareInTheLargerLogOnly) {
  EXPECT_THAT(held_with(560'000, 4), testing::Pair(about(30s), testing::Ge(60s - between_trims)));
}

TEST(DefaultWindow, KeepsItsLeast) { EXPECT_THAT(held_with(1000, 1).first, about(15s)); }

TEST(DefaultWindow, IsNotWhatAGivenWindowFallsTo) {
  EXPECT_THAT(held_with(1000, 1, forever).first, about(60s));
}

TEST(DiskShare, LogsThatAreEachSmallStillLeaveRoomOnTheirDisk) {
  storage::DiskShare share{UINT64_MAX, 4};
  for (int log = 0; log < 3; ++log) {
    share.join();
    share.count(0, 100);
  }
  EXPECT_EQ(share.room_for(100, 1200), storage::Room::enough);
  EXPECT_EQ(share.room_for(100, 1199), storage::Room::over_share);
  EXPECT_EQ(share.room_for(100, 149), storage::Room::nearly_full);
  share.count(100, 0);
  share.leave();
  EXPECT_EQ(share.room_for(100, 800), storage::Room::enough);
}

}  // namespace
}  // namespace tw::recovery
