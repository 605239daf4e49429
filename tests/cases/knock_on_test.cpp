// One timeout must not cause the next, also on threads that have much else to do.

#include "cases/lateness.hpp"

namespace tw::cases {
namespace {

using testing::ElementsAre;

class KnockOn : public Lateness {
 protected:
  /// The chain's source is late, each packet takes 1 ms, and other federates keep each thread 45% busy.
  void run_late_chain_beside(const std::string& placement) {
    const std::string others = fmt::format(R"(
      federate.other.type = "Monitor"
      federate.other.count = 6000
      federate.other.optional = ["in"]
      federate.other.maxwait = "1s"
      federate.other.timers.tick.period = "10ms"
      {})",
                                           placement);
    sim::Cluster& cluster = create(others + chain(), 4);
    for (NodeId node = 0; node < 4; ++node) {
      cluster.host(node).work_per_reading = 3us;
      cluster.host(node).log_options = {};  // With tiny segments, many commits would wait for a new file.
    }
    cluster.fabric.weather.delay = 1ms;
    cluster.start_all();
    cluster.run_until(550ms);
    cluster.set_lag("source", 80ms);
    finish(1500ms);
  }

  const FederateSpec& spec_of(const std::string& name) {
    const auto [shard, federate] = cluster_->find(name);
    return cluster_->plan().shards[shard].federates[federate];
  }

  void start_late_chain_with_syncs_of(Duration sync, const std::string& pins = "") {
    sim::Cluster& cluster = create(pins + R"(
      federate.source.type = "Source"
      federate.stage.type = "Stage"
      federate.stage.count = 11
      federate.stage.maxwait = "auto"
      budget.yard = { federates = "stage[10]", within = "100ms" }
      connect = [{ from = "source", to = "stage[0]", apart = true },
                 { from = "stage", to = "stage", chain = 11, apart = true }])",
                                   4);
    for (NodeId node = 0; node < 4; ++node) {
      cluster.host(node).fastest_sync = cluster.host(node).slowest_sync = sync;
      cluster.host(node).log_options = {};
    }
    cluster.fabric.weather.delay = 1ms;
    cluster.start_all();
    cluster.run_until(550ms);
    cluster.set_lag("source", 80ms);
  }
};
INSTANTIATE_TEST_SUITE_P(Simulated, KnockOn, testing::Values(3U), name_by_copies);

TEST_P(KnockOn, ATimeoutsOutputDoesNotWaitForItsShardsOtherWork) {
  run_late_chain_beside("federate.other.pin = { cycle = [0, 1, 2, 3] }");
  EXPECT_THAT(values("timeout", "federate"), ElementsAre("stage[0]"));
}

// As when a neighbour of a failed node has taken over that node's shard.
TEST_P(KnockOn, NorForAnotherShardOnItsThread) {
  run_late_chain_beside("");
  std::map<WorkerAddress, int> shards_led;
  for (const ShardSpec& shard : cluster_->plan().shards) ++shards_led[shard.copies.front()];
  ASSERT_THAT(shards_led, testing::Each(testing::Pair(testing::_, 2)));
  // The first late tick takes the nodes further down by surprise.
  std::set<std::string> later;
  for (const Json& timeout : listed("timeout")) {
    if (Time{timeout["tag"]["time_ns"].get<Time::rep>()} > 600ms)
      later.insert(timeout["federate"].get<std::string>());
  }
  EXPECT_THAT(later, ElementsAre("stage[0]"));
}

TEST_P(KnockOn, NorDoesTheSyncOfATimeoutCauseTheNext) {
  start_late_chain_with_syncs_of(8ms);
  cluster_->run_until(1595ms);  // A stop that is made ahead of its tag ends the leases.
  finish(1599ms);
  EXPECT_THAT(values("timeout", "federate"), ElementsAre("stage[0]"));
  EXPECT_THAT(values("extension", "federate"), testing::Contains("stage[1]"));
  const audit::Graph graph{cluster_->plan()};
  std::uint64_t reported = 0;
  for (const ShardSpec& shard : cluster_->plan().shards) {
    report::TallyReader reader{graph, shard};
    for (const storage::Entry& entry : cluster_->history(shard.id)) reader.feed(entry);
    const report::Tally tally = reader.take();
    for (const auto& [start, slice] : tally.slices) reported += slice.holds.extensions;
  }
  EXPECT_EQ(reported, listed("extension").size());
  EXPECT_THAT(listed("overrun"), testing::Each(testing::ResultOf(
                                     [](const Json& overrun) { return overrun["federate"]; }, "source")));
}

TEST_P(KnockOn, WhatIsAnnouncedAndDoesNotComeTimesOutWithinTheBudget) {
  start_late_chain_with_syncs_of(1ms, "federate.stage.pin = { cycle = [1, 2, 3, 0] }");
  sim::Host& sender = cluster_->host(cluster_->leader_of(cluster_->find("stage[0]").shard).value());
  // The second stage hears the announcement, and then no more.
  cluster_->run_until(600ms + spec_of("stage[0]").maxwait.initial + 1500us);
  sender.pause();
  cluster_->run_until(700ms);
  sender.resume();
  finish(1500ms);
  const FederateSpec& second = spec_of("stage[1]");
  std::size_t seen = 0;
  for (const Json& timeout : listed("timeout")) {
    const Time tag{timeout["tag"]["time_ns"].get<Time::rep>()};
    if (timeout["federate"] != "stage[1]" || tag != 600ms) continue;
    ++seen;
    const Duration waited = Time{timeout["clock_ns"].get<Time::rep>()} - tag;
    EXPECT_NEAR(waited / 1.0ms, (second.maxwait.initial + second.grace) / 1.0ms, 1);
  }
  EXPECT_EQ(seen, 1U);
  EXPECT_GT(second.grace, 10ms);
}

}  // namespace
}  // namespace tw::cases
