#include "base/text.hpp"
#include "cases/lateness.hpp"

namespace tw::cases {
namespace {

using testing::AllOf;
using testing::AnyOf;
using testing::Each;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::MatchesRegex;
using testing::Not;
using testing::UnorderedElementsAre;

/// Five nodes all feed each other, through two layers with the same maxwait, so that timeouts cascade.
class Incidents : public Lateness {
 protected:
  sim::Cluster& settle() {
    std::string text;
    std::string connections;
    for (int node = 0; node < 5; ++node) {
      text += fmt::format(R"(
        federate.source{0} = {{ type = "Source", pin = {0}, timers.tick.period = "20ms" }}
        federate.first{0} = {{ type = "Stage", pin = {0}, maxwait = "15ms", timers.tick.period = "20ms" }}
        federate.second{0} = {{ type = "Stage", pin = {0}, maxwait = "15ms", timers.tick.period = "20ms" }}
      )",
                          node);
      connections += fmt::format(
          R"({{ from = "source{0}", to = "first{1}" }}, {{ from = "first{0}", to = "second{2}" }},)", node,
          (node + 1) % 5, (node + 2) % 5);
    }
    if (floating) {
      for (std::size_t pin = 0; (pin = text.find(", pin = ")) != std::string::npos;) text.erase(pin, 9);
      for (std::size_t end = 0; (end = connections.find("\" }", end)) != std::string::npos; end += 20)
        connections.insert(end + 1, ", apart = true");
    }
    create(text + "connect = [" + connections + "]\n", 5).start_all();
    cluster_->run_until(1s);
    return *cluster_;
  }

  void kill(NodeId node, Duration duration) {
    // With closed connections to warn them, followers take over before anything is late.
    floating ? cluster_->lose_power(node) : cluster_->kill(node);
    cluster_->run_for(duration);
    cluster_->start(node);
  }

  Lines outcome() {
    finish(cluster_->now() + 1500ms);
    RecordProperty("timeouts", std::to_string(listed("timeout").size()));
    return incidents();
  }

  bool floating = false;
};
INSTANTIATE_TEST_SUITE_P(Simulated, Incidents, testing::Values(1U, 3U), name_by_copies);

TEST_P(Incidents, ThereIsNoneInCalm) {
  settle();
  EXPECT_THAT(outcome(), ElementsAre());
}

TEST_P(Incidents, APauseIsOne) {
  for (const bool floats : {false, true}) {
    floating = floats;
    settle();
    pause(2, 300ms);
    EXPECT_THAT(outcome(), ElementsAre("node2: stalled"));
  }
}

TEST_P(Incidents, AKillAndTheReturnAreOne) {
  for (const bool floats : {false, true}) {
    floating = floats;
    settle();
    kill(2, 2s);
    EXPECT_THAT(outcome(), ElementsAre("node2: down"));
  }
}

TEST_P(Incidents, ANodeThatIsCutOffIsBlamedForBothDirections) {
  settle().isolate(2);
  cluster_->run_for(1s);
  cluster_->heal();
  EXPECT_THAT(outcome(), ElementsAre(GetParam() == 1 ? "node2: network" : "node2: unreachable"));
}

TEST_P(Incidents, ACascadeBelongsToTheSourceThatBeganIt) {
  settle().set_lag("source3", 40ms);
  EXPECT_THAT(outcome(), ElementsAre("node3: late sender"));
  EXPECT_THAT(values("timeout", "federate"), ElementsAre("first4", "second1"));
}

TEST_P(Incidents, APauseDuringALateFeedIsAnotherOne) {
  settle().set_lag("source3", 40ms);
  cluster_->run_for(1s);
  pause(2, 300ms);
  EXPECT_THAT(outcome(), UnorderedElementsAre("node3: late sender", "node2: stalled"));
}

TEST_P(Incidents, TwoFaultsWithCalmBetweenAreTwo) {
  settle();
  pause(2, 300ms);
  cluster_->run_for(2s);
  kill(0, 300ms);
  EXPECT_THAT(outcome(), UnorderedElementsAre("node2: stalled", "node0: down"));
}

TEST_P(Incidents, AFaultInTheAftermathOfAGreaterOneKeepsItsOwnTimeouts) {
  settle();
  kill(2, 1s);
  cluster_->run_for(250ms);
  pause(0, 150ms);
  EXPECT_THAT(outcome(), UnorderedElementsAre("node2: down", "node0: stalled"));
  // Node 0 feeds first1 and second2.
  const auto is_since_pause = [](const Json& line) {
    return line.at("tag").at("time_ns") > Time{2200ms}.count();
  };
  const auto paused = std::ranges::find(found_, 0, &report::Incident::node);
  ASSERT_NE(paused, found_.end());
  std::uint64_t next_door = 0;
  for (const Json& line : listed("timeout")) {
    if (is_since_pause(line) && (line.at("federate") == "first1" || line.at("federate") == "second2"))
      ++next_door;
  }
  EXPECT_GT(next_door, 0U);
  EXPECT_GE(paused->direct_timeouts, next_door);
}

TEST_P(Incidents, ASenderThatHasSentNothingYetIsNotCalledLate) {
  settle().set_lag("source3", 1h);
  cluster_->run_for(2s);
  EXPECT_THAT(incidents_so_far(), ElementsAre("node3: silent sender"));
}

class IncidentsOfCopies : public Incidents {};
INSTANTIATE_TEST_SUITE_P(Simulated, IncidentsOfCopies, testing::Values(3U), name_by_copies);

TEST_P(IncidentsOfCopies, APinnedNodeThatIsStillDeadIsUnreachable) {
  settle().kill(2);
  cluster_->run_for(2s);
  EXPECT_THAT(incidents_so_far(), ElementsAre("node2: unreachable"));
}

TEST_P(IncidentsOfCopies, AFederateThatWaitsForADeadNodeIsNotBlamedInItsPlace) {
  sim::Cluster& cluster = create(R"(
    federate.source = { type = "Source", pin = 0, timers.tick.period = "20ms" }
    federate.patient = { type = "Stage", pin = 3, timers.tick.period = "20ms" }
    federate.guard = { type = "Stage", pin = 1, maxwait = "15ms", timers.tick.period = "20ms" }
    connect = [{ from = "source", to = "patient" }, { from = "patient", to = "guard" }]
  )",
                                 5);
  cluster.start_all();
  cluster.run_until(1s);
  cluster.kill(0);
  cluster.run_for(2s);
  EXPECT_THAT(incidents_so_far(), ElementsAre("node0: unreachable"));
  cluster.start(0);
  EXPECT_THAT(outcome(), ElementsAre("node0: down"));
}

