#include "health/verdict.hpp"

#include <gmock/gmock.h>

#include "health/status_json.hpp"
#include "health/status_text.hpp"
#include "health/trial.hpp"

namespace tw::health {
namespace {

using namespace std::chrono_literals;
using protocol::ShardStatus;
using testing::ElementsAre;
using testing::HasSubstr;

/// Two shards, each with a copy on all three nodes.
class VerdictTest : public testing::Test {
 protected:
  VerdictTest() {
    for (NodeId node = 0; node < 3; ++node) survey_.nodes.push_back({{"n" + std::to_string(node)}});
    for (NodeId leader = 0; leader < 2; ++leader) {
      client::ShardState& shard = survey_.shards.emplace_back(client::ShardState{.realtime = true});
      for (NodeId node = 0; node < 3; ++node) {
        shard.copies.push_back({node, ShardStatus{.role = node == leader ? "leader" : "follower",
                                                  .leader = leader,
                                                  .current_copies = 3,
                                                  .serving = node == leader,
                                                  .now = 100s}});
      }
    }
  }

  ShardStatus& status(ShardId shard, NodeId node) {
    return survey_.shards[shard].copies[node].status.value();
  }
  [[nodiscard]] Verdict verdict() const {
    return judge(survey_, [](ShardId, std::uint32_t) { return "guard"; });
  }

  /// As the metrics have them.
  std::set<Kind> kinds_at_nodes() {
    const std::vector<ShardSpec> specs{{.id = 0, .realtime = true, .federates = {{"guard"}}}, {.id = 1}};
    std::set<Kind> kinds;
    for (NodeId node = 0; node < 3; ++node) {
      for (const Trouble& trouble :
           judge_own(node, specs, {{0, status(0, node)}, {1, status(1, node)}}).troubles)
        kinds.insert(trouble.kind);
    }
    return kinds;
  }

  /// The change alone makes shard 0 unhealthy, for the survey and for the nodes alike.
  void expect_trouble(NodeId node, const std::function<void(ShardStatus&)>& change, Kind kind,
                      const std::string& text) {
    const ShardStatus before = status(0, node);
    change(status(0, node));
    const Verdict found = verdict();
    EXPECT_THAT(found.troubles, ElementsAre(testing::FieldsAre(kind, HasSubstr(text), testing::Ne(""),
                                                               testing::_, ElementsAre(node), ElementsAre(0),
                                                               testing::_, testing::_, testing::_)));
    EXPECT_THAT(kinds_at_nodes(), ElementsAre(kind));
    EXPECT_EQ(survey_.copies_current(), kind != Kind::damaged_log && kind != Kind::code);
    status(0, node) = before;
  }

