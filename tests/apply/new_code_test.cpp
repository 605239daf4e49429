// New code through `apply`, in the simulator.

#include "apply/simulated.hpp"
#include "model/stop_plan.hpp"

namespace tw::terminal {
namespace {

using testing::ElementsAre;
using testing::Pair;

TEST(AppliedCode, StartsAtOneTagForAllBillingThoughAnAccountIsBehind) {
  Terminal terminal;
  terminal.set_lag("account[1]", 10s);
  const apply::Outcome there = terminal.deploy(later_code<1>(), {.price = 2});
  const apply::Outcome back = terminal.deploy({first_code, terminal_code()}, {.price = 3});
  terminal.set_lag("account[1]", {});
  terminal.run_for(1s);
  EXPECT_THAT(terminal.margins_of("guard[1]"), ElementsAre(100, 1'100, 100));
  EXPECT_THAT(terminal.stop_and_read_prices(),
              ElementsAre(Pair(0s, 1), Pair(first_tick_from(there.from.value()), 1'002),
                          Pair(first_tick_from(back.from.value()), 3)));
}

TEST(AppliedCode, OutlastsAPowerCut) {
  Terminal terminal;
  ASSERT_EQ(terminal.deploy(later_code<1>()).kind, Kind::in_force);
  for (NodeId node = 0; node < Terminal::nodes; ++node) terminal.lose_power(node);
  terminal.start_all();
  terminal.run_for(3s);
  EXPECT_THAT(terminal.margins_of("guard[0]"), ElementsAre(100, 1'100));
  EXPECT_GT(terminal.output_of<Decision>("guard[0]").rbegin()->first, terminal.now() - 1s);
}

TEST(AppliedCode, TakesThreeVersionsOrWithNoTrialOne) {
  Terminal terminal;
  EXPECT_EQ(terminal.deploy(later_code<1>()).version, 3U);
  terminal.trial = {};
  const apply::Outcome outcome = terminal.deploy(later_code<2>());
  EXPECT_EQ(outcome.version, 4U);
  EXPECT_EQ(terminal.deploy(later_code<2>()).version, 4U);
  terminal.run_for(100ms);
  for (const auto& [tag, decision] : terminal.output_of<Decision>("guard[0]"))
    EXPECT_EQ(decision.margin == 2'100, tag >= outcome.from);
}

TEST(AppliedCode, ThatFailsItsTrialNeverReachesBilling) {
  Terminal terminal;
  const apply::Outcome outcome = terminal.deploy(later_code<guards_throw>(), {.price = 2});
  EXPECT_EQ(std::pair(outcome.kind, outcome.reason),
            std::pair(Kind::went_back, std::string{"a bug in the guards"}));
  EXPECT_THAT(terminal.stop_and_read_prices(), ElementsAre(Pair(0s, 1)));
  EXPECT_THAT(terminal.margins_of("guard[0]"), ElementsAre(100));
}

TEST(AppliedCode, ThatFailsLaterGoesBackWithItsSettings) {
  Terminal terminal;
  terminal.harm_in_all = "some harm";
  EXPECT_EQ(terminal.deploy(later_code<accounts_throw>(), {.margin = 5}).kind, Kind::went_back);
  EXPECT_THAT(terminal.stop_and_read_prices(), ElementsAre(Pair(0s, 1)));
  EXPECT_THAT(terminal.margins_of("guard[0]"), testing::Contains(14'005));
  EXPECT_EQ(terminal.last_decision().margin, 100);
}

TEST(AppliedCode, ThatFailsInBillingStaysUntilAMendTakesItBackWithItsPrice) {
  for (const bool python : {false, true}) {
    Terminal terminal{1, 3, {}, python};
    const apply::Outcome outcome = terminal.deploy(later_code<accounts_throw>(), {.price = 7});
    EXPECT_EQ(std::pair(outcome.kind, outcome.reason),
              std::pair(Kind::not_running, std::string{"a bug in billing"}));
    terminal.release_casualties();
    EXPECT_LT(terminal.output_of<Bill>("account[0]").rbegin()->first, outcome.from);
    EXPECT_EQ(terminal.mend({first_code, terminal_code()}, File{}), 3U);
    EXPECT_THAT(terminal.stop_and_read_prices(), ElementsAre(Pair(0s, 1)));
  }
}

TEST(AppliedCode, ThatWasWithdrawnLeavesNoTagsToBillingThatIsBehind) {
  for (const bool python : {false, true}) {
    Terminal terminal{1, 3, {}, python};
    terminal.set_lag("meter", 10s);
    const Time raised = terminal.apply({.price = 2}).from.value();
    const sim::Module module{99,
                             catalog_of<Meter, LaterAccount<accounts_throw>, Ledger, Guard, Siren, Office>()};
    terminal.harm_in_all = "some harm";
    EXPECT_EQ(terminal.deploy(module, {.price = 7}).kind, Kind::went_back);
    terminal.set_lag("meter", {});
    terminal.run_for(11s);
    EXPECT_THAT(terminal.stop_and_read_prices(), ElementsAre(Pair(0s, 1), Pair(first_tick_from(raised), 2)));
  }
}

TEST(AppliedCode, ThatWasWithdrawnDoesNotKeepABacklogFromItsFix) {
  Terminal terminal;
  terminal.set_lag("meter", 30s);
  terminal.deploy({99, catalog_of<Meter, LaterAccount<accounts_throw>, Ledger, Guard, Siren, Office>()});
  terminal.harm_in_all = "some harm";
  ASSERT_EQ(terminal.deploy(later_code<1>(), {.price = 7}).kind, Kind::went_back);
  terminal.harm_in_all = {};
  ASSERT_EQ(terminal.deploy(later_code<2>()).kind, Kind::in_force);
  terminal.set_lag("meter", {});
  terminal.run_for(31s);
  terminal.mend(later_code<2>());
  EXPECT_THAT(terminal.stop_and_read_prices(), ElementsAre(Pair(0s, 1), Pair(testing::_, 2'001)));
}

TEST(AppliedCode, ThatComesDuringAQuarantineIsNoFix) {
  Terminal terminal;
  terminal.set_lag("meter", 30s);
  terminal.deploy({99, catalog_of<Meter, LaterAccount<accounts_throw>, Ledger, Guard, Siren, Office>()});
  const Time raised = terminal.deploy(later_code<1>(), {.price = 7}).from.value();
  terminal.set_lag("meter", {});
  terminal.run_for(31s);
  terminal.overlook_quarantines = true;
  terminal.harm_in_all = "some harm";
  ASSERT_EQ(terminal.deploy(later_code<2>(), {.price = 7}).kind, Kind::went_back);
  terminal.release_casualties();
  terminal.run_for(2s);
  terminal.harm_in_all = {};
  const Time last = terminal.deploy(later_code<2>(), {.price = 7}).from.value();
  terminal.release_casualties();
  EXPECT_EQ(terminal.mend(later_code<2>()), 3U);
  terminal.run_for(2s);
  EXPECT_THAT(terminal.stop_and_read_prices(),
              ElementsAre(Pair(0s, 1), Pair(testing::_, 2'001), Pair(first_tick_from(raised), 1'007),
                          Pair(first_tick_from(last), 2'007)));
}

template <int Version>
sim::Module later_accounts() {
  return {100 + Version, catalog_of<Meter, LaterAccount<Version>, Ledger, Guard, Siren, Office>()};
}

TEST(AppliedCode, IsNoFixForCodeThatDoesNotThrowAgain) {
  for (const auto& [python, price] : {std::pair{false, 1}, {false, 7}, {true, 1}, {true, 7}}) {
    Terminal terminal{1, 3, {}, python};
    terminal.set_lag("meter", 20s);
    const Time first = terminal.deploy(later_accounts<accounts_may_throw>()).from.value();
    const Time second =
        terminal.deploy(later_accounts<accounts_may_throw_too>(), {.price = price}).from.value();
    const Time third =
        terminal.deploy(later_accounts<accounts_may_throw + 2>(), {.price = price}).from.value();
    has_passing_trouble = true;
    terminal.set_lag("meter", {});
    terminal.run_for(21s);
    terminal.release_casualties();  // Too early.
    terminal.run_for(1s);
    has_passing_trouble = false;
    terminal.release_casualties();
    EXPECT_THAT(terminal.stop_and_read_prices(),
                ElementsAre(Pair(0s, 1), Pair(first_tick_from(first), 19'001),
                            Pair(first_tick_from(second), 20'000 + price),
                            Pair(first_tick_from(third), 21'000 + price)));
  }
}

TEST(Mend, ReplacesTheStuckModuleInEachSpanWhichKeepsItsParams) {
  for (const bool python : {false, true}) {
    Terminal terminal{1, 3, {}, python};
    terminal.set_lag("meter", 20s);
    const Time first = terminal.deploy(later_accounts<accounts_throw>()).from.value();
    const Time raised = terminal.deploy(later_accounts<accounts_throw>(), {.price = 7}).from.value();
    terminal.deploy(later_accounts<2>(), {.price = 7});
    terminal.set_lag("meter", {});
    terminal.run_for(21s);
    terminal.mend(later_accounts<2>());
    EXPECT_THAT(terminal.stop_and_read_prices(), ElementsAre(Pair(0s, 1), Pair(first_tick_from(first), 2'001),
                                                             Pair(first_tick_from(raised), 2'007)));
  }
}

TEST(Mend, OutlastsOtherEditsAndAFailedTrialUntilAReleaseAltersIt) {
  Terminal terminal;
  terminal.trial = {};
  const Time first = terminal.deploy(later_code<guards_throw>()).from.value();
  terminal.run_for(100ms);
  ASSERT_EQ(terminal.mend(later_code<1>()), 2U);
  const ShardId shard = terminal.find("guard[0]").shard;
  EXPECT_THAT(terminal.status_of(shard).code.mended, testing::Contains(terminal.find("guard[0]").federate));

  EXPECT_EQ(terminal.apply({.maxwait = "30ms"}).kind, Kind::in_force);
  terminal.trial = 300ms;
  terminal.harm_in_all = "some harm";
  EXPECT_EQ(terminal.deploy(later_code<2>()).kind, Kind::went_back);
  terminal.run_for(2s);
  EXPECT_THAT(terminal.margins_of("guard[0]"), ElementsAre(100, 1'100, 2'100, 1'100));

  // The edition names that module already, so only the shards can tell that the file differs.
  EXPECT_EQ(terminal.deploy(later_code<guards_throw>()).reason, "a bug in the guards");
  terminal.harm_in_all = {};
  const Time last = terminal.deploy(later_code<3>()).from.value();
  EXPECT_THAT(terminal.status_of(shard).code.mended, testing::IsEmpty());
  EXPECT_THAT(terminal.stop_and_read_prices(), ElementsAre(Pair(0s, 1), Pair(first_tick_from(first), 13'001),
                                                           Pair(first_tick_from(last), 3'001)));
}

TEST(AppliedCode, ThatFollowsAFixKeepsToItsOwnTags) {
  Terminal terminal;
  terminal.set_lag("meter", 20s);
  const Time first = terminal.deploy(later_accounts<accounts_throw>()).from.value();
  terminal.deploy(later_accounts<1>());
  const Time last = terminal.deploy(later_accounts<2>()).from.value();
  terminal.set_lag("meter", {});
  terminal.run_for(21s);
  terminal.mend(later_accounts<1>());
  EXPECT_THAT(terminal.stop_and_read_prices(), ElementsAre(Pair(0s, 1), Pair(first_tick_from(first), 1'001),
                                                           Pair(first_tick_from(last), 2'001)));
}

TEST(AppliedCode, ThatGoesBackLeavesABacklogItsTariffs) {
  Terminal terminal;
  terminal.set_lag("account[1]", 10s);
  const Time raised = terminal.apply({.price = 2}).from.value();
  terminal.harm_in_all = "some harm";
  EXPECT_EQ(terminal.deploy(later_code<1>(), {.price = 7}).kind, Kind::went_back);
  terminal.set_lag("account[1]", {});
  EXPECT_THAT(terminal.stop_and_read_prices(), ElementsAre(Pair(0s, 1), Pair(first_tick_from(raised), 2)));
}

TEST(AppliedCode, ThatCannotTakeAFederateOverKeepsItsParamsFromTheEarlierCode) {
  Terminal terminal;
  const apply::Outcome outcome = terminal.deploy(later_code<accounts_cannot_start>(), {.price = 7});
  EXPECT_EQ(outcome.kind, Kind::not_running);
  EXPECT_THAT(outcome.reason, testing::HasSubstr("a bug at the start"));
  terminal.mend({first_code, terminal_code()}, File{});
  EXPECT_THAT(terminal.stop_and_read_prices(), ElementsAre(Pair(0s, 1)));
}

TEST(AppliedCode, ThatCannotTakeAFederateOverLeavesItsBacklogTheEarlierCode) {
  for (const bool python : {false, true}) {
    Terminal terminal{1, 3, {}, python};
    terminal.set_lag("meter", 10s);
    const Time raised = terminal.deploy(later_code<1>(), {.price = 7}).from.value();
    terminal.harm_in_all = "some harm";
    EXPECT_EQ(terminal.deploy(later_code<accounts_cannot_start>(), {.price = 7}).kind, Kind::went_back);
    terminal.set_lag("meter", {});
    terminal.run_for(11s);
    EXPECT_THAT(terminal.stop_and_read_prices(),
                ElementsAre(Pair(0s, 1), Pair(first_tick_from(raised), 1'007)));
  }
}

TEST(AppliedCode, NeedNotStartWithTheParamsOfOtherCode) {
  for (const bool python : {false, true}) {
    Terminal terminal{1, 3, {}, python};
    ASSERT_EQ(terminal.deploy(later_code<knows_only_7>(), {.price = 7}).kind, Kind::in_force);
    ASSERT_EQ(terminal.deploy(later_code<knows_only_8>(), {.price = 8}).kind, Kind::in_force);
    ASSERT_EQ(terminal.deploy(later_code<knows_only_7>(), {.price = 7}).kind, Kind::in_force);
    for (NodeId node = 0; node < Terminal::nodes; ++node) terminal.lose_power(node);
    terminal.start_all();
    terminal.run_for(3s);
    EXPECT_THAT(terminal.stop_and_read_prices(),
                ElementsAre(Pair(0s, 1), Pair(testing::_, 17'007), Pair(testing::_, 18'008),
                            Pair(testing::_, 17'007)));
  }
}

TEST(AppliedCode, IsTriedWithItsOwnParams) {
  Terminal terminal;
  ASSERT_EQ(terminal.deploy(later_code<1>(), {.margin = 5}).kind, Kind::in_force);
  EXPECT_EQ(terminal.deploy(later_code<guards_throw>(), {.margin = 6}).kind, Kind::went_back);
  terminal.die_before<protocol::HoldForSettings>();
  EXPECT_THROW(terminal.deploy(later_code<2>(), {.margin = 7}), ApplyDied);
  terminal.run_for(25s);
  EXPECT_THAT(terminal.margins_of("guard[0]"), ElementsAre(100, 1'005, 2'007, 1'005));
}

TEST(AppliedCode, ComesWithItsParamsToEachOfManyGuards) {
  const auto with_margin = [](int margin) {
    return File{
        .more = fmt::format("federate.many = {{ type = 'Guard', count = 1100, pin = 0, maxwait = '20ms', "
                            "params.margin = {} }}",
                            margin),
        .more_connections = "{ from = 'lidar', to = 'many' }, "};
  };
  Terminal terminal{1, 1, with_margin(100)};
  ASSERT_EQ(terminal.deploy(later_code<1>(), with_margin(5)).kind, Kind::in_force);
  EXPECT_THAT(terminal.margins_of("many[0]"), ElementsAre(100, 1'005));
  EXPECT_THAT(terminal.margins_of("many[1099]"), ElementsAre(100, 1'005));
}

/// It has no `complete` reader, and waits for its meter.
File with_toll(int price) {
  return {.more = fmt::format("federate.gate.type = 'Meter'\n"
                              "federate.toll = {{ type = 'Account', params.price = {} }}",
                              price),
          .more_connections = "{ from = 'gate', to = 'toll' }, "};
}

std::vector<std::int64_t> toll_prices(Terminal& terminal) {
  std::vector<std::int64_t> prices;
  for (const auto& [tag, bill] : terminal.output_of<Bill>("toll")) {
    if (prices.empty() || prices.back() != bill.price) prices.push_back(bill.price);
  }
  return prices;
}

TEST(AppliedCode, AndLaterParamsKeepToTheirTagsOutsideBillingToo) {
  for (const bool python : {false, true}) {
    Terminal terminal{1, 3, with_toll(1), python};
    terminal.set_lag("gate", 10s);
    terminal.run_for(1s);
    ASSERT_EQ(terminal.deploy(later_code<1>(), with_toll(1)).kind, Kind::in_force);
    ASSERT_EQ(terminal.apply(with_toll(7)).kind, Kind::in_force);
    terminal.set_lag("gate", {});
    terminal.run_for(11s);
    EXPECT_THAT(toll_prices(terminal), ElementsAre(1, 1'001, 1'007));
  }
}

TEST(AppliedCode, WhoseApplyHasDiedKeepsOnlyItsSpanAndLosesThatToTheNextApply) {
  for (const auto& [python, is_ended] :
       {std::pair{false, false}, {false, true}, {true, false}, {true, true}}) {
    Terminal terminal{1, 3, with_toll(1), python};
    terminal.set_lag("gate", 40s);
    terminal.die_before<protocol::HoldForSettings>();
    EXPECT_THROW(terminal.deploy(later_code<1>(), with_toll(1)), ApplyDied);
    const Time end = terminal.edition().value().shared.trial_until;
    terminal.run_for(25s);
    if (is_ended) terminal.apply(with_toll(1));
    terminal.set_lag("gate", {});
    terminal.run_for(16s);
    EXPECT_EQ(toll_prices(terminal),
              (is_ended ? std::vector<std::int64_t>{1} : std::vector<std::int64_t>{1, 1'001, 1}));
    EXPECT_EQ(terminal.output_of<Bill>("toll").at(first_tick_from(end)).price, 1);
  }
}

TEST(AppliedCode, EndsNoTrialBeforeTheOneThatItFollowsThoughAClockWentBack) {
  Terminal terminal;
  const apply::Edit edit = terminal.edit_bringing(later_code<1>());
  const history::Edition first = edit.trial(edit.in_force(), {edit.triable().front()}, 5s).edition(1, 60s);
  const history::Edition second = edit.trial(first, edit.triable(), 5s).edition(1, 10s);
  EXPECT_EQ(second.shared.trial_until, first.shared.trial_until);
}

TEST(AppliedCode, GivesATrialBackOnlyOnceThoughItsShardRestartsInMidVersion) {
  Terminal terminal{1, 1, {}, false, 1};
  ASSERT_EQ(terminal.find("guard[0]").shard, terminal.find("guard[1]").shard);
  const change::Atlas atlas{terminal.plan()};
  terminal.set_lag("guard[0]", 30s);
  const apply::Edit tried = terminal.edit_for({.margin = 5});
  ASSERT_TRUE(terminal.apply(tried.trial(tried.in_force(), {atlas.find("guard[0]")}, 20s)).is_decided());
  apply::Draft draft = terminal.edit_for({.margin = 7}).confirmation();
  draft.confirm(atlas.find("guard[1]"), {.module = later_code<1>().id}, false);  // No node has it yet.
  const Time from = terminal.apply(draft).from.value();
  terminal.run_for(1s);
  terminal.kill(0);
  terminal.start(0);
  terminal.set_lag("guard[0]", 30s);
  terminal.run_for(40s);
  const auto decisions = terminal.output_of<Decision>("guard[0]");
  ASSERT_GT(decisions.rbegin()->first, from);
  for (const auto& [tag, decision] : decisions)
    ASSERT_EQ(decision.margin, tag < from ? 100 : 7) << to_text(tag);
}

TEST(AppliedCode, EndsItsTrialInAShardThatHearsNoMore) {
  Terminal terminal;
  terminal.harm_in_all = "some harm";
  terminal.while_all_are_watched = [&] { terminal.lost_kind = shard::Envelope::Kind::settings_answer; };
  const apply::Outcome outcome = terminal.deploy(later_code<1>());
  const Time returned = terminal.now();
  EXPECT_EQ(outcome.kind, Kind::went_back);
  EXPECT_THAT(outcome.behind, testing::Contains(terminal.find("guard[0]").shard));
  terminal.run_for(100ms);
  EXPECT_THAT(terminal.margins_of("guard[0]"), ElementsAre(100, 1'100, 100));
  EXPECT_EQ(terminal.output_of<Decision>("guard[0]").at(first_tick_from(returned)).margin, 100);
}

TEST(AppliedCode, ReachesAShardThatSkipsFromItsConfirmationToALaterTrial) {
  Terminal terminal{1, 1, {.pins_guards = true}};
  const NodeId decider = terminal.plan().shards[terminal.decider()].copies[0].node;
  const auto node_of = [&](const std::string& name) {
    return terminal.plan().shards[terminal.find(name).shard].copies[0].node;
  };
  const std::string guard = node_of("guard[0]") == decider ? "guard[1]" : "guard[0]";
  terminal.kill(node_of(guard));
  EXPECT_EQ(terminal.apply({.margin = 5, .pins_guards = true}).kind, Kind::decided);
  const apply::Edit later = terminal.edit_for({.margin = 6, .pins_guards = true});
  const FederateId id = change::Atlas{terminal.plan()}.find(guard);
  EXPECT_EQ(terminal.apply(later.trial(later.in_force(), {id}, 1s)).kind, Kind::decided);
  terminal.start(node_of(guard));
  terminal.run_for(5s);
  EXPECT_THAT(terminal.margins_of(guard), testing::Contains(6));
  EXPECT_EQ(terminal.margins_of(guard).back(), 5);
}

TEST(AppliedCode, ThatWasTriedWithParamsGivesABacklogItsEarlierCodeBack) {
  for (const bool python : {false, true}) {
    Terminal terminal{1, 3, with_toll(1), python};
    terminal.set_lag("gate", 20s);
    terminal.run_for(1s);
    ASSERT_EQ(terminal.deploy(later_code<1>(), with_toll(1)).kind, Kind::in_force);
    ASSERT_EQ(terminal.deploy(later_code<guards_throw>(), with_toll(7)).kind, Kind::went_back);
    const Time billed = terminal.output_of<Bill>("toll").rbegin()->first;
    terminal.set_lag("gate", {});
    terminal.run_for(21s);
    const auto bills = terminal.output_of<Bill>("toll");
    ASSERT_GT(bills.rbegin()->first, billed);
    EXPECT_EQ(bills.upper_bound(billed)->second.price, 1);
    EXPECT_THAT(toll_prices(terminal), ElementsAre(1, 1'001));
  }
}

TEST(AppliedCode, IsNotTriedWhileBillingIsOutOfReachAndSaysSoIfItWas) {
  for (const bool is_lost_later : {false, true}) {
    Terminal terminal{1, 1, {}};
    const auto node_of = [&](ShardId shard) { return terminal.plan().shards[shard].copies[0].node; };
    const std::set needed{node_of(decider_among(terminal.plan().shards)),
                          node_of(terminal.find("guard[0]").shard)};
    NodeId lost = none;
    for (const char* name : {"account[0]", "account[1]", "account[2]"}) {
      if (const NodeId node = node_of(terminal.find(name).shard); !needed.contains(node)) lost = node;
    }
    ASSERT_NE(lost, none);
    if (!is_lost_later) terminal.lose_power(lost);
    terminal.before_asking = [&, is_up = is_lost_later](const protocol::Request& request) mutable {
      if (std::holds_alternative<protocol::DecideSettings>(request) && std::exchange(is_up, false))
        terminal.lose_power(lost);
    };
    EXPECT_EQ(terminal.deploy(later_code<1>()).kind, is_lost_later ? Kind::went_back : Kind::unavailable);
    terminal.run_for(1s);
    EXPECT_EQ(terminal.margins_of("guard[0]"),
              (is_lost_later ? std::vector{100, 1'100, 100} : std::vector{100}));
  }
}

TEST(AppliedCode, EndsItsTrialByItselfIfApplyDies) {
  Terminal terminal;
  terminal.die_before<protocol::HoldForSettings>();
  EXPECT_THROW(terminal.deploy(later_code<1>()), ApplyDied);
  terminal.run_for(25s);
  EXPECT_THAT(terminal.margins_of("guard[0]"), ElementsAre(100, 1'100, 100));
  EXPECT_THAT(terminal.stop_and_read_prices(), ElementsAre(Pair(0s, 1)));
}

TEST(Mend, PassesOverAMemberThatHasYetToFailAndLeavesOtherTagsTheirCode) {
  Terminal terminal;
  terminal.set_lag("account[1]", 30s);
  EXPECT_EQ(terminal.deploy(later_code<accounts_throw>()).kind, Kind::not_running);
  const apply::Outcome later = terminal.deploy(later_code<1>());
  EXPECT_EQ(terminal.mend({first_code, terminal_code()}), 2U);
  terminal.set_lag("account[1]", {});
  terminal.run_for(1s);
  EXPECT_EQ(terminal.mend({first_code, terminal_code()}), 1U);
  EXPECT_THAT(terminal.stop_and_read_prices(),
              ElementsAre(Pair(0s, 1), Pair(first_tick_from(later.from.value()), 1'001)));
}

bool can_be_cut(Terminal& terminal, std::uint64_t backup) {
  using Stage = protocol::CutShard::Stage;
  terminal.ask(0, protocol::CutShard{backup, Stage::prepare});
  terminal.ask(0, protocol::CutShard{backup, Stage::cut});
  return std::holds_alternative<protocol::ShardCut>(
      terminal.ask(0, protocol::CutShard{backup, Stage::confirm}).value());
}

TEST(AppliedCode, IsInNoBackupUntilItsTrialIsOver) {
  for (const bool dies : {false, true}) {
    Terminal terminal;
    terminal.trial = 4s;
    terminal.while_all_are_watched = [&] {
      EXPECT_FALSE(can_be_cut(terminal, 1));
      terminal.run_for(3s);
      EXPECT_FALSE(can_be_cut(terminal, 2));
      if (dies) throw ApplyDied{};
    };
    if (dies) {
      EXPECT_THROW(terminal.deploy(later_code<1>()), ApplyDied);
      terminal.run_for(3s);
    } else {
      EXPECT_EQ(terminal.deploy(later_code<1>()).kind, Kind::in_force);
    }
    EXPECT_TRUE(can_be_cut(terminal, 3));
  }
}

TEST(AppliedCode, IsRunByAnotherCopyWhileANodeLacksIt) {
  Terminal terminal;
  const ShardId shard = terminal.find("account[0]").shard;
  const NodeId home = terminal.leader_of(shard).value();
  const sim::Module module = later_code<1>();
  terminal.host(home).modules.fetches = false;
  const apply::Outcome outcome = terminal.deploy(module, {}, home);
  terminal.run_for(3s);
  EXPECT_NE(terminal.leader_of(shard).value(), home);
  terminal.host(home).modules.fetches = true;
  terminal.run_for(10s);
  EXPECT_EQ(terminal.leader_of(shard), home);
  EXPECT_THAT(terminal.stop_and_read_prices(),
              ElementsAre(Pair(0s, 1), Pair(first_tick_from(outcome.from.value()), 1'001)));
}

}  // namespace
}  // namespace tw::terminal
