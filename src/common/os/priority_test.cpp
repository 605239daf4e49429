#include "os/priority.hpp"

#include <gtest/gtest.h>

namespace tw::os {
namespace {

using namespace std::chrono_literals;

class Governing : public testing::Test {
 protected:
  PriorityGovernor make() {
    const auto start = [this](Duration /*work*/) {
      probe_ = {};
      if (!is_starved_) probe_.set_value();
      return probe_.get_future();
    };
    return PriorityGovernor{{[this] { return idle_; }, start}};
  }

  Duration idle_ = 1h;
  bool is_starved_ = false;
  std::promise<void> probe_;
};

TEST_F(Governing, AWorkerThatNeverSleepsKeepsItsPriorityWhileNormalThreadsRun) {
  PriorityGovernor governor = make();
  for (int round = 0; round < 1000; ++round) ASSERT_TRUE(governor.account(1ms, 0ms).realtime);
}

TEST_F(Governing, OneThatStarvesThemIsDemotedUntilItHasTimeToSpare) {
  is_starved_ = true;
  PriorityGovernor governor = make();
  EXPECT_TRUE(governor.account(185ms, 15ms).realtime);
  for (int window = 0; window < 5; ++window) EXPECT_TRUE(governor.account(100ms, 0ms).realtime);
  EXPECT_FALSE(governor.account(100ms, 0ms).realtime);
  EXPECT_FALSE(governor.account(185ms, 15ms).realtime);
  EXPECT_TRUE(governor.account(170ms, 30ms).realtime);
}

TEST_F(Governing, ANormalThreadThatOnlyWaitsForAMomentIsNotStarved) {
  is_starved_ = true;
  PriorityGovernor governor = make();
  for (int round = 0; round < 400; ++round) ASSERT_TRUE(governor.account(1ms, 0ms).realtime);
  is_starved_ = false;
  probe_.set_value();
  for (int round = 0; round < 1000; ++round) ASSERT_TRUE(governor.account(1ms, 0ms).realtime);
}

TEST_F(Governing, ItIsRaisedAgainOnceOtherProcessorsAreIdle) {
  is_starved_ = true;
  PriorityGovernor governor = make();
  for (int window = 0; window < 5; ++window) EXPECT_TRUE(governor.account(100ms, 0ms).realtime);
  EXPECT_FALSE(governor.account(100ms, 0ms).realtime);
  idle_ += 10ms;
  EXPECT_FALSE(governor.account(200ms, 0ms).realtime);
  idle_ += 110ms;
  EXPECT_TRUE(governor.account(200ms, 0ms).realtime);
}

TEST_F(Governing, ShortRestsKeepItUnderTheKernelsLimit) {
  PriorityGovernor governor = make();
  EXPECT_EQ(governor.account(0ms, 1s).rest, 0ms);
  Duration rested{};
  for (Duration worked{}; worked < 950ms; worked += 200us) {
    const Duration rest = governor.account(200us, 0ms).rest;
    ASSERT_LE(rest, worked < 50ms ? 0us : 300us);
    rested += rest;
  }
  EXPECT_GT(rested, 50ms);
  EXPECT_LT(rested, 65ms);
}

TEST_F(Governing, RestsThatEndLateAreFewer) {
  PriorityGovernor governor = make();
  Duration rested{};
  for (Duration worked{}; worked < 950ms; worked += 200us) {
    const Duration rest = governor.account(200us, 0ms).rest;
    if (rest == 0us) continue;
    governor.credit(150us);
    rested += rest + 150us;
  }
  EXPECT_GT(rested, 50ms);
  EXPECT_LT(rested, 65ms);
}

}  // namespace
}  // namespace tw::os
