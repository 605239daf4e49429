#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "plan/fixtures/sketch.hpp"
#include "plan/lookup.hpp"
#include "plan/summary.hpp"

namespace tw::plan {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::Field;
using testing::HasSubstr;

/// A fusion feeds a brake beside it, and a row of nine stages on alternating nodes.
struct TwoBudgets : Sketch {
  FederateId sensor = add("sensor", ticker);
  FederateId fusion = add("fusion", relay);
  FederateId brake = add("brake", relay);
  FederateId stage = add("stage", relay, 9);

  TwoBudgets() {
    connect_apart(sensor, fusion);
    connect(fusion, brake);
    connect(fusion, stage);
    for (FederateId id = stage; id < stage + 8; ++id) connect_apart(id, id + 1);
    for (FederateId id = fusion; id < federates.size(); ++id) federates[id].auto_maxwait = true;
    add_budget("avoid", 45ms, {brake});
    add_budget("yard", 75ms, {stage + 8});
  }

  [[nodiscard]] Outcome with_hop(Duration hop) const {
    Cluster cluster = cluster_of(2);
    cluster.hop = hop;
    return make_plan(*this, cluster);
  }
};

TEST(Bearing, EachBudgetCountsThePathsThatItSharesWithATighterOne) {
  const TwoBudgets sketch;
  const Summary summary = summarize(sketch, sketch.plan(2));
  EXPECT_EQ(summary.budgets[0].longest_hop, 20ms);
  EXPECT_EQ(summary.budgets[1].longest_hop, 7ms);
  EXPECT_THAT(summary_text(summary), HasSubstr("bears hops of 7.0ms, and so syncs of 3.5ms"));
  EXPECT_THAT(sketch.with_hop(7ms).problems, ElementsAre());
  EXPECT_THAT(sketch.with_hop(7001us).problems, ElementsAre(Field(&Problem::warning, true)));
}

TEST(Bearing, APathWithMoreCommitsMaySetTheLimitThoughAnotherIsTighterNow) {
  Sketch sketch;
  const FederateId slow = sketch.add("slow", Sketch::ticker);
  const FederateId stage = sketch.add("stage", Sketch::ticker, 5);
  sketch.federates[slow].cost = 30ms;
  sketch.connect(slow, stage + 4);
  for (FederateId id = stage; id < stage + 4; ++id) sketch.connect_apart(id, id + 1);
  sketch.add_budget("end", 65ms, {stage + 4});
  const Summary::CriticalPath budget = summarize(sketch, sketch.plan(2)).budgets[0];
  EXPECT_THAT(budget.path, HasSubstr("slow"));
  EXPECT_EQ(budget.longest_hop, 12ms);
}

TEST(Bearing, ABudgetThatCannotBearSlowHopsWarnsAndLeavesOthersTheirWaits) {
  const TwoBudgets sketch;
  const Outcome outcome = sketch.with_hop(10ms);
  ASSERT_TRUE(outcome.plan);
  EXPECT_THAT(outcome.problems,
              ElementsAre(Field(&Problem::text,
                                HasSubstr("'yard' of 75ms bears hops of 7ms, not the cluster's 10ms"))));
  const auto wait_of = [&](FederateId id) { return spec_of(*outcome.plan, id).maxwait.initial; };
  EXPECT_GE(wait_of(sketch.fusion), 20ms);
  for (FederateId id = sketch.stage; id < sketch.stage + 8; ++id)
    EXPECT_GE(wait_of(id + 1) - wait_of(id), 10ms);
  EXPECT_LT(summarize(sketch, *outcome.plan).budgets[1].slack, 0ms);
}

TEST(Bearing, OneThatTheUsualHopBreaksTooIsStillRefused) {
  TwoBudgets sketch;
  sketch.budgets[1].within = 40ms;
  EXPECT_FALSE(sketch.with_hop(10ms).plan);
}

}  // namespace
}  // namespace tw::plan
