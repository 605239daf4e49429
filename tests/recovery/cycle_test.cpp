// Busy shards gather their work into cycles, and nothing waits for one that it cannot afford.

#include "recovery/relay.hpp"

namespace tw::recovery {
namespace {

struct TickingReader : Federate {
  struct State {
    std::uint64_t ticks = 0;
  };
  Timer tick{this, "tick", {.period = 10ms}};
  Input<std::uint64_t> count{this, "count"};

  void declare(Reactions<State>& react) const {
    react.on(tick).run([](State& state) { ++state.ticks; });
    react.on(count).run([](State& /*state*/) {});
  }
};

struct ReaderOfTwo : Federate {
  struct State {};
  Timer tick{this, "tick", {.period = 10ms}};
  Input<std::uint64_t> count{this, "count"};
  Input<std::string> hint{this, "hint"};

  void declare(Reactions<State>& react) const {
    react.on(tick).run([](State& /*state*/) {});
    react.on(count).run([](State& /*state*/) {});
    react.on(hint).run([](State& /*state*/) {});
  }
};

class Cycles : public testing::Test {
 protected:
  /// `dense` ticks every 50 us on node 0, under a budget of 40 ms.
  sim::Cluster& start(const std::string& more, const std::string& period = "50us") {
    const std::string file = fmt::format(R"(
      federate.dense = {{ type = "Counter", timers.tick.period = "{}", pin = 0 }}
      budget.soon = {{ federates = "dense", within = "40ms" }}
      {})",
                                         period, more);
    cluster_.emplace(file, catalog_of<Counter, Adder, TickingReader, ReaderOfTwo>(), 2, 1);
    for (const NodeId node : {0, 1})
      cluster_->host(node).fastest_sync = cluster_->host(node).slowest_sync = 5us;
    cluster_->start_all();
    return *cluster_;
  }

  std::size_t entries_in_100_ms() {
    EXPECT_TRUE(cluster_->stop_at({100ms}));
    return cluster_->history(cluster_->find("dense").shard).size();
  }

  /// From a tag until its work had left the shard.
  Duration longest_lag(std::string_view federate) {
    const Placement place = cluster_->find(federate);
    const FederateId id = cluster_->plan().shards[place.shard].federates[place.federate].id;
    Duration longest = Duration::min();
    for (const sim::Happenings::Release& release : cluster_->happenings.releases) {
      if (release.federate == id) longest = std::max(longest, release.time - release.tag.time);
    }
    EXPECT_GT(longest, 0ns);
    return longest;
  }

