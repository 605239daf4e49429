#include "metrics/recorder.hpp"

#include <gmock/gmock.h>

#include "metrics/exposition.hpp"

namespace tw::metrics {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::Not;

Plan plan_of(const std::vector<std::string>& names) {
  Plan plan{.shards = {{.copies = {{}}, .types = {{.name = "Guard"}}}},
            .budgets = {{"elsewhere", 1s}, {"avoid", 40ms}}};
  for (const std::string& name : names) plan.shards[0].federates.push_back({.name = name, .budget = 1});
  return plan;
}

class RecorderTest : public testing::Test {
 protected:
  RecorderTest() {
    recorder_.add(shard_);
    recorder_.set_serving(shard_, true);
  }

  Figures read(Duration published, Duration now) {
    recorder_.commit(shard_, totals_.take_changes());
    recorder_.publish(published, {}, [this](ShardId) { return ++censuses_, status_; });
    Figures figures;
    recorder_.add_to(figures, now);
    return figures;
  }
  std::string text(const Figures& figures) const {
    return exposition({.federation = "f", .name = "n"}, legend_, plan_.shards, figures);
  }

  Plan plan_ = plan_of({"zone", "guard[0]", "guard[1]"});
  const ShardSpec& shard_ = plan_.shards[0];
  Legend legend_ = make_legend(plan_);
  Recorder recorder_{legend_, 0, {}};
  protocol::ShardStatus status_{.serving = true, .quarantined = {{.federate = 2}}};
  shard::Totals totals_;
  int censuses_ = 0;
};

TEST_F(RecorderTest, ALagAtTheLimitIsOnTime) {
  for (const Duration lag : std::to_array<Duration>({40ms, 40ms + 1ns, 1h}))
    recorder_.released(shard_, 1, 0s, lag, totals_);
  const std::string metrics = text(read(0s, 0s));
  EXPECT_THAT(metrics,
              HasSubstr("on_time_total{federation=\"f\",node=\"n\",shard=\"0\",budget=\"avoid\"} 1\n"));
  EXPECT_THAT(metrics, HasSubstr("le=\"0.04\"} 1\n"));
  EXPECT_THAT(metrics, HasSubstr("le=\"10\"} 2\n"));
  EXPECT_THAT(metrics, HasSubstr("le=\"+Inf\"} 3\n"));
  EXPECT_THAT(metrics, Not(HasSubstr("elsewhere")));
}

TEST_F(RecorderTest, FederatesCountUnderTheirClass) {
  recorder_.count(shard_, history::Timeout{1}, totals_);
  recorder_.count(shard_, history::Timeout{2}, totals_);
  const std::string metrics = text(read(0s, 0s));
  EXPECT_THAT(metrics,
              HasSubstr("timeouts_total{federation=\"f\",node=\"n\",shard=\"0\",class=\"guard\"} 2\n"));
  EXPECT_THAT(metrics,
              HasSubstr("timeouts_total{federation=\"f\",node=\"n\",shard=\"0\",class=\"zone\"} 0\n"));
  EXPECT_THAT(metrics, HasSubstr("quarantined_federates{federation=\"f\",node=\"n\",class=\"guard\"} 1\n"));
  EXPECT_THAT(metrics, Not(HasSubstr("guard[")));
}

TEST_F(RecorderTest, OnlyALeaderPublishesAndOnlyWhatIsCommitted) {
  shard::Totals uncommitted;
  recorder_.released(shard_, 1, 0s, 1ms, uncommitted);
  EXPECT_EQ(read(0s, 0s).counts.at(0).counts.budgets.at(0).owed, 0U);
  recorder_.set_serving(shard_, false);
  EXPECT_THAT(text(read(0s, 0s)), Not(HasSubstr("owed_total")));
}

TEST_F(RecorderTest, WorkThatAnEarlierLeaderCountedAsMissedIsNotOwedAgain) {
  Recorder earlier{legend_, 1, {}};
  earlier.add(shard_);
  protocol::Owing owing{.federate = 1};
  owing.since = owing.held_since = 1s;
  owing.certain = true;
  earlier.reviewed(shard_, 2s, {&owing, 1}, totals_);
  ASSERT_EQ(read(0s, 0s).counts.at(0).counts.budgets.at(0).owed, 1U);
  recorder_.released(shard_, 1, 1s, 2s, totals_);
  EXPECT_EQ(read(0s, 0s).counts.at(0).counts.budgets.at(0).owed, 1U);
}

TEST_F(RecorderTest, AStuckWorkerIsNotTakenForALeader) {
  EXPECT_THAT(text(read(0s, 1s)), HasSubstr("shard_leader{federation=\"f\",node=\"n\",shard=\"0\"} 1\n"));
  EXPECT_THAT(text(read(100ms, 5s)), HasSubstr("shard_leader{federation=\"f\",node=\"n\",shard=\"0\"} 0\n"));
  EXPECT_EQ(censuses_, 1);
}

TEST_F(RecorderTest, QuantilesAreInterpolated) {
  EXPECT_EQ(quantile(read(0s, 0s).counts.at(0).counts.budgets.at(0), 0.5), std::nullopt);
  for (int i = 0; i < 4; ++i) recorder_.released(shard_, 0, 0s, 25ms, totals_);
  recorder_.released(shard_, 0, 0s, 1h, totals_);
  const BudgetCounts counts = read(1s, 1s).counts.at(0).counts.budgets.at(0);
  EXPECT_EQ(quantile(counts, 0.4), 25ms);
  EXPECT_EQ(quantile(counts, 0.9), 45min);
}

TEST(Legend, ManyDeclarationsAreGroupedByType) {
  std::vector<std::string> names;
  while (names.size() < Legend::most_declarations) names.push_back("guard" + std::to_string(names.size()));
  EXPECT_EQ(make_legend(plan_of(names)).classes.size(), names.size());
  names.emplace_back("another");
  EXPECT_THAT(make_legend(plan_of(names)).classes, ElementsAre("Guard"));
}

}  // namespace
}  // namespace tw::metrics
