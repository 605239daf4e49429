#include "cases/lateness.hpp"

namespace tw::cases {
namespace {

using std::chrono::abs;
using testing::ElementsAre;
using testing::IsEmpty;

Duration ns(const nlohmann::ordered_json& record, const char* key) {
  return Duration{record.at(key).get<Duration::rep>()};
}

/// The source is on node 1 and its receiver on node 0, and they have run in calm for a second.
class Verdicts : public Lateness {
 protected:
  static std::string link() { return one_link("params.unit = 1", R"(type = "Monitor", maxwait = "20ms")"); }

  sim::Cluster& settle() {
    // The clocks differ, though not enough to matter.
    create(link()).host(1).clock_offset = -2ms;
    cluster_->start_all();
    cluster_->run_until(1050ms);
    return *cluster_;
  }

  /// By steps within the declared skew, since a node does not follow a larger one. It ends before the next
  /// tick.
  void slide(sim::Host& host, Duration offset) {
    while (host.clock_offset != offset) {
      host.clock_offset += std::clamp<Duration>(offset - host.clock_offset, -4ms, 4ms);
      host.post_to_all([](shard::Worker&) {});
      cluster_->run_for(100us);
    }
  }

  void expect(const std::string& verdict, const std::string& incident) {
    finish(cluster_->now() + 1s);
    EXPECT_THAT(values("tardy", "verdict"), ElementsAre(verdict));
    EXPECT_THAT(incidents(), ElementsAre(incident));
  }
};
INSTANTIATE_TEST_SUITE_P(Simulated, Verdicts, testing::Values(1U, 3U), name_by_copies);

TEST_P(Verdicts, ALateSender) {
  settle().set_lag("source", 30ms);
  expect("late sender", "node1: late sender");
}

TEST_P(Verdicts, APausedSenderIsALateOne) {
  settle();
  pause(1, 300ms);
  expect("late sender", "node1: stalled");
}

TEST_P(Verdicts, SlowDisksMakeALateSenderThoughItsMessagesAreOvertaken) {
  sim::Cluster& cluster = settle();
  const auto set_syncs = [&](Duration length) {
    for (NodeId node = 0; node < cluster.plan().cluster.nodes.size(); ++node)
      cluster.host(node).fastest_sync = cluster.host(node).slowest_sync = length;
  };
  set_syncs(1s);
  cluster.run_for(6s);
  set_syncs(300us);
  cluster.run_for(2s);
  expect("late sender", "node1: late sender");
}

TEST_P(Verdicts, DelayInOneDirection) {
  settle().fabric.set_weather(1, 0, {.delay = 30ms});
  expect("network", "node1: network");
}

TEST_P(Verdicts, DelayInBothDirections) {
  settle().fabric.set_weather(1, 0, {.delay = 30ms});
  cluster_->fabric.set_weather(0, 1, {.delay = 30ms});
  expect("network", "node1: network");
}

TEST_P(Verdicts, ACutLinkIsTheNetworkThoughItsMessagesAreSentAgainLater) {
  settle().fabric.cut(1, 0);
  cluster_->run_for(300ms);
  cluster_->heal();
  expect("network", "node1: network");
}

TEST_P(Verdicts, AStalledReceiverWhoseFramesWereDropped) {
  // On a quick link it would fetch them again within its maxwait, and none would be tardy.
  settle().fabric.set_weather(1, 0, {.delay = 12ms});
  cluster_->fabric.set_weather(0, 1, {.delay = 12ms});
  cluster_->fabric.cut(1, 0);
  pause(0, 700ms);
  cluster_->heal();
  expect("stalled receiver", "node0: stalled");
}

TEST_P(Verdicts, ASenderWhoseClockFallsBehind) {
  slide(settle().host(1), -30ms);
  expect("clock", "node1: clock");
}

TEST_P(Verdicts, AReceiverWhoseClockRunsAhead) {
  slide(settle().host(0), 30ms);
  expect("clock", "node0: clock");
}

TEST_P(Verdicts, ALateSenderAndASlowClockInEqualPartsAreTooCloseToTell) {
  sim::Cluster& cluster = create(link());
  cluster.fabric.weather.delay = 2ms;
  cluster.host(1).clock_offset = -10ms;
  cluster.start_all();
  cluster.run_until(0ms);
  cluster.set_lag("source", GetParam() == 1 ? 28ms : 23ms);  // With copies, a commit takes a round trip more.
  expect("too close to tell", "node1: too close to tell");
}

class TwoHosts : public Verdicts {};
INSTANTIATE_TEST_SUITE_P(Simulated, TwoHosts, testing::Values(1U), name_by_copies);

TEST_P(TwoHosts, OneSidedDelayThatWasAlwaysThereCannotBeToldFromAClock) {
  create(link()).fabric.set_weather(1, 0, {.delay = 30ms});
  cluster_->start_all();
  expect("too close to tell", "node1: too close to tell");
  for (const Json& tardy : listed("tardy"))
    EXPECT_LE(abs(ns(tardy["passage"], "offset_ns")), ns(tardy["passage"], "bound_ns"));
  EXPECT_THAT(cluster_->happenings.clock_alarms, IsEmpty());
}

class Skew : public Lateness {
 protected:
  static constexpr std::array<Duration, 4> skews{2500us, -2500us, 2ms, -2ms};