  std::optional<sim::Cluster> cluster_;
};

TEST_F(Cycles, DenseTicksShareAnEntryEvery5Ms) {
  start("");
  EXPECT_LT(entries_in_100_ms(), 35U);
  EXPECT_LT(longest_lag("dense"), 5500us);
}

TEST_F(Cycles, SparseTicksDoNotWait) {
  start("", "3ms");
  EXPECT_GT(entries_in_100_ms(), 33U);
  EXPECT_LT(longest_lag("dense"), 500us);
}

TEST_F(Cycles, AShortMaxwaitInAnotherShardKeepsThemShort) {
  sim::Cluster& cluster = start(R"(
    federate.reader = { type = "TickingReader", maxwait = "4ms", timers.tick.period = "1100us", pin = 1 }
    connect = [{ from = "dense.count", to = "reader.count" }])");
  EXPECT_LT(entries_in_100_ms(), 120U);
  EXPECT_TRUE(cluster.records<history::Timeout>(cluster.find("reader").shard).empty());
}

TEST_F(Cycles, DenseTimeoutsAtMostDoubleTheEntries) {
  sim::Cluster& cluster = start(R"(
    federate.sensor = { type = "Counter", timers.tick.period = "100us", pin = 1 }
    federate.guard = { type = "TickingReader", maxwait = "21ms", timers.tick.period = "100us", pin = 0 }
    budget.brake = { federates = "guard", within = "40ms" }
    connect = [{ from = "sensor.count", to = "guard.count" }])");
  cluster.kill(1);
  cluster.run_until(1s);
  const ShardId shard = cluster.find("guard").shard;
  EXPECT_GT(cluster.records<history::Timeout>(shard).size(), 9000U);
  EXPECT_LT(cluster.history(shard).size(), 450U);
}

TEST_F(Cycles, ATimeoutAndItsStepDoNotWait) {
  sim::Cluster& cluster = start(R"(
    federate.sensor = { type = "Counter", timers.tick.period = "1ms", pin = 1 }
    federate.guard = { type = "TickingReader", maxwait = "21ms", pin = 0 }
    budget.brake = { federates = "guard", within = "40ms" }
    connect = [{ from = "sensor.count", to = "guard.count" }])");
  ASSERT_EQ(cluster.find("guard").shard, cluster.find("dense").shard);
  cluster.run_until(1s);
  cluster.kill(1);
  cluster.run_until(1200ms);
  EXPECT_GT(cluster.records<history::Timeout>(cluster.find("guard").shard).size(), 15U);
  EXPECT_LT(longest_lag("guard"), 21500us);
}

TEST_F(Cycles, NorDoTheyIfAnotherInputWasAbsentLongBefore) {
  sim::Cluster& cluster = start(R"(
    federate.sensor = { type = "Counter", timers.tick.period = "1ms", pin = 1 }
    federate.guard = { type = "ReaderOfTwo", maxwait = "31ms", pin = 0 }
    budget.brake = { federates = "guard", within = "40ms" }
    connect = [{ from = "sensor.count", to = "guard.count" },
               { from = "sensor.chatter", to = "guard.hint", absent_after = "20ms" }])");
  ASSERT_EQ(cluster.find("guard").shard, cluster.find("dense").shard);
  cluster.run_until(1s);
  cluster.kill(1);
  cluster.run_until(1200ms);
  EXPECT_GT(longest_lag("guard"), 31ms);
  EXPECT_LT(longest_lag("guard"), 31500us);
}

TEST_F(Cycles, WorkThatCanStillAffordTheCycleMakesNoEntryOfItsOwn) {
  sim::Cluster& cluster = start(R"(
    federate.sensor = { type = "Counter", timers.tick.period = "2ms", pin = 1 }
    federate.adder = { type = "Adder", pin = 0 }
    budget.sum = { federates = "adder", within = "40ms" }
    connect = [{ from = "sensor.count", to = "adder.count" }])");
  cluster.set_lag("sensor", 24ms);
  EXPECT_LT(entries_in_100_ms(), 42U);
  EXPECT_LT(longest_lag("adder"), 31ms);
}

TEST_F(Cycles, NorDoesPressingWorkThatStaysInTheShard) {
  sim::Cluster& cluster = start(R"(
    federate.sensor = { type = "Counter", timers.tick.period = "2ms", pin = 1 }
    federate.filter = { type = "Adder", maxwait = "25ms", pin = 0 }
    federate.adder = { type = "Adder", pin = 0 }
    budget.sum = { federates = "adder", within = "80ms" }
    connect = [{ from = "sensor.count", to = "filter.count" },
               { from = "filter.sum", to = "adder.count", together = true }])");
  cluster.set_lag("sensor", 24ms);
  EXPECT_LT(entries_in_100_ms(), 42U);
}

class LongPath : public Cycles {
 protected:
  /// The adder in the busy shard has a latest start of 187 ms, and another shard waits for it.
  std::size_t entries_in_a_second(Duration lag) {
    sim::Cluster& cluster = start(R"(
      federate.sensor = { type = "Counter", timers.tick.period = "2ms", pin = 1 }
      federate.adder = { type = "Adder", pin = 0 }
      federate.next = { type = "Adder", pin = 1 }
      budget.sum = { federates = "next", within = "200ms" }
      connect = [{ from = "sensor.count", to = "adder.count" }, { from = "adder.sum", to = "next.count" }])");
    cluster.set_lag("sensor", lag);
    cluster.run_until(1s);
    return cluster.history(cluster.find("adder").shard).size();
  }
};

TEST_F(LongPath, WaitsForCyclesWhileItHasTimeToSpare) { EXPECT_LT(entries_in_a_second(100ms), 250U); }

TEST_F(LongPath, KeepsAQuarterOfItsTimeForLaterShards) { EXPECT_GT(entries_in_a_second(150ms), 330U); }

class SharedTicks : public Cycles {
 protected:
  /// Node 0 has ten ticks at each multiple of 10 ms, and a message from node 1 every 2 ms.
  void start_with_budget(const std::string& within, const std::string& more = "") {
    start(fmt::format(R"(
      federate.bank = {{ type = "Counter", count = 9, timers.tick.period = "10ms", pin = 0 }}
      federate.far = {{ type = "Counter", timers.tick.period = "2ms", pin = 1 }}
      federate.adder = {{ type = "Adder", pin = 0 }}
      budget.bank = {{ federates = "bank", within = "40ms" }}
      budget.sum = {{ federates = "adder", within = "{}" }}
      [[connect]]
      from = "far.count"
      to = "adder.count"
      {})",
                      within, more),
          "10ms");
  }
};

TEST_F(SharedTicks, WorkWithSlackToSpareRidesOnLaterEntries) {
  start_with_budget("80ms");
  EXPECT_LT(entries_in_100_ms(), 40U);
  EXPECT_LT(longest_lag("adder"), 5500us);
  EXPECT_LT(longest_lag("dense"), 1500us);
}

