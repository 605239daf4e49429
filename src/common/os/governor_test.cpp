#include "os/governor.hpp"

#include <gtest/gtest.h>

namespace tw::os {
namespace {

using namespace std::chrono_literals;

/// As shares of the time.
struct Weather {
  double working = 1;
  double kept_waiting = 0;
  double normal_waits = 0;
  double idle = 0;
};

constexpr Weather full_host{.working = 0.2, .kept_waiting = 0.7, .normal_waits = 1};
constexpr Weather shared_evenly{.working = 0.2, .kept_waiting = 0.7, .normal_waits = 0.1};

class Governing : public testing::Test {
 protected:
  Governor make() {
    return Governor{{[this] { return normal_waited_; }, [this] { return kept_; }, [this] { return idle_; }}};
  }

  /// Rounds of a millisecond. Returns for how long the thread had real-time priority.
  Duration run(Governor& governor, Duration span, Weather weather) {
    const auto part = [](double share) { return std::chrono::duration_cast<Duration>(1000us * share); };
    Duration raised{};
    for (const Duration end = now_ + span; now_ < end;) {
      now_ += 1ms;
      kept_ += part(weather.kept_waiting);
      normal_waited_ += part(weather.normal_waits);
      idle_ += part(weather.idle);
      if (governor.account(part(weather.working), 1ms - part(weather.working), now_).realtime) raised += 1ms;
    }
    return raised;
  }

  Duration now_ = 1h;
  Duration kept_ = 1min;
  Duration normal_waited_{};
  Duration idle_ = 30min;
};

TEST_F(Governing, AWorkerThatNeverSleepsKeepsItsPriorityWhileNormalThreadsRun) {
  Governor governor = make();
  EXPECT_EQ(run(governor, 10s, {.normal_waits = 0.3}), 10s);
  EXPECT_EQ(run(governor, 10s, shared_evenly), 10s);
}

TEST_F(Governing, OneThatStarvesThemStepsDownUntilProcessorsAreIdle) {
  Governor governor = make();
  EXPECT_EQ(run(governor, 2s, {.normal_waits = 1}), 399ms);
  EXPECT_EQ(run(governor, 1s, {.idle = 0.05}), 0s);
  EXPECT_EQ(run(governor, 1s, {.idle = 0.1}), 801ms);
}

TEST_F(Governing, ThreadsThatFillTheHostBetweenThemStepDownTogetherThoughEachSleeps) {
  for (const Duration started : {0ms, 70ms, 190ms}) {
    Governor governor = make();
    now_ = 1h + started;
    run(governor, 1s - started, {.working = 0.2});
    EXPECT_EQ(run(governor, 2s, full_host), 399ms);
  }
}

TEST_F(Governing, NormalThreadsThatWaitForEachOtherOrOnlyForAMomentAreNotStarvedByIt) {
  Governor governor = make();
  EXPECT_EQ(run(governor, 10s, {.working = 0.8, .kept_waiting = 0.05, .normal_waits = 1}), 10s);
  for (int hiccup = 0; hiccup < 10; ++hiccup) {
    EXPECT_EQ(run(governor, 280ms, full_host), 280ms);
    EXPECT_EQ(run(governor, 720ms, shared_evenly), 720ms);
  }
}

TEST_F(Governing, BesideABatchJobItReturnsThoughNoProcessorIsIdle) {
  Governor governor = make();
  run(governor, 1s, full_host);
  EXPECT_EQ(run(governor, 10s, {.working = 0.2, .normal_waits = 0.1}), 6001ms);
}

TEST_F(Governing, ShortRestsKeepItUnderTheKernelsLimit) {
  Governor governor = make();
  EXPECT_EQ(governor.account(0ms, 1s, now_).rest, 0ms);
  Duration rested{};
  for (Duration worked{}; worked < 950ms; worked += 200us) {
    const Duration rest = governor.account(200us, 0ms, now_ + worked).rest;
    ASSERT_LE(rest, worked < 50ms ? 0us : 300us);
    rested += rest;
  }
  EXPECT_GT(rested, 50ms);
  EXPECT_LT(rested, 65ms);
}

TEST_F(Governing, RestsThatEndLateAreFewer) {
  Governor governor = make();
  Duration rested{};
  for (Duration worked{}; worked < 950ms; worked += 200us) {
    const Duration rest = governor.account(200us, 0ms, now_ + worked).rest;
    if (rest == 0us) continue;
    governor.credit(150us);
    rested += rest + 150us;
  }
  EXPECT_GT(rested, 50ms);
  EXPECT_LT(rested, 65ms);
}

}  // namespace
}  // namespace tw::os
