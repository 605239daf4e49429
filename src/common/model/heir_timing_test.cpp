#include "model/heir_timing.hpp"

#include <gtest/gtest.h>

namespace tw {
namespace {

using namespace std::chrono_literals;

Duration wait_with(std::size_t federates) {
  ShardSpec shard;
  shard.realtime = true;
  shard.hop = 4ms;
  shard.copies.resize(3);
  shard.federates.resize(federates);
  for (FederateSpec& federate : shard.federates) federate.latest_start = 20ms;
  return heir_timing(shard).wait;
}

TEST(HeirTiming, LeavesALargeShardMoreTimeToBeTakenOver) {
  EXPECT_EQ(wait_with(999), 14ms);
  EXPECT_EQ(wait_with(4'000), 11ms);
  EXPECT_EQ(wait_with(50'000), shortest_heir_wait);
}

}  // namespace
}  // namespace tw
