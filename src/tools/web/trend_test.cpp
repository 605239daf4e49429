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

}  // namespace
}  // namespace tw::web
