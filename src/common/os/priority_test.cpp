#include "os/priority.hpp"

#include <gtest/gtest.h>

namespace tw::os {
namespace {

using namespace std::chrono_literals;

TEST(PriorityGovernor, DemotesAWorkerThatNeverSleepsUntilItHasTimeToSpare) {
  PriorityGovernor governor{[] { return Duration{}; }};
  EXPECT_TRUE(governor.account(185ms, 15ms));
  EXPECT_TRUE(governor.account(100ms, 0ms));
  EXPECT_FALSE(governor.account(100ms, 0ms));
  EXPECT_FALSE(governor.account(185ms, 15ms));
  EXPECT_TRUE(governor.account(170ms, 30ms));
}

TEST(PriorityGovernor, SoonRaisesABusyWorkerAgainWhileOtherProcessorsAreIdle) {
  Duration idle = 1h;
  PriorityGovernor governor{[&] { return idle; }};
  EXPECT_FALSE(governor.account(200ms, 0ms));
  idle += 30ms;
  EXPECT_TRUE(governor.account(30ms, 0ms));
  idle += 200ms;
  EXPECT_FALSE(governor.account(200ms, 0ms));
  idle += 10ms;
  EXPECT_FALSE(governor.account(30ms, 0ms));
  idle += 110ms;
  EXPECT_FALSE(governor.account(100ms, 0ms));
  EXPECT_TRUE(governor.account(100ms, 0ms));
}

}  // namespace
}  // namespace tw::os
