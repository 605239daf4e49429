#include "os/governor.hpp"

#include <gtest/gtest.h>

#include <vector>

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

constexpr Weather calm{.working = 0.2};
constexpr Weather full_host{.working = 0.2, .kept_waiting = 0.7, .normal_waits = 1};

class Governing : public testing::Test {
 protected:
  Governor make() {
    return Governor{
        {[this] { return ++looks_, normal_waited_; }, [this] { return kept_; }, [this] { return idle_; }}};
  }

  /// Takes rounds of half a millisecond, and their rests. Returns the share of the time that it rested.
  double run(Duration span, Weather weather) {
    constexpr Duration round = 500us;
    const auto part = [](Duration time, double share) {
      return std::chrono::duration_cast<Duration>(time * share);
    };
    Duration rested{};
    for (const Duration end = now_ + span; now_ < end;) {
      const Duration working = part(round, weather.working);
      const Duration rest = governor_.account(working, round - working, now_);
      if (rest > round) long_rests_ended_.push_back(now_ + rest);
      rested += rest;
      now_ += rest + round;
      kept_ += part(round, weather.kept_waiting);
      normal_waited_ += part(rest + round, weather.normal_waits);
      idle_ += part(rest + round, weather.idle);
    }
    return std::chrono::duration<double>{rested} / span;
  }

  int looks_ = 0;
  Duration now_ = 1h;
  Duration kept_ = 1min;
  Duration normal_waited_{};
  Duration idle_ = 30min;
  std::vector<Duration> long_rests_ended_;
  Governor governor_ = make();
};

TEST_F(Governing, AWorkerThatNeverSleepsRestsLittleWhileNormalThreadsRun) {
  EXPECT_LT(run(10s, {.normal_waits = 0.3}), 0.065);
  EXPECT_EQ(run(10s, {.working = 0.2, .kept_waiting = 0.7, .normal_waits = 0.3}), 0);
  EXPECT_FALSE(governor_.is_host_full());
}

TEST_F(Governing, OneThatSleepsOftenAndIsNotKeptWaitingWakesNobodyToSeeHowOthersFare) {
  run(1s, calm);
  looks_ = 0;
  run(5s, {.working = 0.6, .kept_waiting = 0.01});
  EXPECT_EQ(looks_, 0);
}

TEST_F(Governing, OneThatStarvesThemSoonYieldsMoreThanTheKernelWouldTakeAndStopsWithinASecondOfTheCause) {
  for (const Weather weather : {Weather{.normal_waits = 1}, full_host}) {
    run(1s, calm);
    run(400ms, weather);
    EXPECT_TRUE(governor_.is_host_full());
    EXPECT_NEAR(run(400ms, weather), 0.075, 0.015);
    EXPECT_NEAR(run(10s, weather), 0.075, 0.01);
    run(900ms, calm);
    EXPECT_FALSE(governor_.is_host_full());
    EXPECT_EQ(run(1s, calm), 0);
  }
}

TEST_F(Governing, OneThatHardlyWaitsItselfKeepsTheGapTooButIsNotCrowded) {
  const Weather nearly_full{.working = 0.3, .kept_waiting = 0.03, .normal_waits = 1};
  run(1s, calm);
  run(400ms, nearly_full);
  EXPECT_NEAR(run(10s, nearly_full), 0.075, 0.01);
  EXPECT_FALSE(governor_.is_host_full());
}

TEST_F(Governing, OnceTheHostIsFullAShorterWaitKeepsTheGapOpen) {
  run(1s, full_host);
  EXPECT_NEAR(run(5s, {.working = 0.2, .kept_waiting = 0.7, .normal_waits = 0.3}), 0.075, 0.01);
}

TEST_F(Governing, ThreadsThatFillTheHostBetweenThemRestAtTheSameMoments) {
  std::vector<std::vector<Duration>> of_each;
  for (const Duration started : {0us, 70'300us, 191'100us}) {
    governor_ = make();
    now_ = 1h + started;
    run(6010ms - started, full_host);
    long_rests_ended_.clear();
    run(1s, full_host);
    of_each.push_back(long_rests_ended_);
  }
  EXPECT_EQ(of_each[0].size(), 25U);
  EXPECT_EQ(of_each, std::vector(3, of_each[0]));
}

TEST_F(Governing, NormalThreadsThatWaitForEachOtherOrBesideIdleProcessorsAreNotStarvedByIt) {
  EXPECT_EQ(run(10s, {.working = 0.8, .kept_waiting = 0.01, .normal_waits = 1}), 0);
  run(10s, full_host);
  run(1500ms, {.working = 0.2, .kept_waiting = 0.7, .normal_waits = 1, .idle = 0.1});
  EXPECT_FALSE(governor_.is_host_full());
}

TEST_F(Governing, ShortRestsKeepItUnderTheKernelsLimit) {
  EXPECT_EQ(governor_.account(0ms, 1s, now_), 0ms);
  Duration rested{};
  for (Duration worked{}; worked < 950ms; worked += 200us) {
    const Duration rest = governor_.account(200us, 0ms, now_ + worked);
    ASSERT_LE(rest, worked < 50ms ? 0us : 300us);
    rested += rest;
  }
  EXPECT_GT(rested, 50ms);
  EXPECT_LT(rested, 65ms);
}

TEST_F(Governing, RestsThatEndLateAreFewer) {
  Duration rested{};
  for (Duration worked{}; worked < 950ms; worked += 200us) {
    const Duration rest = governor_.account(200us, 0ms, now_ + worked);
    if (rest == 0us) continue;
    governor_.credit(150us);
    rested += rest + 150us;
  }
  EXPECT_GT(rested, 50ms);
  EXPECT_LT(rested, 65ms);
}

}  // namespace
}  // namespace tw::os
