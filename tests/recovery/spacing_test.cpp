#include "config/load.hpp"
#include "recovery/relay.hpp"

namespace tw::recovery {
namespace {

TEST(CommitSpacing, BulkShardsYieldOnlyWhereDeadlinesKeepANodeBusy) {
  const auto spacing = [](int counters) {
    const std::string file = fmt::format(R"(
[federate.urgent]
type = "Counter"
count = {}
[federate.bulk]
type = "Counter"
[budget.soon]
federates = "urgent"
within = "40ms"
)",
                                         counters);
    const Plan plan = config::prepare_text(file, catalog_of<Counter>(), config::local_cluster(1)).plan;
    return std::pair{plan.shards[plan.placements.front().shard].commit_spacing,
                     plan.shards[plan.placements.back().shard].commit_spacing};
  };
  EXPECT_EQ(spacing(10), std::pair(0ns, 0ns));
  EXPECT_EQ(spacing(1000), std::pair(0ns, Duration{10ms}));
}

TEST(CommitSpacing, ABusyShardFeedsABulkOneTenTimesASecond) {
  outside = {};
  sim::Cluster cluster{R"(
    federate.urgent = { type = "Counter", count = 600 }
    federate.recorder.type = "Recorder"
    connect = [{ from = "urgent[0].count", to = "recorder.sum" }]
    budget.soon = { federates = "urgent", within = "40ms" })",
                       catalog_of<Counter, Recorder>(), 1, 1};
  cluster.start_all();
  cluster.run_until(500ms);
  EXPECT_GE(outside.sums.size(), 39U);
  EXPECT_LT(cluster.history(cluster.find("recorder").shard).size(), 20U);
  ASSERT_TRUE(cluster.stop_at({600ms}));
  EXPECT_EQ(outside.sums.size(), 61U);
}

TEST(CommitSpacing, SpacedCommitsAreFewerAndLoseNothingInACrash) {
  outside = {};
  const abi::Catalog catalog = catalog_of<Counter, Adder, Recorder>();
  Plan plan = config::prepare_text(relay_file(), catalog, config::local_cluster(3)).plan;
  for (ShardSpec& shard : plan.shards) shard.commit_spacing = 50ms;
  sim::Cluster cluster{plan, catalog};
  cluster.start_all();
  cluster.run_until(525ms);
  cluster.lose_power(0);
  cluster.run_for(200ms);
  cluster.start(0);
  ASSERT_TRUE(cluster.stop_at({2s}));
  EXPECT_EQ(outside.sums.size(), 201U);
  EXPECT_EQ(outside.sums.rbegin()->second, 201U * 202 / 2);
  EXPECT_EQ(cluster.verify(true).violations.count, 0U);
  EXPECT_LT(cluster.history(cluster.find("counter").shard).size(), 70U);
}

TEST(CatchUp, AShardGainsOnTheClockEvenIfItsCommitsAreSlow) {
  // It logs 11 MB a second, and a sync takes a quarter of a second.
  const std::string file = R"(federate.counter = { type = "Counter", count = 200 })";
  sim::Cluster cluster{file, catalog_of<Counter>(), 1, 1};
  cluster.host(0).log_options = {};
  cluster.start_all();
  cluster.run_until(100ms);
  cluster.host(0).pause();
  cluster.run_for(1500ms);
  cluster.host(0).fastest_sync = cluster.host(0).slowest_sync = 250ms;
  cluster.host(0).resume();
  cluster.run_until(3500ms);
  const auto status = std::get<protocol::ShardStatus>(cluster.ask(0, protocol::GetStatus{}).value());
  EXPECT_GE(status.furthest.time, 3490ms);
}

TEST(CommitSpacing, WorkThatNobodyAwaitsSharesCommits) {
  const abi::Catalog catalog = catalog_of<Counter>();
  const auto commits = [&](const std::string& budget) {
    const std::string file = "[federate.counter]\ntype = 'Counter'\ntimers.tick.period = '2ms'\n" + budget;
    const Plan plan = config::prepare_text(file, catalog, config::local_cluster(1)).plan;
    sim::Cluster cluster{plan, catalog};
    cluster.start_all();
    cluster.run_until(1s);
    EXPECT_TRUE(cluster.stop_at({1100ms}));
    EXPECT_EQ(cluster.verify(true).violations.count, 0U);
    return cluster.history(0).size();
  };
  EXPECT_GT(commits("[budget.soon]\nfederates = 'counter'\nwithin = '40ms'"), 5 * commits(""));
}

TEST(LinkSpacing, AHubWithoutADeadlineHearsLessOftenFromEachOfManyLinks) {
  const abi::Catalog catalog = catalog_of<Counter, Adder>();
  const auto plan_for = [&](int senders, const std::string& maxwait) {
    const std::string file = fmt::format(R"(
[federate.counter]
type = "Counter"
count = {0}
pin = {{ start = 1, step = 1 }}
[federate.adder]
type = "Adder"
count = {0}
pin = 0
maxwait = "{1}"
[[connect]]
from = "counter.count"
to = "adder"
)",
                                         senders, maxwait);
    return config::prepare_text(file, catalog, config::local_cluster(senders + 1)).plan;
  };
  const auto spacing = [](const Plan& plan) { return plan.shards.back().outbound.at(0).spacing; };
  EXPECT_EQ(spacing(plan_for(8, "forever")), 0ms);
  EXPECT_EQ(spacing(plan_for(20, "30ms")), 0ms);
  const Plan plan = plan_for(20, "forever");
  EXPECT_EQ(spacing(plan), 40ms);

  sim::Cluster cluster{plan, catalog};
  cluster.start_all();
  ASSERT_TRUE(cluster.stop_at({1s}));
  const audit::Findings findings = cluster.verify(true);
  EXPECT_EQ(findings.violations.count, 0U);
  EXPECT_EQ(findings.messages_checked(), 20U * 101);
  std::size_t parcels = 0;
  for (const storage::Entry& entry : cluster.history(0))
    history::scan_batch(*entry.payload, [&](const history::LinkPosition&) { ++parcels; });
  EXPECT_LT(parcels, 20U * 30);
}

}  // namespace
}  // namespace tw::recovery