TEST_F(SharedTicks, SlowCommitsMakeNoMoreEntriesForWorkThatEndsHere) {
  start_with_budget("80ms");
  cluster_->run_until(20ms);
  cluster_->host(0).fastest_sync = cluster_->host(0).slowest_sync = 9ms;
  EXPECT_LT(entries_in_100_ms(), 40U);
}

TEST_F(SharedTicks, WorkThatGoesOnDoesNotWaitWhileCommitsAreSlowerThanPlanned) {
  start_with_budget("80ms", R"(
      [[connect]]
      from = "adder.sum"
      to = "next.count"
      [federate.next]
      type = "Adder"
      pin = 1
      [budget.next]
      federates = "next"
      within = "90ms")");
  cluster_->run_until(20ms);
  cluster_->host(0).fastest_sync = cluster_->host(0).slowest_sync = 9ms;
  EXPECT_GT(entries_in_100_ms(), 45U);
}

TEST_F(SharedTicks, WorkWhoseSlackATakeoverNeedsDoesNotWaitForThat) {
  start_with_budget("40ms");
  EXPECT_GT(entries_in_100_ms(), 50U);
  EXPECT_LT(longest_lag("adder"), 1500us);
}

TEST(OwnSync, CommitsAtOnceWhenAFollowerWasQuicker) {
  sim::Cluster cluster{R"(federate.counter = { type = "Counter", pin = 0 }
                          budget.soon = { federates = "counter", within = "40ms" })",
                       catalog_of<Counter>(), 3, 3};
  cluster.start_all();
  cluster.run_until(1s);
  cluster.kill(2);
  cluster.host(0).fastest_sync = cluster.host(0).slowest_sync = 3ms;
  cluster.host(1).fastest_sync = cluster.host(1).slowest_sync = 5us;
  cluster.run_until(1100ms);
  cluster.happenings.releases.clear();
  cluster.run_until(1200ms);
  ASSERT_GE(cluster.happenings.releases.size(), 9U);
  for (const sim::Happenings::Release& release : cluster.happenings.releases)
    EXPECT_LT(release.time - release.tag.time, 4ms);
}

TEST(ManyLinks, TheParcelsOfATickShareEntries) {
  // Twelve nodes each send one every 10 ms, spread over that time.
  std::string file = R"(budget.soon = { federates = "reader", within = "40ms" }
                        federate.reader = { type = "TickingReader", count = 12, pin = 0 })";
  for (int node = 1; node <= 12; ++node) {
    file += fmt::format(R"(
      [federate.far{0}]
      type = "Counter"
      timers.tick.offset = "{1}us"
      pin = {0}
      [[connect]]
      from = "far{0}.count"
      to = "reader[{2}].count")",
                        node, node * 800, node - 1);
  }
  sim::Cluster cluster{file, catalog_of<Counter, TickingReader>(), 13, 1};
  cluster.start_all();
  ASSERT_TRUE(cluster.stop_at({200ms}));
  EXPECT_LT(cluster.history(cluster.find("reader[0]").shard).size(), 90U);
}

TEST(ManyLinks, NewsForAReaderWhoseParcelsWaitAnywayMakesNoEntryAtEachTick) {
  // A reader with no deadline and this many links has them spaced.
  std::string file = R"(budget.soon = { federates = "far1", within = "40ms" }
                        federate.reader = { type = "Adder", count = 12, pin = 0 })";
  for (int node = 1; node <= 12; ++node) {
    file += fmt::format(R"(
      [federate.far{0}]
      type = "Counter"
      pin = {0}
      [[connect]]
      from = "far{0}.count"
      to = "reader[{1}].count")",
                        node, node - 1);
  }
  sim::Cluster cluster{file, catalog_of<Counter, Adder>(), 13, 1};
  cluster.start_all();
  cluster.run_until(1s);
  EXPECT_LT(cluster.history(cluster.find("far2").shard).size(), 70U);
}

TEST_F(Cycles, AVisitRunsAllOfAFederatesReadyTags) {
  sim::Cluster& cluster = start(R"(
    federate.adder = { type = "Adder", pin = 0 }
    budget.sum = { federates = "adder", within = "40ms" }
    connect = [{ from = "dense.count", to = "adder.count", together = true }])");
  ASSERT_TRUE(cluster.stop_at({100ms}));
  const auto steps = cluster.records<history::Step>(cluster.find("adder").shard);
  ASSERT_EQ(steps.size(), 2 * 2001U);
  std::size_t visits = 1;
  for (std::size_t step = 1; step < steps.size(); ++step)
    visits += steps[step].federate != steps[step - 1].federate ? 1 : 0;
  EXPECT_LT(visits, 60U);
}

}  // namespace
}  // namespace tw::recovery
