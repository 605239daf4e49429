#include "shard/lead/commit_times.hpp"

#include <gtest/gtest.h>

namespace tw::shard {
namespace {

using namespace std::chrono_literals;

TEST(CommitTimes, LeavesOutRareWaitsAndOldOnes) {
  CommitTimes times;
  times.add(0ms, 500ms);
  EXPECT_EQ(times.p99(1s), std::nullopt);
  for (Time sealed = 1s; sealed < 2s; sealed += 50ms) times.add(sealed, sealed + 2ms);
  EXPECT_EQ(times.p99(2s), 2ms);
  times.add(2s, 2030ms);
  EXPECT_EQ(times.p99(3s), 30ms);
  for (Time sealed = 12s; sealed < 13s; sealed += 50ms) times.add(sealed, sealed + 1ms);
  EXPECT_EQ(times.p99(13s), 1ms);
}

}  // namespace
}  // namespace tw::shard