TEST_P(IncidentsOfCopies, TwoDeadNodesAreNamedAndTheLeadersThatTheyStoppedAreNot) {
  for (const bool floats : {false, true}) {
    for (NodeId one = 0; one < 5; ++one) {
      for (NodeId other = one + 1; other < 5; ++other) {
        SCOPED_TRACE(fmt::format("nodes {} and {}, floating: {}", one, other, floats));
        const auto blames_only_them = [&](const char* cause) {
          const auto alone = MatchesRegex(fmt::format("node[{}{}]: {}", one, other, cause));
          return AnyOf(ElementsAre(fmt::format("node{} and node{}: {}", one, other, cause)),
                       AllOf(Not(IsEmpty()), Each(alone)));
        };
        floating = floats;
        settle().lose_power(one);
        cluster_->lose_power(other);
        cluster_->run_for(1500ms);
        EXPECT_THAT(incidents_so_far(), blames_only_them("unreachable"));
        cluster_->start(one);
        cluster_->start(other);
        EXPECT_THAT(outcome(), blames_only_them("down"));
      }
    }
  }
}

TEST_P(IncidentsOfCopies, ANodeThatOnlyStartedLateIsNotBlamedForTheNextOutage) {
  for (const Duration wait : {100ms, 250ms, 400ms}) {
    // The outage is shorter than the late start, and then longer.
    for (const Duration length : {1s, 4s}) {
      SCOPED_TRACE(fmt::format("{} after the start, for {}", to_text(wait), to_text(length)));
      sim::Cluster& cluster = create(R"(
        federate.source = { type = "Source", timers.tick.period = "20ms" }
        federate.between = { type = "Source", timers.tick.period = "20ms" }
        federate.other = { type = "Source", timers.tick.period = "20ms" }
        federate.guard = { type = "Stage", pin = 2, maxwait = "100ms", timers.tick.period = "20ms" }
        connect = [{ from = "source", to = "guard" }]
        apart = [{ federates = ["source", "between", "other", "guard"] }]
      )",
                                     5);
      cluster.run_until(500ms);
      for (const NodeId node : {4, 3, 1, 0, 2}) {
        cluster.run_for(300ms);
        cluster.start(node);
      }
      cluster.run_for(wait);
      cluster.kill(0);
      cluster.kill(1);
      cluster.run_for(length);
      EXPECT_THAT(incidents_so_far(), ElementsAre("node0 and node1: unreachable"));
    }
  }
}

}  // namespace
}  // namespace tw::cases
