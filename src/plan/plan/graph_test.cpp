#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "plan/fixtures/sketch.hpp"
#include "plan/lookup.hpp"

namespace tw::plan {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

TEST(Ranks, ZeroDelayCycleIsRefusedByNameAndLine) {
  Sketch sketch;
  const FederateId ring = sketch.add("ring", Sketch::relay, 3);
  const std::uint32_t line = sketch.connect(ring, ring + 1).location.line;
  sketch.connect(ring + 1, ring + 2);
  sketch.connect(ring + 2, ring);
  const Outcome outcome = make_plan(sketch, Sketch::cluster_of(1));
  EXPECT_FALSE(outcome.plan);
  ASSERT_EQ(outcome.problems.size(), 1);
  EXPECT_EQ(outcome.problems[0].file, "test.toml");
  EXPECT_EQ(outcome.problems[0].line, line);
  EXPECT_THAT(outcome.problems[0].text, HasSubstr("cycle: ring[0] -> ring[1] -> ring[2] -> ring[0];"));

  sketch.connections.back().delay.microstep = true;
  EXPECT_THAT(sketch.problems(1), IsEmpty());
}

TEST(Ranks, SelfConnectionIsACycle) {
  Sketch sketch;
  const FederateId alone = sketch.add("alone", Sketch::ticker);
  sketch.connect(alone, alone);
  EXPECT_THAT(sketch.problems(1), ElementsAre(HasSubstr("alone -> alone;")));
}

TEST(Ranks, WorkerStandsBetweenTheHubsPhases) {
  Sketch sketch;
  const FederateId worker = sketch.add("worker", Sketch::relay);
  const FederateId hub = sketch.add("hub", Sketch::hub);
  sketch.connect(hub, worker);
  sketch.connect(worker, hub).input = 1;
  const Plan plan = sketch.plan(1);
  EXPECT_EQ(spec_of(plan, hub).rank, 0);
  EXPECT_EQ(spec_of(plan, worker).rank, 1);
  EXPECT_EQ(spec_of(plan, worker).second_phase_rank, 1);
  EXPECT_EQ(spec_of(plan, hub).second_phase_rank, 2);

  sketch.connections.front().output = 1;
  EXPECT_THAT(sketch.problems(1), ElementsAre(HasSubstr("hub (after its replies) -> worker -> hub (after")));
}

TEST(Ranks, BankStaysTogetherThoughItsMembersDepthsDiffer) {
  Sketch sketch;
  const FederateId late = sketch.add("late", Sketch::relay, 2);
  const FederateId early = sketch.add("early", Sketch::ticker, 2);
  sketch.connect(early, late + 1);
  sketch.connect(early + 1, early);
  std::vector<std::string> order;
  const Plan plan = sketch.plan(1);
  for (const FederateSpec& federate : plan.shards.at(0).federates) order.push_back(federate.name);
  EXPECT_THAT(order, ElementsAre("early[1]", "early[0]", "late[0]", "late[1]"));
}

struct Completeness : testing::Test {
  Completeness() {
    sketch.connect(pose, tally);
    sketch.connect(tally, ledger, {.after = 10s});
    sketch.federates[ledger].complete = true;
  }
  Sketch sketch;
  FederateId pose = sketch.add("pose", Sketch::ticker);
  FederateId tally = sketch.add("tally", Sketch::relay);
  FederateId ledger = sketch.add("ledger", Sketch::relay);
};

TEST_F(Completeness, SourceHasNothingToTimeOut) {
  sketch.set_maxwait(pose, 0ms);
  EXPECT_THAT(sketch.problems(1), IsEmpty());
}

TEST_F(Completeness, AncestorWithAMaxwait) {
  sketch.set_maxwait(tally, 30ms);
  EXPECT_THAT(sketch.problems(1),
              ElementsAre("error: ledger is complete, but its ancestor tally can time out "
                          "(its maxwait is 30ms): tally -> ledger"));
}

TEST_F(Completeness, AncestorWithAutoMaxwait) {
  sketch.federates[tally].auto_maxwait = true;
  sketch.add_budget("bill", 1s, {ledger});
  EXPECT_THAT(sketch.problems(1), ElementsAre(HasSubstr("its maxwait is auto")));
}

TEST_F(Completeness, AncestorThatMayLowerItsMaxwait) {
  sketch.federates[tally].maxwait.least = 1s;
  EXPECT_THAT(sketch.problems(1), ElementsAre(HasSubstr("may lower its maxwait to 1s")));
}

TEST_F(Completeness, AncestorThatSkips) {
  sketch.federates[pose].timers[0].skips = true;
  EXPECT_THAT(sketch.problems(1), ElementsAre(HasSubstr("after an outage: pose -> tally -> ledger")));
}

TEST_F(Completeness, OwnAbsentAfter) {
  sketch.connections.back().absent_after = 5ms;
  EXPECT_THAT(sketch.problems(1),
              ElementsAre(HasSubstr("but it can time out (its input 'in' has absent_after 5ms)")));
}

TEST(Loops, TimerDrivenOutputBreaksALoop) {
  Sketch sketch;
  const FederateId ticker = sketch.add("ticker", Sketch::ticker);
  const FederateId relay = sketch.add("relay", Sketch::relay);
  sketch.connect(ticker, relay);
  sketch.connect(relay, ticker, {.microstep = true});
  EXPECT_THAT(sketch.plan(1).shards.at(0).loops, IsEmpty());
}

TEST(Loops, StrideIsTheSmallestDelayAndAnActionIsAMicrostep) {
  Sketch sketch;
  const FederateId timed = sketch.add("timed", Sketch::relay, 2);
  const FederateId relay = sketch.add("relay", Sketch::relay);
  const FederateId deferrer = sketch.add("deferrer", Sketch::deferrer);
  sketch.connect(timed, timed + 1, {.after = 7ms});
  sketch.connect(timed + 1, timed, {.after = 3ms});
  sketch.connect(relay, deferrer);
  sketch.connect(deferrer, relay, {.after = 1ms});
  const Plan plan = sketch.plan(4);
  for (const FederateId first : {timed, relay}) {
    EXPECT_EQ(plan.placements[first].shard, plan.placements[first + 1].shard);
    const LoopSpec& loop = shard_of(plan, first).loops.at(spec_of(plan, first).outputs[0].loop);
    EXPECT_EQ(loop.stride.after, first == timed ? 3ms : 0ms);
    EXPECT_EQ(loop.stride.microstep, first == relay);
    EXPECT_THAT(loop.other_shards, IsEmpty());
  }
}

TEST(Loops, ShardsOfALoopAreAllLinkedBothWays) {
  Sketch sketch;
  const FederateId ring = sketch.add("ring", Sketch::relay, 3);
  for (std::uint32_t index = 0; index < 3; ++index)
    sketch.connect_apart(ring + index, ring + (index + 1) % 3, {.microstep = true});
  const Plan plan = sketch.plan(3);
  ASSERT_EQ(plan.shards.size(), 3);
  for (const ShardSpec& shard : plan.shards) {
    EXPECT_EQ(shard.loops.at(0).other_shards.size(), 2);
    ASSERT_EQ(shard.outbound.size(), 2);
    ASSERT_EQ(shard.inbound.size(), 2);
    EXPECT_EQ(shard.outbound[0].channels.size() + shard.outbound[1].channels.size(), 1);
    EXPECT_EQ(shard.inbound[shard.inbound[0].imports.empty() ? 1 : 0].imports.at(0).loop, 0);
  }
}

}  // namespace
}  // namespace tw::plan
