// Lateness makes no more work than punctuality, and work that a thread has no room for goes last.

#include "recovery/relay.hpp"

namespace tw::recovery {
namespace {

/// It paces itself, and goes twenty times as fast between 1 and 2 s if it `surges`.
struct SelfPacedSensor : Federate {
  struct Params {
    bool surges = false;
    Duration cost{};
  };
  struct State {
    std::uint64_t readings = 0;
  };
  Timer start{this, "start", {}};
  Action<> read{this, "read"};
  Output<std::uint64_t> count{this, "count"};

  void declare(Reactions<State, Params>& react) const {
    react.on(start).writes(read).run(
        [](Context self, Scheduler<Nothing> later) { later.after((1 + self.index()) * 40us, {}); });
    react.on(read)
        .writes(count, read)
        .run([](State& state, const Params& params, Tag now, Writer<std::uint64_t> out,
                Scheduler<Nothing> later) {
          out.set(++state.readings);
          later.after(params.surges && now.time >= 1s && now.time < 2s ? 500us : 10ms, {});
          sim::Host::spend(params.cost);
        });
  }
};

struct ZoneWatcher : Federate {
  struct State {
    std::uint64_t missed = 0;
  };
  WideInput<std::uint64_t> counts{this, "counts"};
  Output<std::uint64_t> missed{this, "missed"};

  void declare(Reactions<State>& react) const {
    react.on_any(counts).writes(missed).run(
        [](State& state, WideReading<std::uint64_t> got, Writer<std::uint64_t> out) {
          out.set(state.missed += got.timed_out());
        });
  }
};

struct SlowReader : Federate {
  struct Params {
    Duration cost = 300us;
  };
  struct State {};
  WideInput<std::uint64_t> counts{this, "counts"};

  void declare(Reactions<State, Params>& react) const {
    react.on(counts).run([](State& /*state*/, const Params& params) { sim::Host::spend(params.cost); });
  }
};

struct SteadyWorker : Federate {
  struct State {};
  Timer tick{this, "tick", {.period = 10ms}};

  void declare(Reactions<State>& react) const {
    react.on(tick).run([](State& /*state*/) { sim::Host::spend(100us); });
  }
};

class Lateness : public testing::Test {
 protected:
  sim::Cluster& start(std::string_view file, std::uint32_t copies = 1) {
    const abi::Catalog catalog = catalog_of<SelfPacedSensor, ZoneWatcher, SlowReader, SteadyWorker>();
    cluster_.emplace(file, catalog, 3, copies).start_all();
    return *cluster_;
  }

  /// Half of a zone's 200 sensors fall silent at 100 ms.
  sim::Cluster& silence_half_a_zone(std::string_view more = "") {
    sim::Cluster& cluster = start(fmt::format(R"(
      federate.sensor = {{ type = "SelfPacedSensor", count = 200, pin = {{ cycle = [1, 1, 1, 1, 2, 2, 2, 2] }} }}
      federate.zone = {{ type = "ZoneWatcher", count = 1, maxwait = "20ms", pin = 0 }}
      budget.soon = {{ federates = "zone", within = "40ms" }}
      connect = [{{ from = "sensor.count", to = "zone[0].counts" }}]
      {})",
                                              more));
    cluster.run_until(100ms);
    cluster.kill(2);
    cluster.run_until(400ms);
    return cluster;
  }

  void expect_sound_after_restart() {
    cluster_->kill(0);
    cluster_->start(0);
    cluster_->start(2);
    ASSERT_TRUE(cluster_->stop_at({3s}, 20s));
    EXPECT_TRUE(cluster_->records<history::Quarantine>(cluster_->find("zone[0]").shard).empty());
    EXPECT_EQ(cluster_->verify(true).violations.count, 0U);
  }

  /// From a tag until its work had left the shard.
  Duration longest_lag(std::string_view federate) {
    const Placement place = cluster_->find(federate);
    const FederateId id = cluster_->plan().shards[place.shard].federates[place.federate].id;
    Duration longest{};
    Time last{};
    for (const sim::Happenings::Release& release : cluster_->happenings.releases) {
      if (release.federate == id) longest = std::max(longest, release.time - (last = release.tag.time));
    }
    return std::max(longest, cluster_->now() - last);
  }

