#include "plan/losses.hpp"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "plan/fixtures/sketch.hpp"

namespace tw::plan {
namespace {

using namespace std::chrono_literals;

/// Two federates, each of which fills three fifths of a thread, in two rooms and a third site.
class TwoRooms : public testing::Test {
 protected:
  TwoRooms() {
    sketch.add("solver", Sketch::ticker, 2);
    for (FederateDecl& federate : sketch.federates) {
      federate.timers[0].period = 1ms;
      federate.cost = 238us;
      federate.deadline = 10ms;
    }
    cluster.nodes[0].rack = "north";
    cluster.nodes[1].rack = "south";
    cluster.nodes[2].leads = false;
  }

  [[nodiscard]] std::string text() const { return losses_text(foresee_losses(sketch, sketch.plan(cluster))); }

  Sketch sketch;
  Cluster cluster = Sketch::cluster_of(3);
};

TEST_F(TwoRooms, SayHowFullEachThreadIsWithARackLost) {
  EXPECT_EQ(text(), R"(  losing any one node: survived
    node1, thread 1: 120% full, so add threads or nodes
  losing rack north: survived
    node1, thread 1: 120% full, so add threads or nodes
  losing rack south: survived
    node0, thread 1: 120% full, so add threads or nodes
  losing any two nodes at once: NOT survived
)");
  for (NodeSpec& node : cluster.nodes) node.threads = auto_threads;
  EXPECT_THAT(text(),
              testing::HasSubstr("north: survived\n    node1, thread 1: 60% full\n    node1, thread 2: 60%"));
}

TEST_F(TwoRooms, SurviveAnyRackOrTwoNodesWithFiveCopies) {
  for (const char* rack : {"north", "south"})
    cluster.nodes.push_back({.name = fmt::format("{}2", rack), .rack = rack});
  cluster.nodes[2].rack = "gate";
  cluster.copies = 5;
  for (const char* loss : {"rack north", "rack south", "rack gate", "any two nodes at once"})
    EXPECT_THAT(text(), testing::HasSubstr(fmt::format("losing {}: survived\n", loss)));
}

TEST_F(TwoRooms, SayWhatStops) {
  sketch.federates[0].pin = 0;
  sketch.federates[1].copies = 2;
  EXPECT_THAT(text(), testing::HasSubstr("north: NOT survived by 1 shard; 1 shard pinned there would wait"));
}

}  // namespace
}  // namespace tw::plan
