#include "shard/worker/spare_time.hpp"

#include <gtest/gtest.h>

namespace tw::shard {
namespace {

using namespace std::chrono_literals;

/// How many of a thousand turns of 1 ms go to a backlog that never ends.
int turns_for_backlog(bool idle) {
  SpareTime spare;
  int turns = 0;
  for (Duration now{}; now < 1s; now += 1ms) {
    if (!spare.available(idle, now)) continue;
    spare.used(now, now + 1ms);
    ++turns;
  }
  return turns;
}

TEST(SpareTime, BacklogGetsAllOfAnIdleWorkerAndAFifthOfABusyOne) {
  EXPECT_EQ(turns_for_backlog(true), 1000);
  EXPECT_EQ(turns_for_backlog(false), 200);
}

}  // namespace
}  // namespace tw::shard
