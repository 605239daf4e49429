#include <gmock/gmock.h>

#include "order/engine.hpp"
#include "sim/spinning.hpp"

namespace tw::recovery {
namespace {

using namespace std::chrono_literals;
using sim::Spin;
using sim::Spinning;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::StartsWith;

constexpr std::uint64_t mebibyte = 1U << 20U;

TEST(Endless, TheReaderInTheSameShardTimesOutOnTime) {
  for (const Spin::Kind kind : {Spin::action, Spin::cycle}) {
    for (const Spin::Path path :
         {Spin::each_round, Spin::its_ticks, Spin::relayed, Spin::deferred, Spin::delayed}) {
      Spinning cluster{{.kind = kind, .path = path}};
      // So slow that the limit is far off.
      for (NodeId node = 0; node < 3; ++node) cluster.host(node).work_per_reading = 40us;
      cluster.run_until(Spinning::start + 200ms);
      SCOPED_TRACE(testing::Message() << "kind " << int{kind} << ", path " << int{path});
      EXPECT_THAT(cluster.quarantines(), IsEmpty());
      EXPECT_EQ(cluster.guard_trouble(), "");
      EXPECT_EQ(cluster.verify(false).violations.count, 0U);
    }
  }
}

TEST(Endless, StepsOfANanosecondHoldNoReaderEither) {
  Spinning cluster{{.delay = 1ns}};
  cluster.run_until(Spinning::start + 200ms);
  EXPECT_EQ(cluster.guard_trouble(), "");
}

TEST(Endless, AChainOfNanosecondsIsEndedLikeOneOfMicrosteps) {
  Spinning cluster{{.path = Spin::its_ticks, .delay = 1ns}};
  ASSERT_TRUE(cluster.run_until_quarantine());
  EXPECT_THAT(cluster.quarantines(), ElementsAre(HasSubstr("its microsteps do not end")));
}

TEST(Endless, ActionsAreEndedAtTheSameMicrostepThroughAFailover) {
  Spinning cluster{{.path = Spin::its_ticks}, 3};
  cluster.run_until(Spinning::start + 150ms);
  ASSERT_THAT(cluster.quarantines(), IsEmpty());
  cluster.kill(cluster.leader_of(cluster.find("culprit").shard).value());
  ASSERT_TRUE(cluster.run_until_quarantine());
  EXPECT_THAT(cluster.quarantines(),
              ElementsAre(StartsWith("culprit at 100ms+100000: its microsteps do not end")));
  EXPECT_LT(cluster.logged_bytes(), 8 * mebibyte);
}

TEST(Endless, ACycleIsEndedAtTheSameMicrostepWhereverItRuns) {
  for (const bool apart : {false, true}) {
    Spinning cluster{{.kind = Spin::cycle, .path = Spin::its_ticks, .partner_apart = apart}};
    ASSERT_TRUE(cluster.run_until_quarantine());
    EXPECT_THAT(cluster.quarantines(),
                ElementsAre(StartsWith("culprit at 100ms+10000: its microsteps do not end")));
    EXPECT_EQ(cluster.guard_trouble(), "");
    EXPECT_LT(cluster.logged_bytes(), 8 * mebibyte);
  }
}

TEST(Endless, LargeValuesGetFewerRounds) {
  Spinning cluster{{.bytes = 1'000'000}};
  ASSERT_TRUE(cluster.run_until_quarantine());
  EXPECT_THAT(cluster.quarantines(),
              ElementsAre(StartsWith("culprit at 100ms+256: its microsteps do not end")));
}

TEST(Endless, ActionsThatMultiplyAreEnded) {
  Spinning many{{.fan = 100, .delay = 1ms}};
  ASSERT_TRUE(many.run_until_quarantine());
  EXPECT_THAT(
      many.quarantines(),
      ElementsAre("culprit at 102ms+1: it would have 1000000 actions scheduled, and the limit is 250000"));
  Spinning large{{.fan = 2, .bytes = 1'000'000, .delay = 1ms}};
  ASSERT_TRUE(large.run_until_quarantine());
  EXPECT_THAT(large.quarantines(),
              ElementsAre(AllOf(StartsWith("culprit at 105ms"), HasSubstr("limit is 32 MiB"))));
}

constexpr const char* hoarder = R"(
[federate.hoarder]
type = "Hoarder"
[[together]]
federates = ["culprit", "hoarder"]
[[connect]]
from = "culprit.out"
to = "hoarder.in"
)";

TEST(Endless, AReaderThatSchedulesForEachRoundIsNotTakenForTheCulprit) {
  Spinning cluster{
      {.kind = Spin::cycle, .path = Spin::its_ticks, .more = std::string{hoarder} + "absent_after = \"1h\""}};
  ASSERT_TRUE(cluster.run_until_quarantine());
  EXPECT_THAT(cluster.quarantines(), ElementsAre(StartsWith("culprit")));
}

TEST(Endless, ATardyHandlersActionsThatCannotRunStayWithinTheLimit) {
  // It waits for `slow` without limit, so the actions cannot run.
  Spinning cluster{
      {.path = Spin::its_ticks, .rounds = 20'000, .more = std::string{hoarder} + R"(absent_after = "0ms"
[federate.slow]
type = "Spinner"
timers.start.offset = "1h"
timers.tick = { offset = "101ms" }
[[connect]]
from = "slow.beat"
to = "hoarder.in"
)"}};
  cluster.set_lag("slow", 1h);
  EXPECT_FALSE(cluster.run_until_quarantine());
  std::size_t bytes = 0;
  for (const history::Stamp& stamp : cluster.records<history::Stamp>(cluster.find("hoarder").shard))
    bytes += stamp.payload.size();
  EXPECT_THAT(bytes, testing::AllOf(testing::Ge(std::size_t{32} << 20U),
                                    testing::Lt((std::size_t{32} << 20U) + 4100)));
}

TEST(Endless, RoundsUpToTheLimitsAreNobodysFault) {
  for (const Spin& spin : {Spin{.path = Spin::its_ticks, .rounds = 100'000},
                           Spin{.path = Spin::its_ticks, .rounds = 100'000, .delay = 1ns},
                           Spin{.kind = Spin::cycle, .path = Spin::its_ticks, .rounds = 10'000}}) {
    Spinning cluster{spin};
    ASSERT_TRUE(cluster.stop_at({200ms}, 30s));
    EXPECT_THAT(cluster.quarantines(), IsEmpty());
    EXPECT_EQ(cluster.verify(true).violations.count, 0U);
  }
}

TEST(Endless, AStampedPortKeepsItsMicrostepsFewWhileTheClockStands) {
  const abi::TypeInfo port{.kind = abi::Kind::ingress, .outputs = {{"out"}}};
  const ShardSpec shard{.types = {port}, .federates = {{.outputs = {{}}}}};
  storage::SimShelf shelf;
  order::State state{shard, {}, shelf};
  history::Writer batch;
  order::Engine engine{state, batch, 1s};
  for (int message = 0; message < 1050; ++message) engine.publish(0, engine.next_ingress_tag(0), {});
  EXPECT_EQ(engine.next_ingress_tag(0), (Tag{1s + 10ns, 50}));
}

TEST(Endless, AFewRoundsAreWaitedForAfterAPause) {
  Spinning cluster{{.kind = Spin::cycle, .rounds = 50}};
  const NodeId node = cluster.plan().shards[cluster.find("guard").shard].copies[0].node;
  cluster.run_until(50ms);
  cluster.host(node).pause();
  cluster.run_until(500ms);
  cluster.host(node).resume();
  cluster.run_until(700ms);
  EXPECT_THAT(cluster.records<history::Timeout>(cluster.find("guard").shard), IsEmpty());
}

}  // namespace
}  // namespace tw::recovery
