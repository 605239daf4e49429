#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "plan/fixtures/sketch.hpp"
#include "plan/lookup.hpp"
#include "plan/summary.hpp"

namespace tw::plan {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

/// Stages with `auto` maxwaits, each on another node than the last, and a budget on the end.
Sketch chain(std::uint32_t stages, Duration within) {
  Sketch sketch;
  sketch.add("stage", Sketch::ticker, stages);
  for (FederateId id = 0; id < stages; ++id) sketch.federates[id].auto_maxwait = true;
  for (FederateId id = 1; id < stages; ++id) sketch.connect_apart(id - 1, id);
  sketch.add_budget("end", within, {stages - 1});
  return sketch;
}

std::vector<Duration> maxwaits(const Plan& plan) {
  std::vector<Duration> waits;
  waits.reserve(plan.placements.size());
  for (FederateId id = 0; id < plan.placements.size(); ++id)
    waits.push_back(spec_of(plan, id).maxwait.initial);
  return waits;
}

TEST(Maxwaits, SlackIsSharedAndHopsBetweenShardsCostMost) {
  const Sketch sketch = chain(4, 100ms);
  EXPECT_THAT(maxwaits(sketch.plan(2)), ElementsAre(73ms, 79ms, 85ms, 91ms));
  EXPECT_THAT(maxwaits(sketch.plan(1)), ElementsAre(85ms, 87ms, 89ms, 91ms));
}

TEST(Maxwaits, ABudgetKeepsTimeForItsDelivery) {
  Sketch sketch = chain(2, 100ms);
  sketch.budgets[0].delivery = 8ms;
  EXPECT_THAT(maxwaits(sketch.plan(2)), ElementsAre(77ms, 83ms));
  sketch.budgets[0].delivery = 99ms;
  EXPECT_THAT(sketch.problems(2), testing::Contains(HasSubstr("+ delivery 99ms")));
}

TEST(Maxwaits, APortsReadersWaitForItsDeliveryOrTheBudgetIsRefused) {
  const auto over_radio = [](Duration within) {
    Sketch sketch = chain(2, within);
    const FederateId port = sketch.add("port", Sketch::relay);
    sketch.types[Sketch::relay] = {.kind = abi::Kind::ingress, .outputs = {{.name = "out"}}};
    sketch.connect(port, 0);
    sketch.federates[port].delivery = 12ms;
    return sketch;
  };
  EXPECT_THAT(maxwaits(over_radio(100ms).plan(1)), ElementsAre(89ms, 91ms, forever));
  EXPECT_THAT(maxwaits(over_radio(21ms).plan(1)), ElementsAre(12ms, 12ms, forever));
  EXPECT_THAT(over_radio(20ms).problems(1),
              ElementsAre(HasSubstr("delivery to the port 12ms + final commit 4ms + reserve 5ms = 21ms")));
}

TEST(Maxwaits, OneThatCancelsAnAbsentAfterIsPointedOut) {
  Sketch sketch;
  const FederateId sender = sketch.add("sender", Sketch::ticker);
  const FederateId receiver = sketch.add("receiver", Sketch::ticker);
  sketch.connect(sender, receiver).absent_after = 30ms;
  EXPECT_THAT(sketch.problems(1), IsEmpty());
  sketch.set_maxwait(receiver, 30ms);
  EXPECT_THAT(sketch.problems(1), IsEmpty());
  for (const Duration wait : {0ms, 29ms}) {
    sketch.set_maxwait(receiver, wait);
    EXPECT_THAT(sketch.problems(1),
                ElementsAre(HasSubstr("warning: the absent_after of 30ms has no effect")));
  }
  sketch.federates[receiver].maxwait.most = 40ms;
  EXPECT_THAT(sketch.problems(1), IsEmpty());
  sketch.federates[receiver].maxwait = {};
  sketch.federates[receiver].auto_maxwait = true;
  sketch.add_budget("soon", 20ms, {receiver});
  EXPECT_THAT(sketch.problems(1), ElementsAre(HasSubstr("its derived maxwait of 11ms")));
}

TEST(Maxwaits, EachStageOfALongChainIsExplainedWithBothEndsOfItsPath) {
  const Sketch sketch = chain(40, 1s);
  const std::vector<Summary::Wait> waits = summarize(sketch, sketch.plan(2)).maxwaits;
  ASSERT_EQ(waits.size(), 40);
  for (std::size_t stage = 0; stage < 39; ++stage) {
    EXPECT_THAT(waits[stage].takes, testing::StartsWith(std::to_string(39 - stage) + " hop"));
    EXPECT_THAT(waits[stage].path, testing::StartsWith(sketch.federates[stage].name + " -> "));
    EXPECT_THAT(waits[stage].path, testing::EndsWith("stage[38] -> stage[39]"));
  }
  EXPECT_THAT(waits[0].path, HasSubstr("stage[11] -> (16 more) -> stage[28]"));
  EXPECT_THAT(waits[14].path, HasSubstr("stage[25] -> (2 more) -> stage[28]"));
  EXPECT_THAT(waits[15].path, testing::Not(HasSubstr("more")));
}

TEST(Maxwaits, MarginsTakeHalfOfTheSlackAtMost) {
  EXPECT_THAT(maxwaits(chain(3, 21ms).plan(2)), ElementsAre(2ms, 7ms, 12ms));
  EXPECT_THAT(maxwaits(chain(3, 17ms).plan(2)), ElementsAre(0ms, 4ms, 8ms));
}

TEST(Maxwaits, MarginsLeaveRoomForAnExplicitWaitThatFitsItsBudget) {
  Sketch sketch = chain(4, 100ms);
  sketch.federates[1].auto_maxwait = false;
  sketch.set_maxwait(1, 81ms);
  EXPECT_THAT(maxwaits(sketch.plan(2)), ElementsAre(76ms, 81ms, 86ms, 91ms));
}

TEST(Maxwaits, CostsTakeSlackAndDelaysGiveIt) {
  Sketch sketch = chain(3, 100ms);
  sketch.connections[0].delay.after = 20ms;
  sketch.federates[1].cost = 500us;
  sketch.federates[2].cost = 1ms;
  EXPECT_THAT(maxwaits(sketch.plan(2)), ElementsAre(97500us, 83500us, 90ms));
}

TEST(Maxwaits, TightestBudgetWins) {
  Sketch sketch = chain(3, 100ms);
  sketch.add_budget("loose", 500ms, {1});
  sketch.add_budget("middle", 40ms, {1});
  const Plan plan = sketch.plan(2);
  EXPECT_THAT(maxwaits(plan), ElementsAre(25ms, 31ms, 91ms));
  EXPECT_EQ(spec_of(plan, 0).budget, none);
  EXPECT_EQ(spec_of(plan, 1).budget, 2);
}

TEST(Maxwaits, ExplicitWaitIsKeptAndLimitsThoseBefore) {
  Sketch sketch = chain(4, 100ms);
  sketch.federates[3].auto_maxwait = false;
  sketch.set_maxwait(3, 10ms);
  EXPECT_THAT(maxwaits(sketch.plan(2)), ElementsAre(0ms, 2ms, 6ms, 10ms));
  sketch.set_maxwait(3, forever);
  EXPECT_THAT(maxwaits(sketch.plan(2)), ElementsAre(73ms, 79ms, 85ms, forever));
  sketch.connections[2].absent_after = 50ms;
  EXPECT_THAT(maxwaits(sketch.plan(2)), ElementsAre(32ms, 38ms, 44ms, forever));
}

TEST(Maxwaits, BudgetThatCannotBeMetIsRefusedWithPathAndSum) {
  EXPECT_THAT(chain(3, 17ms).problems(2), IsEmpty());
  EXPECT_THAT(
      chain(3, 16ms).problems(2),
      ElementsAre("error: budget 'end' of 16ms cannot be met: stage[0] -> stage[1] -> stage[2] takes 2 "
                  "hops of 4ms + final commit 4ms + reserve 5ms = 17ms"));
}

TEST(Maxwaits, AutoUnderNoBudgetIsToldOnceForABank) {
  Sketch sketch = chain(5, 100ms);
  sketch.budgets[0].federates = {1};
  EXPECT_THAT(sketch.problems(1),
              ElementsAre("error: stage[2] has maxwait \"auto\", but no budget names it or "
                          "anything after it (and 2 more like it)"));
}

TEST(Maxwaits, EqualExplicitWaitsCascadeOnlyAcrossShards) {
  Sketch sketch = chain(3, 100ms);
  for (FederateId id = 0; id < 3; ++id) {
    sketch.federates[id].auto_maxwait = false;
    sketch.set_maxwait(id, 20ms);
  }
  EXPECT_THAT(sketch.problems(1), IsEmpty());
  EXPECT_THAT(sketch.problems(2),
              ElementsAre(HasSubstr("warning: timeouts cascade: when stage[1] times out")));
  sketch.set_maxwait(2, 24ms);
  EXPECT_THAT(sketch.problems(2), IsEmpty());
  sketch.set_maxwait(2, 95ms);
  EXPECT_THAT(sketch.problems(2), ElementsAre(HasSubstr("budget 'end' leaves it only 91ms")));
}

TEST(Maxwaits, PathGoesRoundACycleAtMostOnce) {
  Sketch sketch = chain(3, 100ms);
  sketch.connect(2, 0, {.microstep = true});
  EXPECT_THAT(maxwaits(sketch.plan(2)), ElementsAre(79ms, 85ms, 91ms));
  sketch.budgets[0].federates = {0};
  sketch.connections.back().delay = {.after = 200ms};
  EXPECT_THAT(maxwaits(sketch.plan(2)), ElementsAre(91ms, 283ms, 289ms));
}

TEST(Maxwaits, HubWaitsForRepliesAsLongAsItsBudgetAllows) {
  Sketch sketch;
  const FederateId hub = sketch.add("hub", Sketch::hub);
  const FederateId worker = sketch.add("worker", Sketch::relay);
  sketch.connect_apart(hub, worker);
  sketch.connect(worker, hub).input = 1;
  sketch.federates[hub].auto_maxwait = sketch.federates[worker].auto_maxwait = true;
  sketch.add_budget("answer", 40ms, {hub});
  EXPECT_THAT(maxwaits(sketch.plan(2)), ElementsAre(31ms, 25ms));
}

TEST(Maxwaits, LongRingWithTooLittleDelayEnds) {
  constexpr std::uint32_t stages = 20'000;
  Sketch sketch = chain(stages, 100s);
  sketch.connect(stages - 1, 0, {.microstep = true});
  EXPECT_THAT(sketch.problems(2), ElementsAre(HasSubstr("cannot be met")));
}

TEST(Summary, ExplainsEachMaxwaitAndTheCriticalPath) {
  const Sketch sketch = chain(2, 40ms);
  const Summary summary = summarize(sketch, sketch.plan(2));
  EXPECT_THAT(summary_text(summary), HasSubstr("  stage (1): 25ms\n"
                                               "    budget 'end' of 40ms, less 1 hop of 4ms + margins 2ms + "
                                               "final commit 4ms + reserve 5ms = 15ms\n"
                                               "    stage[0] -> stage[1]\n"));
  EXPECT_THAT(summary_text(summary), HasSubstr("end (40ms): 27ms of slack"));
  EXPECT_THAT(summary_json(summary), HasSubstr("\"slack_ms\": 27.0"));
  EXPECT_EQ(summary.between_nodes.messages, 100);
}

}  // namespace
}  // namespace tw::plan
