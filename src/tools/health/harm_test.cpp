#include "health/harm.hpp"

#include <gmock/gmock.h>

namespace tw::health {
namespace {

using namespace std::chrono_literals;
using protocol::Obstacle;
using testing::ElementsAre;
using testing::IsEmpty;

Trouble quarantine(const std::string& name) {
  return {.kind = Kind::quarantine, .text = name, .federate = name, .shards = {0}};
}
Trouble unreachable(NodeId node) {
  return {.kind = Kind::unreachable, .text = std::to_string(node), .nodes = {node}};
}
Trouble overdue(ShardId shard = 0, Obstacle obstacle = Obstacle::input, std::uint32_t count = 1) {
  return {.kind = Kind::overdue,
          .text = "overdue",
          .shards = {shard},
          .overdue = {{shard, {"drive", obstacle, count, "drive[0]"}}}};
}
Trouble in_shard(Kind kind, ShardId shard, const std::string& federate = {}) {
  return {.kind = kind, .text = "trouble", .federate = federate, .shards = {shard}};
}

/// Shard 2 reads 1, which reads 0. Shard 3 reads 0 too, and 4 is by itself.
std::size_t count_harm(std::vector<Trouble> before, const std::vector<Trouble>& added) {
  std::vector<Trouble> now = before;
  now.insert(now.end(), added.begin(), added.end());
  return harm_since({std::move(before)}, {now},
                    {{}, {.senders = {0}}, {.senders = {1}}, {.senders = {0}}, {}})
      .passing.size();
}

TEST(Harm, ANewQuarantineEndsARestartAndOtherTroubleIsWaitedOut) {
  const operate::Objections harm = harm_since({}, {{quarantine("guard"), overdue()}});
  EXPECT_THAT(harm.lasting, ElementsAre("guard"));
  EXPECT_THAT(harm.passing, ElementsAre("overdue"));
}

TEST(Harm, AWaitIsExcusedIfItHadBegunOrItsClientWasSilent) {
  protocol::ShardStatus then{.role = "leader", .serving = true, .now = 100s};
  const auto is_harm = [&](Time since, const std::string& source) {
    protocol::ShardStatus status{.role = "leader", .serving = true, .now = 120s};
    Trouble trouble = overdue();
    trouble.overdue[0] = {"ledger", Obstacle::input, 1, "ledger", status.now - since, source};
    status.standing.overdue = {trouble.overdue[0]};
    client::Survey before;
    client::Survey now;
    before.shards.push_back({.copies = {{0, then}}});
    now.shards.push_back({.copies = {{0, status}}});
    const Verdict earlier = with_earlier_waits({}, before, now);
    return !harm_since(earlier, {{trouble}}).passing.empty();
  };
  EXPECT_TRUE(is_harm(93s, "vehicle.out"));
  then.standing.starving = {{"ledger", Obstacle::input, 1, "ledger", 400ms, "vehicle.out"}};
  EXPECT_TRUE(is_harm(99600ms, "vehicle.out")) << "a sound ledger waits that long";
  then.standing.starving = {{"ledger", Obstacle::input, 1, "ledger", 7s, "vehicle.out"}};
  EXPECT_FALSE(is_harm(93s, "vehicle.out"));
  EXPECT_TRUE(is_harm(93s, "gate.out"));
  EXPECT_TRUE(is_harm(105s, "vehicle.out")) << "the earlier wait has ended";
  then.fleet.silent = {{.name = "vehicle", .away_for = 7s}};
  EXPECT_FALSE(is_harm(105s, "vehicle.out"));
  EXPECT_TRUE(is_harm(105s, "vehicle_gate.out"));
}

TEST(Harm, EarlierTroubleExcusesItselfAndItsEffectsButNoOtherOfItsKind) {
  const operate::Objections harm =
      harm_since({{quarantine("guard"), unreachable(1)}},
                 {{quarantine("guard"), quarantine("drive"), unreachable(1), unreachable(2), overdue()}});
  EXPECT_THAT(harm.lasting, ElementsAre("drive"));
  EXPECT_THAT(harm.passing, ElementsAre("2"));
}

TEST(Harm, EarlierTroubleExcusesNoneOfItsKindElsewhere) {
  EXPECT_EQ(count_harm({in_shard(Kind::device, 0, "drive[2]")}, {in_shard(Kind::device, 0, "drive[1]")}), 1U);
  for (const Kind kind : {Kind::code, Kind::no_leader, Kind::damaged_log, Kind::commits, Kind::cut_off}) {
    EXPECT_EQ(count_harm({in_shard(kind, 0)}, {in_shard(kind, 0)}), 0U);
    EXPECT_EQ(count_harm({in_shard(kind, 0)}, {in_shard(kind, 1)}), 1U) << to_text(kind);
  }
}

TEST(Harm, EffectsAreExcusedOnlyWhereALastingCauseReaches) {
  const Trouble cause = in_shard(Kind::no_leader, 1);
  EXPECT_EQ(count_harm({cause}, {overdue(2), in_shard(Kind::budget_missed, 2)}), 0U);
  EXPECT_EQ(count_harm({cause}, {overdue(0), overdue(3), in_shard(Kind::no_room, 4)}), 3U);
  EXPECT_EQ(count_harm({cause}, {in_shard(Kind::no_room, 0), overdue(3)}), 0U);
  EXPECT_EQ(count_harm({in_shard(Kind::copy_behind, 1)}, {overdue(1)}), 1U);
  EXPECT_THAT(harm_since({{cause}}, {{overdue(1)}}).passing, ElementsAre("overdue"));
}

TEST(Harm, OneDeviceThatIsNotServedExcusesNoSecond) {
  for (const Obstacle obstacle : {Obstacle::no_command, Obstacle::failing_sink}) {
    EXPECT_THAT(harm_since({{overdue(0, Obstacle::failing_sink)}}, {{overdue(0, obstacle)}}).passing,
                IsEmpty());
    EXPECT_THAT(harm_since({{overdue(0, Obstacle::failing_sink)}}, {{overdue(0, obstacle, 2)}}).passing,
                ElementsAre("overdue"));
    EXPECT_EQ(count_harm({overdue(0, Obstacle::failing_sink)}, {overdue(0, obstacle, 2)}), 1U);
    EXPECT_EQ(count_harm({quarantine("guard")}, {overdue(1, obstacle)}), 1U);
  }
}

TEST(Harm, ASinkThatStillFailsExcusesNoOtherThatGetsNoCommands) {
  EXPECT_EQ(count_harm({overdue(0, Obstacle::failing_sink)}, {overdue(0, Obstacle::no_command)}), 1U);
}

TEST(Harm, TroubleThatHasEndedIsNone) {
  const operate::Objections harm = harm_since({{quarantine("guard")}}, {});
  EXPECT_THAT(harm.lasting, IsEmpty());
  EXPECT_THAT(harm.passing, IsEmpty());
}

}  // namespace
}  // namespace tw::health