  /// The clocks are spread over 5 ms and drift, and the source is late from 1 s to 4 s.
  void run_late_chain(bool shifts) {
    Plan plan = create(chain(), 4).plan();
    for (ShardSpec& shard : plan.shards) {
      for (FederateSpec& federate : shard.federates) federate.maxwait.leeway *= shifts ? 1 : 0;
    }
    sim::Cluster& cluster = cluster_.emplace(plan, catalog_);
    cluster.fabric.weather.delay = 1ms;
    for (NodeId node = 0; node < 4; ++node) cluster.host(node).clock_offset = skews.at(node);
    cluster.start_all();
    for (Time time = 50ms; time < 4s; time += 100ms) {
      cluster.run_until(time);
      if (time == 950ms) cluster.set_lag("source", 80ms);
      for (NodeId node = 0; node < 4; ++node) cluster.host(node).clock_offset += node % 2 == 0 ? -10us : 10us;
    }
    finish(4s);
    RecordProperty("timeouts", std::to_string(listed("timeout").size()));
  }

  protocol::ClockStatus clock_of(std::string_view federate) { return status_of(federate).clock; }
};
INSTANTIATE_TEST_SUITE_P(Simulated, Skew, testing::Values(1U, 3U), name_by_copies);

TEST_P(Skew, WithoutShiftsALateFirstStageTimesOutOthersFurtherDown) {
  run_late_chain(false);
  EXPECT_GT(values("timeout", "federate").size(), 1U);
}

TEST_P(Skew, WithShiftsALateFirstStageIsTheOnlyOneToTimeOut) {
  run_late_chain(true);
  EXPECT_THAT(values("timeout", "federate"), ElementsAre("stage[0]"));
  EXPECT_THAT(incidents(), ElementsAre("node0: late sender"));
  EXPECT_THAT(cluster_->happenings.clock_alarms, IsEmpty());
}

TEST_P(Skew, SkewThatTheShiftsAbsorbIsNotBlamed) {
  sim::Cluster& cluster = create(chain(), 4);
  for (NodeId node = 0; node < 4; ++node) cluster.host(node).clock_offset = skews.at(node);
  cluster.start_all();
  cluster.run_until(950ms);
  cluster.set_lag("source", 80ms);
  cluster.fabric.set_weather(1, 2, {.delay = 5ms});
  finish(2s);
  EXPECT_THAT(values("tardy", "verdict"), ElementsAre("late sender", "network"));
}

TEST_P(Skew, RecordsFromAllHostsFallOnOneTimeline) {
  run_late_chain(false);
  std::map<Time, std::set<Duration>> errors;  // By tag.
  for (const Json& timeout : listed("timeout")) {
    const Time local = ns(timeout, "clock_ns");
    const NodeId node = cluster_->plan().shards.at(timeout["shard"]).copies.front().node;
    const Time truth = local - skews.at(node) - (node % 2 == 0 ? -local : local) / 10'000;
    errors[ns(timeout["tag"], "time_ns")].insert(ns(timeout, "cluster_ns") - truth);
  }
  Duration spread{};
  for (const auto& [tag, at_tag] : errors) spread = std::max(spread, *at_tag.rbegin() - *at_tag.begin());
  EXPECT_GT(spread, 0us);
  EXPECT_LE(spread, 300us);
  RecordProperty("spread", to_text(spread));
}

TEST_P(Skew, AnExplicitMaxwaitIsNeverShifted) {
  create(one_link("params.unit = 1", R"(type = "Monitor", maxwait = "20ms")")).host(0).clock_offset = 4ms;
  cluster_->start_all();
  cluster_->set_lag("source", 50ms);
  finish(1s);
  ASSERT_EQ(listed("timeout").size(), 11U);
  for (const Json& timeout : listed("timeout"))
    EXPECT_LE(abs(ns(timeout, "clock_ns") - ns(timeout["tag"], "time_ns") - 20ms), 10us);
  EXPECT_THAT(listed("shift"), IsEmpty());
}

/// lingua-franca 2274
TEST_P(Skew, OffsetsAreReportedTagsNeverGoBackAndAFarHostIsRefused) {
  sim::Cluster& cluster = create(R"(
    federate.ahead = { type = "Source", pin = 1 }
    federate.behind = { type = "Source", pin = 2 }
    federate.both = { type = "Collector", pin = 0 }
    federate.probe = { type = "Probe", pin = 0 }
    federate.witness = { type = "Collector", pin = 2 }
    connect = [{ from = "ahead", to = "both" }, { from = "behind", to = "both" }, { from = "both", to = "probe" },
               { from = "ahead", to = "witness" }]
  )");
  const auto expect_offset = [&](std::string_view federate, Duration offset) {
    const history::Offset reported = clock_of(federate).bearing.offset;
    EXPECT_LE(abs(reported.value + offset), 300us) << federate;
    EXPECT_LE(reported.bound, 1ms) << federate;
  };
  cluster.host(1).clock_offset = 5ms;
  cluster.host(2).clock_offset = -5ms;
  cluster.start_all();
  cluster.run_until(1s);
  expect_offset("ahead", 5ms);
  expect_offset("behind", -5ms);
  expect_offset("both", 0ms);
  ASSERT_EQ(clock_of("ahead").alarms.size(), 1U);
  EXPECT_EQ(clock_of("ahead").alarms[0].node, 2U);
  EXPECT_THAT(clock_of("both").alarms, IsEmpty());

  cluster.host(2).clock_offset -= 1s;
  cluster.run_until(3s);
  expect_offset("behind", -5ms);  // Its time has not followed the step, which the alarm reports.
  expect_offset("both", 0ms);
  ASSERT_EQ(clock_of("both").alarms.size(), 1U);
  EXPECT_LE(abs(clock_of("both").alarms[0].offset.value + 1005ms), 300us);

  cluster.host(2).clock_offset = 0ms;
  cluster.host(1).clock_offset = 3h;
  cluster.run_until(4050ms);
  const auto reply = cluster.ask(cluster.find("ahead").shard, 1, protocol::GetStatus{}, 1s);
  EXPECT_TRUE(std::get<protocol::ShardStatus>(reply.value()).clock.far_off);
  EXPECT_FALSE(clock_of("both").far_off);

  // It ran no tag from the future, so the federation can stop in the present.
  cluster.host(1).clock_offset = 0ms;
  finish(6s);
  Lines expected;
  for (int tick = 0; tick <= 60; ++tick)
    expected.push_back(line({tick * 100ms}, fmt::format("{0} {0}", tick + 1)));
  EXPECT_EQ(lines(seen()), expected);
}

}  // namespace
}  // namespace tw::cases
