#include "web/trend.hpp"

#include <gmock/gmock.h>

namespace tw::web {
namespace {

using namespace std::chrono_literals;

protocol::Reading reading(ShardId shard, std::uint64_t timeouts) {
  return {.status = {.process = 1}, .counts = {{shard, {.classes = {{.id = 3, .timeouts = timeouts}}}}}};
}

TEST(Trend, ARoundHasWhatWasAddedInItWhicheverNodesLead) {
  Trend trend{2, 0s};
  Time now{};
  const auto round = [&](const protocol::Reading& first, const protocol::Reading& second) {
    trend.add(0, first, now);
    trend.add(1, second, now);
    trend.end_round(now += 1s);
  };
  round(reading(0, 1000), reading(1, 50));
  EXPECT_TRUE(trend.rounds().empty());
  round(reading(0, 1001), reading(1, 52));
  round(reading(1, 62), reading(1, 55));  // The second has been deposed.

  EXPECT_EQ(trend.rounds().front().counts.classes.at(0).timeouts, 3);
  EXPECT_EQ(trend.recent(1s).counts.classes.at(0).timeouts, 10);
  EXPECT_EQ(trend.recent(10s).counts.classes.at(0).timeouts, 13);
}

TEST(Trend, OnlyARoundThatBeganAndEndedWithNoLeaderIsMissed) {
  Trend trend{1, 0s};
  Time now{};
  for (const bool is_led : {true, false, true, false, false, true}) {
    now += 1s;
    if (!is_led) trend.add_leaderless(0, 0, 100, now);
    trend.end_round(now);
  }
  EXPECT_EQ(trend.recent(10s).counts.budgets.at(0).owed, 100);
}

TEST(Trend, ATakeoverAcrossTheEndOfARoundIsNotAWholeRound) {
  Trend trend{1, 0s};
  trend.add(0, reading(0, 0), 0s);
  for (const Time now : {1s, 2s}) {
    trend.add_leaderless(0, 0, 100, now);
    trend.end_round(now);
  }
  EXPECT_TRUE(trend.recent(10s).counts.budgets.empty());
}

TEST(Trend, WorkThatALeaderTurnsOutToHaveCountedIsNotMissedAsWell) {
  const auto missed_if_done = [](std::uint64_t done) {
    Trend trend{1, 0s};
    const auto led_round = [&](std::uint64_t total, Time now) {
      trend.add(0,
                {.status = {.process = 1}, .counts = {{0, {.budgets = {{.owed = total, .on_time = total}}}}}},
                now);
      trend.end_round(now);
    };
    led_round(1000, 1s);
    for (const Time now : {2s, 3s, 4s}) {
      trend.add_leaderless(0, 0, 100, now);
      trend.end_round(now);
    }
    led_round(1000 + done, 5s);
    const metrics::BudgetCounts counts = trend.recent(10s).counts.budgets.at(0);
    return counts.owed - counts.on_time;
  };
  EXPECT_EQ(missed_if_done(400), 0);
  EXPECT_EQ(missed_if_done(200), 100);
  EXPECT_EQ(missed_if_done(20), 200);
}

TEST(Trend, AnOutageStaysInItsRoundsAfterItsWorkIsMadeUp) {
  Trend trend{1, 0s};
  const auto led_round = [&](std::uint64_t owed, std::uint64_t on_time, Time now) {
    trend.add(0,
              {.status = {.process = 1}, .counts = {{0, {.budgets = {{.owed = owed, .on_time = on_time}}}}}},
              now);
    trend.end_round(now);
  };
  led_round(1000, 1000, 1s);
  for (const Time now : {2s, 3s, 4s}) {
    trend.add_leaderless(0, 0, 100, now);
    trend.end_round(now);
  }
  led_round(1400, 1100, 5s);
  EXPECT_EQ(trend.recent(10s).counts.budgets.at(0).owed, 400);
  for (const std::size_t round : {1, 2}) EXPECT_EQ(trend.rounds().at(round).put_off.at(0), 100);
}

}  // namespace
}  // namespace tw::web