  client::Survey survey_;
};

TEST_F(VerdictTest, WhatPassesInAMomentIsHealthy) {
  ShardStatus& leader = status(0, 0);
  leader.stop = Tag{99s};
  leader.log_ahead = 1s;
  leader.unreleased_for = 1s;
  leader.unheard = {1};
  EXPECT_TRUE(verdict().healthy());
  EXPECT_THAT(kinds_at_nodes(), testing::IsEmpty());
}

TEST_F(VerdictTest, AVehicleThatStandsOrMissesManyCommandsIsTrouble) {
  const auto report = [](protocol::CommandCounts counts) {
    return
        [counts](ShardStatus& leader) { leader.fleet.starved = {{.vehicle = "AGV-7", .commands = counts}}; };
  };
  expect_trouble(0, report({.is_stopped = true}), Kind::starved, "AGV-7 reports stopped");
  expect_trouble(0, report({.fresh = 89, .late = 10, .missing = 1}), Kind::starved, "11 of 100 missed");
  report({.fresh = 90, .late = 10})(status(0, 0));
  EXPECT_TRUE(verdict().healthy());
}

TEST_F(VerdictTest, AShardAtItsQuotaSaysWhatItWaitsFor) {
  const auto fill = [](ShardStatus& leader) {
    leader.stored_bytes = leader.quota_bytes = 1024;
    leader.backlogs = {{.subscriber = "books", .entries = 9000}, {.receiver = 1, .entries = 9}};
    leader.waits = {
        {"report", Tag{80s}, "approval"}, {"audit", Tag{81s}, "approval"}, {"guard", Tag{100s}, "lidar"}};
  };
  expect_trouble(0, fill, Kind::no_room, "AT ITS QUOTA");
  fill(status(0, 0));
  EXPECT_THAT(
      verdict().troubles.at(0).text,
      testing::EndsWith("because the durable subscriber books is far behind, and report waits for approval"));
}

TEST_F(VerdictTest, EachOfTheseIsTroubleThoughEveryCopyKeepsUp) {
  expect_trouble(
      2, [](auto& s) { s.damage = "a bad sum"; }, Kind::damaged_log, "on n2 has a DAMAGED LOG: a bad sum");
  expect_trouble(
      2, [](auto& s) { s.incident_failure = "no sync"; }, Kind::damaged_log, "FAILED INCIDENT LOG: no sync");
  expect_trouble(
      0,
      [](auto& s) {
        s.window_cut = {60s, 9s};
      },
      Kind::window_cut, "from 60s to 9s");
  expect_trouble(
      0, [](auto& s) { s.backlogs = {{.subscriber = "books", .allowance = {.bytes = 100}, .bytes = 50}}; },
      Kind::no_room, "books has spent OVER HALF OF ITS ALLOWANCE");
  expect_trouble(
      1, [](auto& s) { s.disk_full = true; }, Kind::no_room, "FULL DISK");
  expect_trouble(
      1, [](auto& s) { s.clock.far_off = true; }, Kind::clock, "CLOCK FAR OFF: n1");
  expect_trouble(
      0, [](auto& s) { s.log_ahead = 50s; }, Kind::log_ahead, "50s past the time on n0");
  expect_trouble(
      0,
      [](auto& s) {
        s.port_ahead = {"gate", 1h};
      },
      Kind::port_ahead, "gate refuses every tag");
  expect_trouble(
      0, [](auto& s) { s.stop = Tag{90s}; }, Kind::stopped,
      "stands at the stop tag 90s, which was due 10s ago");
  expect_trouble(
      0,
      [](auto& s) {
        s.stop = Tag{90s};
        s.lag = 12s;
      },
      Kind::stopped, "has work left before the stop tag 90s");
  expect_trouble(
      0, [](auto& s) { s.unreleased_for = 3s; }, Kind::commits, "has waited for 3s");
  expect_trouble(
      0, [](auto& s) { s.standing.cut_off = {1}; }, Kind::cut_off, "CUT OFF from shard 1");
  expect_trouble(
      0, [](auto& s) { s.quarantined = {{}}; }, Kind::quarantine, "QUARANTINED: guard");
}

TEST_F(VerdictTest, NoDiskMayGoWhileCodeIsNeededThatItWouldLack) {
  expect_trouble(
      1, [](auto& s) { s.code.lacking = 7; }, Kind::code, "n1 LACKS THE CODE");
}

TEST_F(VerdictTest, AFederateThatIsStuckIsGivenTheMendCommand) {
  status(0, 0).code.waiting = {{0, 7}};
  EXPECT_EQ(verdict().troubles.at(0).text, "guard WAITS FOR THE MODULE 0000000000000007, which n0 lacks");
  status(0, 0).quarantined = {{}};
  status(0, 0).standing.overdue = {{"guard", protocol::Obstacle::failing_sink, 1, "guard", 20s}};
  EXPECT_THAT(verdict().troubles, testing::SizeIs(3));
  for (const Trouble& trouble : verdict().troubles)
    EXPECT_THAT(trouble.advice, HasSubstr("`tagwarden mend FILE 'guard'`"));
}

TEST_F(VerdictTest, StatusListsModulesMendsAndDevicesThatAreBehind) {
  status(0, 0).code = {
      .in_force = {{1, 2}, {2, 1}}, .scheduled = {1, 2, 3}, .mended = {0}, .confirmed = {{"Drive", 1}}};
  status(1, 1).code = {.in_force = {{2, 4}}, .confirmed = {{"Drive", 2}}, .devices = {{"Drive", 2}}};
  status(1, 1).settings.version = 1;
  status(1, 2).code.devices = {{"Drive", 1}};
  EXPECT_TRUE(verdict().healthy());
  status(0, 2).code.lacking = 3;
  const FederateName name = [](ShardId, std::uint32_t) { return "guard"; };
  const nlohmann::json report = status_json(survey_, verdict(), name);
  EXPECT_EQ(report.at("modules"), nlohmann::json::parse(R"([
      {"name": "0000000000000001", "federates": 2, "lacking_on": []},
      {"name": "0000000000000002", "federates": 5, "lacking_on": []},
      {"name": "0000000000000003", "federates": 0, "lacking_on": ["n2"]}])"));
  EXPECT_EQ(report.at("mended"), nlohmann::json::array({"guard"}));
  EXPECT_EQ(report.at("devices_behind").size(), 1U);
  EXPECT_THAT(
      status_text(survey_, verdict(), name, 20),
      testing::AllOf(HasSubstr("MENDED"),
                     HasSubstr("Drive on n2 runs 0000000000000001, and 0000000000000002 is confirmed")));
}

TEST_F(VerdictTest, ASinkThatFailedBeforeARestartMayFailToOpenAfterIt) {
  status(0, 0).failing_sinks = {0};
  const Verdict before = judge_before_restart(survey_, [](ShardId, std::uint32_t) { return "drive[0]"; });
  status(0, 0).standing.devices = {{.federate = "drive[0]", .text = "unplugged"}};
  EXPECT_THAT(harm_since(before, verdict()).passing, testing::IsEmpty());
  status(0, 0).standing.devices.push_back({.federate = "drive[1]", .text = "sound before"});
  EXPECT_THAT(harm_since(before, verdict()).passing, ElementsAre(HasSubstr("sound before")));
}

TEST_F(VerdictTest, ALeaderThatLacksCodeIsNotWaitedFor) {
  status(0, 0).serving = false;
  status(0, 0).code.lacking = 7;
  const Verdict found = verdict();
  EXPECT_EQ(found.troubles.at(1).text, "shard 0 has NO LEADER");
  EXPECT_THAT(found.troubles.at(1).advice,
              testing::AllOf(HasSubstr("n0 fetches it"),
                             HasSubstr("copy code/0000000000000007 into its data folder")));
}

TEST_F(VerdictTest, WhatShardsHaveInCommonIsSaidOnce) {
  using protocol::Obstacle;
  status(0, 0).standing = {{{"drive", Obstacle::input, 2, "drive[0]", 9s, "guard[0].brake"}},
                           {{0, "avoid", 40ms, 9, 4}}};
  status(1, 1).standing = {{{"guard", Obstacle::microsteps, 1, "guard[7]", 3s},
                            {"drive", Obstacle::input, 3, "drive[7]", 20s, "guard[7].brake"}},
                           {{0, "avoid", 40ms, 1, 1}}};
  const Verdict found = verdict();
  ASSERT_EQ(found.troubles.size(), 2U);
  EXPECT_EQ(found.troubles[0].text,
            "OVERDUE: guard[7] is 3s behind, running microstep after microstep of one time");
  EXPECT_EQ(found.troubles[1].text,
            "OVERDUE: drive[7] is 20s behind, waiting for guard[7].brake (and 4 more of drive)");
  EXPECT_THAT(found.troubles[1].shards, ElementsAre(0, 1));
  EXPECT_THAT(found.budgets,
              ElementsAre(testing::FieldsAre(0, "avoid", 40ms, 10, 5, 0, "", testing::IsEmpty())));
}

TEST_F(VerdictTest, NoVouchIsAdvisedForACopyThatNeedsBothOthers) {
  client::take_answers(survey_, {{2, "Connection refused"}});
  status(0, 0) = {.role = "candidate"};
  status(0, 1) = {.role = "recovering", .needs_all_copies = true};
  EXPECT_THAT(verdict().troubles.at(1).advice,
              testing::AllOf(HasSubstr("--name n2 --replace"), testing::Not(HasSubstr("recover"))));
}

TEST_F(VerdictTest, AShardUnderTheRestartRuleNamesWhatEndsItsWaitAndOwesItsWorkOnce) {
  client::take_answers(survey_, {{2, "Connection refused"}});
  for (const NodeId node : {0, 1})
    status(0, node) = {.role = "recovering", .standing = {{}, {{0, "avoid", 40ms, 500}}}};
  const Verdict found = verdict();
  EXPECT_EQ(found.troubles.at(0).text, "n2 is UNREACHABLE: Connection refused");
  EXPECT_EQ(found.troubles.at(1).text, "shard 0 has NO LEADER");
  EXPECT_THAT(found.troubles.at(1).advice, HasSubstr("`tagwarden recover --without n2`"));
  EXPECT_EQ(found.budgets.at(0).owed, 500U);
  EXPECT_THAT(found.troubled_shards(), ElementsAre(0, 1));
}

TEST_F(VerdictTest, ATrialBlamesCodeOnlyForLatenessThatBeganAfterItCame) {
  const auto harm = [&](std::uint64_t informed_before, Duration shows_at) {
    status(0, 0).standing.informed = {{"guard", 100, informed_before, "guard", false}};
    const client::Survey before = survey_;
    Trial trial{before, [](ShardId, std::uint32_t) { return "guard"; }};
    status(0, 0).standing.informed = {{"guard", 100, 50, "guard", true}};
    return trial.harm_in(survey_, shows_at) || trial.harm_in(survey_, 20s);
  };
  EXPECT_FALSE(harm(95, 3s));
  EXPECT_FALSE(harm(80, 6s));
  EXPECT_TRUE(harm(95, 6s));
}

TEST_F(VerdictTest, ATrialExcusesAWaitFromBeforeItOrForAClient) {
  const client::Survey before = survey_;
  const auto harm = [&](Duration behind, const std::string& source) {
    Trial trial{before, [](ShardId, std::uint32_t) { return "ledger"; }, {"vehicle"}};
    status(0, 0).standing.overdue = {{"ledger", protocol::Obstacle::input, 1, "ledger", behind, source}};
    return trial.harm_in(survey_, 11s) || trial.harm_in(survey_, 20s);
  };
  EXPECT_FALSE(harm(12s, "meter.out"));
  EXPECT_FALSE(harm(10s, "vehicle.out"));
  EXPECT_TRUE(harm(10s, "meter.out"));
}

TEST_F(VerdictTest, ATrialFailsIfMuchOfTheNewWorkIsLateAtItsEnd) {
  const auto fails = [&](std::uint64_t on_time_before, std::uint64_t on_time, Duration age) {
    status(0, 0).standing.budgets = {{0, "avoid", 40ms, 100, on_time_before}};
    const client::Survey before = survey_;
    Trial trial{before, [](ShardId, std::uint32_t) { return "guard"; }};
    trial.count_lateness_from(before, 0s);
    status(0, 0).standing.budgets[0].on_time = on_time;
    EXPECT_FALSE(trial.harm_in(survey_, age));
    return trial.lateness_in(survey_, age).has_value();
  };
  EXPECT_TRUE(fails(100, 80, 2s));
  EXPECT_TRUE(fails(100, 40, 6s));
  EXPECT_FALSE(fails(100, 98, 2s));
  EXPECT_FALSE(fails(100, 90, 5s));
  EXPECT_FALSE(fails(90, 70, 2s));
}

TEST_F(VerdictTest, ATrialDoesNotBlameCodeForTheTimeoutsOfATakeover) {
  status(0, 0).standing.informed = {{"guard", 100, 100, "guard", false}};
  const client::Survey before = survey_;
  Trial trial{before, [](ShardId, std::uint32_t) { return "guard"; }};
  trial.count_lateness_from(before, 0s);
  status(0, 0).standing.informed[0].informed = 80;
  EXPECT_TRUE(trial.lateness_in(survey_, 2s));
  status(1, 1).leads_since = 99s;
  EXPECT_FALSE(trial.lateness_in(survey_, 2s));
}

TEST_F(VerdictTest, ATrialOutwaitsAStallButNotOneThatKeepsComing) {
  const client::Survey before = survey_;
  Trial trial{before, [](ShardId, std::uint32_t) { return "guard"; }};
  status(0, 0).standing.overdue = {{"guard", protocol::Obstacle::busy, 1, "guard", 2s}};
  EXPECT_FALSE(trial.harm_in(survey_, 1s));
  EXPECT_FALSE(trial.harm_in(survey_, 2s));
  EXPECT_TRUE(trial.is_in_doubt());
  EXPECT_FALSE(trial.harm_in(before, 3s));
  EXPECT_FALSE(trial.is_in_doubt());
  EXPECT_FALSE(trial.harm_in(survey_, 8s));
  EXPECT_TRUE(trial.harm_in(survey_, 9s));
}

}  // namespace
}  // namespace tw::health
