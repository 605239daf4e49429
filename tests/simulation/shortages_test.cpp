#include "simulation/shortages.hpp"

#include <gtest/gtest.h>

namespace tw::simulation {
namespace {

using namespace std::chrono_literals;

TEST(Shortages, NeedBothALargeStoreAndLittleRoomAndEndSoonAfterEither) {
  World world{1, false};
  const Wiretap wiretap{world};
  const Shortages shortages{world, wiretap};
  const ShardId shard = world.shards()[0].id;
  const NodeId node = world.shards()[0].copies[0].node;
  storage::SimDisk& disk = world.cluster.host(node).volumes().at(shard).disk;
  const auto end_after = [&](Duration duration) {
    world.cluster.run_for(duration);
    return shortages.last_end(shard, node, world.now());
  };
  world.cluster.start_all();
  constexpr std::uint64_t small_disk = std::uint64_t{16} << 20U;

  disk.set_capacity(small_disk);
  EXPECT_EQ(end_after(20ms), Time::min());
  disk.set_capacity(storage::SimDisk::unlimited);
  disk.open("backlog", storage::Access::create, storage::Caching::cached)->write(0, Bytes(small_disk / 2));
  EXPECT_EQ(end_after(20ms), Time::min());

  const Time before = world.now() - 10ms;
  disk.set_capacity(small_disk);
  world.cluster.run_for(20ms);
  const Time mended = world.local_time(node);
  disk.set_capacity(storage::SimDisk::unlimited);
  const Time end = end_after(1s);
  EXPECT_GE(end, mended + 250ms);
  EXPECT_LE(end, mended + 300ms);
  EXPECT_EQ(shortages.last_end(shard, node, before), Time::min());
}

}  // namespace
}  // namespace tw::simulation