  std::optional<sim::Cluster> cluster_;
};

TEST_F(Lateness, AStepsSilentInputsShareARecordAndEachIsStillTold) {
  sim::Cluster& cluster = silence_half_a_zone();
  const ShardId shard = cluster.find("zone[0]").shard;
  const std::vector timeouts = cluster.records<history::Timeout>(shard);
  EXPECT_TRUE(std::ranges::all_of(timeouts, [](const auto& timeout) { return timeout.input % 8 >= 4; }));
  std::size_t bytes = 0;
  std::uint64_t shown = 0;
  for (const storage::Entry& entry : cluster.history(shard)) {
    bytes += entry.payload->size();
    history::scan_batch(*entry.payload,
                        [&](const history::Emit& emit) { shown = from_bytes<std::uint64_t>(emit.payload); });
  }
  EXPECT_GT(shown, 270'000U);  // Each of 100 inputs, at 10 steps a millisecond.
  EXPECT_LT(timeouts.size(), shown / 3);
  EXPECT_LT(bytes, 3 * timeouts.size());

  const std::vector steps = cluster.records<history::Step>(shard);
  const auto step_at = [&](Tag tag) { return std::ranges::lower_bound(steps, tag, {}, &history::Step::tag); };
  std::uint64_t recorded = 0;
  for (const history::Timeout& timeout : timeouts) recorded += step_at(timeout.until) - step_at(timeout.from);
  EXPECT_EQ(recorded, shown);
  expect_sound_after_restart();
}

TEST_F(Lateness, AZoneWithSilentInputsKeepsUpWithItsShardAfterAPause) {
  sim::Cluster& cluster = silence_half_a_zone(R"(
    federate.other = { type = "SteadyWorker", count = 90, pin = 0 }
    budget.too = { federates = "other", within = "40ms" })");
  cluster.host(0).pause();
  cluster.run_for(100ms);
  cluster.host(0).resume();
  cluster.run_until(700ms);
  const Placement zone = cluster.find("zone[0]");
  Time reached{};
  Time others_reached{};
  for (const history::Step& step : cluster.records<history::Step>(zone.shard))
    (step.federate == zone.federate ? reached : others_reached) = step.tag.time;
  EXPECT_GT(reached, others_reached - 30ms);

  // Those tags have 1,000 steps, each without 100 inputs.
  const auto is_of_pause = [](const auto& timeout) { return timeout.event.time / 100ms == 4; };
  EXPECT_LT(std::ranges::count_if(cluster.records<history::Timeout>(zone.shard), is_of_pause), 3000);
  std::uint64_t missed = 0;
  for (const storage::Entry& entry : cluster.history(zone.shard)) {
    history::scan_batch(*entry.payload, [&](const history::Emit& emit) {
      const std::uint64_t before = std::exchange(missed, from_bytes<std::uint64_t>(emit.payload));
      EXPECT_TRUE(emit.tag.time < 150ms || missed == before + 100);
    });
  }

  // The thread has a tenth of its time to spare, so it needs ten times the pause.
  cluster.run_until(1500ms);
  std::map<std::uint32_t, Time> latest;
  for (const history::Step& step : cluster.records<history::Step>(zone.shard))
    latest[step.federate] = step.tag.time;
  EXPECT_EQ(latest.size(), 91U);
  for (const auto& [federate, time] : latest) EXPECT_GT(time, 1450ms) << federate;
  expect_sound_after_restart();
}

TEST_F(Lateness, AZoneThatWaitsOutItsMaxwaitKeepsPaceWhileSweepsAreLong) {
  sim::Cluster& cluster = start(R"(
    federate.hot = { type = "SelfPacedSensor", count = 2, params.surges = true, pin = 1 }
    federate.sensor = { type = "SelfPacedSensor", count = 200, pin = { cycle = [1, 2] } }
    federate.backlogged = { type = "SlowReader", count = 1, maxwait = "25ms", pin = 0 }
    federate.zone = { type = "ZoneWatcher", count = 1, maxwait = "25ms", pin = 0 }
    budget.soon = { federates = ["backlogged", "zone"], within = "40ms" }
    connect = [{ from = "hot.count", to = "backlogged[0].counts" },
               { from = "sensor.count", to = "zone[0].counts" }])");
  ASSERT_EQ(cluster.find("backlogged[0]").shard, cluster.find("zone[0]").shard);
  ASSERT_LT(cluster.find("backlogged[0]").federate, cluster.find("zone[0]").federate);
  cluster.run_until(900ms);
  cluster.kill(2);
  cluster.run_until(1300ms);
  EXPECT_GT(longest_lag("backlogged[0]"), 40ms);
  EXPECT_LT(longest_lag("zone[0]"), 40ms);
}

TEST_F(Lateness, ASurgeOfTwiceWhatTheThreadCanDoWaitsForThePunctual) {
  sim::Cluster& cluster = start(R"(
    federate.hot = { type = "SelfPacedSensor", count = 200, params = { surges = true, cost = "5us" }, pin = 0 }
    federate.calm = { type = "SelfPacedSensor", count = 20, params.cost = "50us", pin = 0 }
    federate.steady = { type = "SteadyWorker", pin = 0 }
    budget.soon = { federates = ["hot", "calm", "steady"], within = "40ms" })");
  ASSERT_EQ(cluster.find("hot[0]").shard, cluster.find("calm[0]").shard);
  cluster.run_until(5s);
  EXPECT_LT(longest_lag("calm[19]"), 40ms);
  EXPECT_LT(longest_lag("steady"), 40ms);
  EXPECT_GT(longest_lag("hot[0]"), 1s);
  EXPECT_LT(longest_lag("hot[0]"), 1500ms);  // It gets all the time that is left.
  ASSERT_TRUE(cluster.stop_at({5100ms}));
  EXPECT_EQ(cluster.verify(true).violations.count, 0U);
}

TEST_F(Lateness, TimersThatMaySkipShedWhatAnOverloadedThreadCannotDoInTime) {
  // These ticks need 1.25 threads.
  sim::Cluster& cluster = start(R"(
    federate.steady = { type = "SteadyWorker", count = 125, timers.tick.skip = true, pin = 0 }
    budget.soon = { federates = "steady", within = "40ms" })");
  cluster.run_until(3s);
  EXPECT_LT(longest_lag("steady[0]"), 100ms);
  EXPECT_LT(longest_lag("steady[124]"), 100ms);
  ASSERT_TRUE(cluster.stop_at({3100ms}));
  const ShardId shard = cluster.find("steady[0]").shard;
  EXPECT_GT(cluster.records<history::Step>(shard).size(), 125U * 310 * 3 / 4);
  EXPECT_FALSE(cluster.records<history::Skip>(shard).empty());
  EXPECT_EQ(cluster.verify(true).violations.count, 0U);
}

TEST_F(Lateness, NarrowReadersOfADenseBacklogWaitForThePunctual) {
  sim::Cluster& cluster = start(R"(
    federate.hot = { type = "SelfPacedSensor", count = 100, params.surges = true, pin = 1 }
    federate.reader = { type = "SlowReader", count = 100, params.cost = "20us", maxwait = "25ms", pin = 0 }
    federate.steady = { type = "SteadyWorker", pin = 0 }
    budget.soon = { federates = ["reader", "steady"], within = "40ms" }
    connect = [{ from = "hot.count", to = "reader.counts" }])");
  cluster.run_until(1s);
  cluster.host(1).pause();
  cluster.run_for(100ms);
  cluster.host(1).resume();
  cluster.run_until(2s);
  EXPECT_GT(longest_lag("reader[0]"), 500ms);
  EXPECT_LT(longest_lag("steady"), 40ms);
}

TEST_F(Lateness, AHeldSurgePausesForAReceiverThatItMakesLate) {
  sim::Cluster& cluster = start(R"(
    federate.hot = { type = "SelfPacedSensor", count = 200, params = { surges = true, cost = "5us" }, pin = 1 }
    federate.reader = { type = "SlowReader", count = 200, params.cost = "3us", maxwait = "25ms", pin = 0 }
    federate.steady = { type = "SteadyWorker", count = 70, pin = 0 }
    budget.soon = { federates = ["reader", "steady"], within = "40ms" }
    connect = [{ from = "hot.count", to = "reader.counts" }])");
  cluster.run_until(3s);
  EXPECT_LT(longest_lag("steady[69]"), 40ms);
  EXPECT_LT(longest_lag("reader[0]"), 1900ms);
}

TEST_F(Lateness, AGuestThatTheThreadHasNoRoomForDoesNotSinkItsHost) {
  sim::Cluster& cluster = start(R"(
    federate.a = { type = "SteadyWorker", count = 70 }
    federate.b = { type = "SteadyWorker", count = 70 }
    federate.c = { type = "SteadyWorker", count = 70 }
    budget.soon = { federates = ["a", "b", "c"], within = "200ms" }
    together = [{ federates = "a" }, { federates = "b" }, { federates = "c" }]
    apart = [{ federates = ["a[0]", "b[0]", "c[0]"] }])",
                                3);
  cluster.run_until(1100ms);
  cluster.kill(cluster.leader_of(cluster.find("a[0]").shard).value());
  cluster.run_until(6s);
  EXPECT_LT(longest_lag("b[69]"), 200ms);
  EXPECT_LT(longest_lag("c[69]"), 200ms);
  EXPECT_LT(longest_lag("a[69]"), 4s);
}

}  // namespace
}  // namespace tw::recovery
