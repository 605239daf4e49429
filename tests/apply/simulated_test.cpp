#include "apply/faults.hpp"

#include <boost/algorithm/string/replace.hpp>

namespace tw::terminal {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::Pair;

void restart_all(Terminal& terminal) {
  for (NodeId node = 0; node < Terminal::nodes; ++node) terminal.lose_power(node);
  terminal.start_all();
  terminal.run_for(2s);
}

TEST(Apply, GivesGuardsNewParamsAndAMaxwaitWithTheirStatesAndNoMissedTick) {
  Terminal terminal;
  const apply::Outcome outcome = terminal.apply({.margin = 250, .maxwait = "30ms"});
  EXPECT_EQ(outcome.kind, Kind::in_force);
  EXPECT_EQ(outcome.version, 1U);
  const Time from = outcome.from.value();
  EXPECT_LT(terminal.now(), 700ms + apply::lead_time);
  terminal.run_for(500ms);
  for (const auto& [federate, overruns] : terminal.happenings.overruns) EXPECT_EQ(overruns, 0U);
  restart_all(terminal);
  terminal.stop_and_read_prices();
  for (std::int64_t number = 0; const auto& [tag, decision] : terminal.output_of<Decision>("guard[0]")) {
    ASSERT_EQ(decision.number, ++number);
    ASSERT_EQ(decision.margin, tag < from ? 100 : 250);
    if (tag >= 500ms && tag < 700ms) continue;
    ASSERT_EQ(decision.maxwait, tag < 500ms ? 20ms : 30ms);
  }
}

TEST(Apply, ReachesAShardBehindTwoRelaysEvenIfTheyHaveDied) {
  const auto with_price = [](int price) {
    return File{
        .price = price,
        .more = fmt::format("federate.far = {{ type = 'Account', pin = 150, params.price = {} }}", price),
        .more_connections = "{ from = 'meter', to = 'far' }, { from = 'far', to = 'ledger' }, "};
  };
  Terminal terminal{1, 3, with_price(1), false, 160};
  EXPECT_EQ(terminal.apply(with_price(2)).kind, Kind::in_force);
  const std::pair<WorkerAddress, WorkerAddress> between_relays{{0, 1}, {16, 1}};
  EXPECT_TRUE(terminal.happenings.connections.contains(between_relays));
  terminal.lose_power(16);
  terminal.lose_power(0);
  terminal.run_for(2s);
  const apply::Outcome outcome = terminal.apply(with_price(3));
  EXPECT_EQ(outcome.kind, Kind::in_force);
  const std::map<Time, std::int64_t> prices = terminal.stop_and_read_prices();
  EXPECT_EQ(prices.size(), 3U);
  EXPECT_THAT(*prices.rbegin(), Pair(first_tick_from(outcome.from.value()), 3));
}

TEST(Apply, MovesTheTimeoutsOfASilentSender) {
  Terminal terminal;
  terminal.set_lag("lidar", 40ms);
  const auto timeouts = [&] {
    terminal.run_for(500ms);
    return terminal.records<history::Timeout>(terminal.find("guard[0]").shard).size();
  };
  EXPECT_GT(timeouts(), 10U);
  terminal.apply({.maxwait = "60ms"});
  const std::size_t before = timeouts();
  EXPECT_EQ(timeouts(), before);
  terminal.apply({.margin = 7, .maxwait = "1ms"});
  EXPECT_GT(timeouts(), before + 10);
  EXPECT_EQ(terminal.records<history::Stamp>(terminal.find("guard[0]").shard).back().payload,
            to_bytes(std::int32_t{7}));
  terminal.set_lag("lidar", {});
  terminal.stop_and_read_prices();
}

TEST(Apply, ChangesATariffAtOneTagWhileAnAccountIsFarBehind) {
  Terminal terminal;
  terminal.set_lag("account[1]", 5s);
  const Time first = terminal.apply({.price = 2}).from.value();
  const Time second = terminal.apply({.price = 3}).from.value();
  EXPECT_LT(terminal.output_of<Bill>("account[1]").size(), 30U);
  restart_all(terminal);
  terminal.set_lag("account[1]", {});
  EXPECT_THAT(terminal.stop_and_read_prices(),
              ElementsAre(Pair(0s, 1), Pair(first_tick_from(first), 2), Pair(first_tick_from(second), 3)));
}

TEST(Apply, PutsATariffAfterOneThatIsStillAhead) {
  Terminal terminal;
  bool is_decided = false;
  const Time cut_until = terminal.now() + 1500ms;
  terminal.before_asking = [&](const protocol::Request& request) {
    if (is_decided) throw ApplyDied{};
    const bool holds = std::holds_alternative<protocol::HoldForSettings>(request);
    terminal.loses_reply = [&, holds] { return holds && terminal.now() < cut_until; };
    is_decided = std::holds_alternative<protocol::DecideSettings>(request);
  };
  EXPECT_THROW(terminal.apply({.price = 2}), ApplyDied);
  terminal.before_asking = {};
  const Time first = terminal.edition()->last_common_tag;
  ASSERT_GT(first, terminal.now() + 2s);
  const Time second = terminal.apply({.price = 3}).from.value();
  EXPECT_GT(terminal.now(), second);
  EXPECT_THAT(terminal.stop_and_read_prices(),
              ElementsAre(Pair(0s, 1), Pair(first_tick_from(first), 2), Pair(first_tick_from(second), 3)));
}

TEST(Apply, HoldsAnAccountThatIsCutFromTheDecisionUntilItHears) {
  Terminal terminal;
  terminal.before_asking = [&](const protocol::Request& request) {
    if (std::holds_alternative<protocol::DecideSettings>(request))
      terminal.lost_kind = shard::Envelope::Kind::settings_answer;
  };
  const apply::Outcome outcome = terminal.apply({.price = 2, .margin = 5});
  ASSERT_EQ(outcome.kind, Kind::decided);
  terminal.run_for(1s);
  EXPECT_LT(terminal.output_of<Bill>("account[0]").rbegin()->first, outcome.from);
  EXPECT_EQ(terminal.status_of(terminal.find("account[0]").shard).settings.held_from, outcome.from);
  terminal.lost_kind.reset();
  terminal.run_for(2s);
  EXPECT_EQ(terminal.last_decision().margin, 5);
  EXPECT_THAT(terminal.stop_and_read_prices(),
              ElementsAre(Pair(0s, 1), Pair(first_tick_from(*outcome.from), 2)));
}

TEST(Apply, ThatDiesBeforeTheDecisionChangesNothingAndHoldsNobodyUp) {
  Terminal terminal;
  terminal.die_before<protocol::DecideSettings>();
  EXPECT_THROW(terminal.apply({.price = 2, .margin = 5}), ApplyDied);
  terminal.before_asking = {};
  for (const Time end = terminal.now() + 1500ms; terminal.now() < end; terminal.run_for(100ms))
    ASSERT_GT(terminal.output_of<Bill>("account[0]").rbegin()->first, terminal.now() - 100ms);
  EXPECT_EQ(terminal.edition()->version, 0U);
  EXPECT_EQ(terminal.last_decision().margin, 100);
  EXPECT_THAT(terminal.stop_and_read_prices(), ElementsAre(Pair(0s, 1)));
}

TEST(Apply, ThatDiesAfterTheDecisionFinishesByItself) {
  Terminal terminal;
  const apply::Edit edit = terminal.edit_for({.margin = 5});
  terminal.die_before<protocol::GetSettings>();
  EXPECT_THROW(terminal.apply(edit), ApplyDied);
  terminal.run_for(1500ms);
  EXPECT_EQ(terminal.last_decision().margin, 5);
  for (const ShardSpec& shard : terminal.plan().shards)
    EXPECT_EQ(terminal.status_of(shard.id).settings.version, 1U);
}

TEST(Apply, OfTwoAtOnceRefusesOne) {
  Terminal terminal;
  const apply::Edit first = terminal.edit_for({.margin = 1});
  const apply::Edit second = terminal.edit_for({.margin = 2});
  apply::Outcome meanwhile;
  bool has_begun = false;
  terminal.before_asking = [&](const protocol::Request& request) {
    if (std::holds_alternative<protocol::DecideSettings>(request) && !std::exchange(has_begun, true))
      meanwhile = terminal.apply(second);
  };
  EXPECT_EQ(terminal.apply(first).kind, Kind::in_force);
  EXPECT_EQ(meanwhile.kind, Kind::refused);
  EXPECT_THAT(meanwhile.reason, HasSubstr("under way"));
  EXPECT_THAT(terminal.apply(second).reason, HasSubstr("has made version 1"));
  terminal.run_for(100ms);
  EXPECT_EQ(terminal.last_decision().margin, 1);
}

TEST(Apply, ReachesAShardThatMissedSeveralVersionsButSetsNoTariffWithoutIt) {
  Terminal terminal{1, 1, {.pins_guards = true}};
  const NodeId decider = terminal.plan().shards[terminal.decider()].copies[0].node;
  const auto node_of = [&](const std::string& name) {
    return terminal.plan().shards[terminal.find(name).shard].copies[0].node;
  };
  const std::string guard = node_of("guard[0]") == decider ? "guard[1]" : "guard[0]";
  ASSERT_NE(node_of(guard), decider);
  for (NodeId node = 0; node < Terminal::nodes; ++node) {
    if (node != decider) terminal.kill(node);
  }
  EXPECT_EQ(terminal.apply({.maxwait = "33ms", .pins_guards = true}).kind, Kind::decided);
  EXPECT_EQ(terminal.apply({.margin = 9, .maxwait = "33ms", .pins_guards = true}).kind, Kind::decided);
  EXPECT_EQ(terminal.apply({.price = 2, .pins_guards = true}).kind, Kind::unavailable);
  for (NodeId node = 0; node < Terminal::nodes; ++node) {
    if (node != decider) terminal.start(node);
  }
  terminal.run_for(2s);
  const Decision last = terminal.output_of<Decision>(guard).rbegin()->second;
  EXPECT_EQ(std::pair(last.margin, last.maxwait), std::pair(9, Duration{33ms}));
  EXPECT_THAT(terminal.stop_and_read_prices(), ElementsAre(Pair(0s, 1)));
}

TEST(Apply, CanTakeBackParamsThatQuarantinedTheirFederates) {
  Terminal terminal;
  const Time from = terminal.apply({.price = Account::fatal_price}).from.value();
  terminal.run_for(500ms);
  EXPECT_EQ(terminal.apply({.price = 4}).kind, Kind::in_force);
  for (const char* name : {"account[0]", "account[1]", "account[2]"}) {
    const Placement place = terminal.find(name);
    EXPECT_THAT(terminal.status_of(place.shard).quarantined, testing::Not(IsEmpty()));
  }
  EXPECT_EQ(terminal.mend({first_code, terminal_code()}, File{.price = 4}), 3U);
  EXPECT_THAT(terminal.stop_and_read_prices(), ElementsAre(Pair(0s, 1), Pair(first_tick_from(from), 4)));
}

TEST(Apply, GivesEveryCopyANewQuotaAndWindowForGood) {
  Terminal terminal;
  terminal.run_for(5s);
  const ShardSpec& shard = terminal.plan().shards[terminal.find("guard[0]").shard];
  for (const WorkerAddress copy : shard.copies)
    EXPECT_EQ(terminal.host(copy.node).log(shard.id)->first(), 1U);
  EXPECT_EQ(terminal.apply({.more = "retention = { quota = '1GiB', replay_window = '1s' }"}).kind,
            Kind::in_force);
  EXPECT_EQ(terminal.status_of(shard.id).quota_bytes, 1U << 30U);
  terminal.run_for(2s);
  restart_all(terminal);
  for (const WorkerAddress copy : shard.copies) {
    EXPECT_GT(terminal.host(copy.node).log(shard.id)->first(), 1U);
    const protocol::Reply reply = terminal.ask(shard.id, copy.node, protocol::GetStatus{}, 1s).value();
    EXPECT_EQ(std::get<protocol::ShardStatus>(reply).quota_bytes, 1U << 30U);
  }
}

TEST(Apply, DerivesMaxwaitsFromANewBudget) {
  Terminal terminal;
  terminal.apply({.maxwait = "auto"});
  terminal.run_for(100ms);
  const Duration derived = terminal.last_decision().maxwait;
  terminal.apply({.maxwait = "auto", .budget = "90ms"});
  terminal.run_for(100ms);
  EXPECT_EQ(terminal.last_decision().maxwait, derived + 10ms);
  terminal.stop_and_read_prices();
}

TEST(Apply, HurriesTheSendersOfAFederateThatWaitsLess) {
  Terminal terminal;
  const Placement lidar = terminal.find("lidar");
  terminal.apply({.maxwait = "10ms"});
  restart_all(terminal);
  const Duration planned = terminal.plan().shards[lidar.shard].federates[lidar.federate].latest_start;
  history::Snapshot last;
  for (const history::Snapshot& snapshot : terminal.records<history::Snapshot>(lidar.shard)) {
    if (snapshot.federate == lidar.federate) last = snapshot;
  }
  EXPECT_LT(last.settings.value().latest_start, planned);
}

TEST(Apply, TellsLiveEditsFromOthers) {
  const Terminal terminal;
  const auto fixed = [&](const std::string& old, const std::string& now) {
    return terminal.fit(boost::replace_first_copy(File{}.text(), old, now)).fixed_misfits;
  };
  EXPECT_THAT(fixed("\"20ms\"", "\"auto\""), IsEmpty());
  EXPECT_THAT(fixed("\"20ms\"", "\"forever\""), testing::Contains("guard[0] has a change in its maxwait"));
  EXPECT_THAT(fixed("volume = 1", "volume = 2"), IsEmpty());
  EXPECT_THAT(fixed("margin = 100", "margin = 1, timers.check.period = \"1s\""),
              testing::Contains("guard[0] has a change in its timers"));
  EXPECT_THAT(fixed("federate.meter", "retention.incident_quota = '64MiB'\nfederate.meter"),
              ElementsAre("the federation has a change in its retention"));
  EXPECT_THAT(fixed("federates = \"siren\"", "federates = \"guard\""),
              ElementsAre("the federation has a change in its budgets"));
  EXPECT_THAT([&] { fixed("\"Account\"", "\"Account\", maxwait = \"1s\""); },
              testing::ThrowsMessage<Error>(HasSubstr("ledger is complete, but")));
}

TEST(Apply, TriesNewParamsFirst) {
  Terminal terminal;
  const File file{.price = -1};
  EXPECT_THAT(apply::try_params(terminal.edit_for(file), terminal.fit(file.text()).plan, terminal_code()),
              ElementsAre("account[0] does not start with those params: a price is not negative"));
}

TEST(Apply, IsWhereALaterChangeStartsFrom) {
  Terminal terminal;
  terminal.apply({.price = Account::fatal_price});
  const File file{.price = 2, .margin = 5};
  terminal.apply(file);
  terminal.stop_at({terminal.now() + 100ms}, 2s);
  const auto review_of = [&](const File& next) {
    const Plan plan = sim::plan_text(next.text(), terminal_code(), Terminal::nodes, 3);
    return changes::carry(terminal, terminal_code(), plan, terminal_code()).review;
  };
  EXPECT_THAT(review_of(file).edits, IsEmpty());
  const change::Review review = review_of({.price = 2, .margin = 6});
  EXPECT_EQ(review.edits.size(), 2U);
  EXPECT_THAT(review.obstacles, IsEmpty());
  const change::Review with_backlog = review_of({.price = 3, .margin = 5});
  EXPECT_THAT(with_backlog.obstacles, IsEmpty());
  EXPECT_THAT(change::to_text(with_backlog),
              HasSubstr("keep their earlier code and params for work from before the stop"));
}

TEST(Apply, ForeseesAChangeFromDisksThatWereReadAtDifferentMoments) {
  Terminal terminal{1, 3, {}, false, 3};
  std::vector<change::SavedShard> copies = changes::read_copies(terminal, terminal_code());
  for (change::SavedShard& copy : copies) {
    if (copy.node != 2) continue;
    // It is read last, after a pause, and has claimed a start that the others had yet to hear of.
    copy.wrote_as = 12'345;
    copy.last += 100;
  }
  const change::Atlas atlas{terminal.plan()};
  EXPECT_THAT(change::settle(atlas, copies).obstacles, testing::Contains(HasSubstr("no other disk knows")));
  for (change::SavedShard& copy : copies) copy.tables.stop = change::no_stop_yet;
  EXPECT_THAT(change::settle(atlas, copies).obstacles, IsEmpty());
}

TEST(Apply, KeepsIncidentsLongerAlsoAfterARestartAndThenShorter) {
  const File brief{.more = "retention.incidents = '2s'"};
  Terminal terminal{1, 3, brief};
  const ShardSpec& shard = terminal.plan().shards[terminal.find("guard[0]").shard];
  const NodeId follower = shard.copies.back().node;
  const auto first_page = [&] {
    return storage::LogReader{terminal.host(follower).volumes().at(shard.id).incidents}.first();
  };
  terminal.apply({.more = "retention.incidents = '1d'"});
  terminal.set_lag("lidar", 50ms);
  terminal.run_for(40s);
  terminal.kill(follower);
  terminal.start(follower);
  terminal.run_for(3s);
  EXPECT_EQ(first_page(), 1U);
  terminal.apply(brief);
  terminal.run_for(3s);
  EXPECT_GT(first_page(), 1U);
}

TEST(Apply, OpensASinkAgainWithItsNewParams) {
  Terminal terminal;
  terminal.apply({.volume = 2});
  terminal.run_for(100ms);
  EXPECT_EQ(last_volume.exchange(0), 2);
  for (NodeId node = 0; node < Terminal::nodes; ++node) terminal.lose_power(node);
  terminal.start_all();
  terminal.run_for(3s);
  EXPECT_EQ(last_volume, 2);
}

TEST(Apply, FinishesOrHasNotBegunThroughRandomEditsAndFaults) {
  const std::uint64_t first = from_environment("TAGWARDEN_FIRST_SEED", 1);
  std::map<std::string, int> tally;
  for (std::uint64_t seed = first; seed < first + from_environment("TAGWARDEN_SEEDS", 12) && !HasFailure();
       ++seed) {
    SCOPED_TRACE(seed);
    Terminal terminal{seed};
    const auto below = [&](std::uint64_t limit) { return static_cast<int>(terminal.timeline.below(limit)); };
    begin_faults(terminal);
    std::map<int, std::optional<apply::Outcome>> outcomes;  // By the price that each tried to set.
    for (int turn = 0; turn < 5; ++turn) {
      const File file{.price = 20 + turn,
                      .margin = below(3),
                      .maxwait = below(3) == 0 ? "auto" : fmt::format("{}ms", below(50))};
      try {
        std::optional<apply::Outcome>& outcome = outcomes[file.price];
        outcome = terminal.apply(file);
        ++tally[outcome->from ? "decided" : "not decided"];
      } catch (const ApplyDied&) {
        ++tally["died"];
      }
      strike(terminal);
    }
    end_faults(terminal);

    const history::Edition edition = terminal.edition().value();
    for (const ShardSpec& shard : terminal.plan().shards) {
      const protocol::SettingsStatus told = terminal.status_of(shard.id).settings;
      EXPECT_EQ(std::pair(told.version, told.held_from), std::pair(edition.version, forever));
    }
    const Placement place = terminal.find("guard[1]");
    const FederateSpec guard =
        change::with_edition(terminal.plan(), edition).shards[place.shard].federates[place.federate];
    EXPECT_EQ(to_bytes(terminal.last_decision().margin), guard.params);
    EXPECT_EQ(terminal.last_decision().maxwait, guard.maxwait.initial);

    std::map<std::int64_t, Time> starts;
    for (const auto& [tag, price] : terminal.stop_and_read_prices()) {
      EXPECT_TRUE(starts.empty() || price > starts.rbegin()->first);
      starts[price] = tag;
    }
    EXPECT_LE(starts.size(), edition.version + 1);
    for (const auto& [price, outcome] : outcomes) {
      if (!outcome || outcome->kind == Kind::unknown) continue;
      if (outcome->from) {
        EXPECT_THAT(starts, testing::Contains(Pair(price, first_tick_from(*outcome->from))));
      } else {
        EXPECT_FALSE(starts.contains(price));
      }
    }
  }
  for (const char* kind : {"decided", "not decided", "died"}) EXPECT_GT(tally[kind], 0) << kind;
  RecordProperty("outcomes", testing::PrintToString(tally));
}

TEST(Apply, KeepsOnePriceAtEachTagThroughRandomCodeAndFaults) {
  const std::array good{later_code<1>(), later_code<2>(), later_code<3>()};
  const std::array bad{later_code<guards_throw>(), later_code<accounts_throw>()};
  const std::uint64_t first = from_environment("TAGWARDEN_FIRST_SEED", 1);
  std::map<std::string, int> tally;
  for (std::uint64_t seed = first; seed < first + from_environment("TAGWARDEN_SEEDS", 12) && !HasFailure();
       ++seed) {
    SCOPED_TRACE(seed);
    Terminal terminal{seed, 3, {}, seed % 2 == 1};
    begin_faults(terminal);
    std::map<Time, std::int64_t> promised;
    std::set<std::int64_t> may_be_confirmed{1, 99};
    for (int turn = 0; turn < 5; ++turn) {
      const std::uint64_t choice = terminal.timeline.below(good.size() + bad.size());
      const sim::Module& module = choice < good.size() ? good.at(choice) : bad.at(choice - good.size());
      // The mend at the end gives the first code to the tags of code that throws in billing.
      const bool is_mended = module.id == first_code + accounts_throw;
      const std::int64_t price =
          20 + turn + (is_mended ? 0 : 1'000 * static_cast<std::int64_t>(module.id - first_code));
      may_be_confirmed.insert(price);
      try {
        const apply::Outcome outcome = terminal.deploy(module, {.price = 20 + turn});
        ++tally[outcome.kind == Kind::went_back ? "went back" : outcome.from ? "decided" : "not decided"];
        if (outcome.is_decided() || outcome.kind == Kind::not_running) {
          promised[first_tick_from(outcome.from.value())] = price;
        } else if (outcome.kind != Kind::unknown) {
          may_be_confirmed.erase(price);
        }
      } catch (const ApplyDied&) {
        ++tally["died"];
      }
      strike(terminal);
    }
    end_faults(terminal);
    terminal.overlook_quarantines = true;
    ASSERT_EQ(terminal.deploy({first_code, terminal_code()}, {.price = 99}).kind, Kind::in_force);
    terminal.release_casualties();
    while (terminal.mend({first_code, terminal_code()}) > 0) ++tally["mended"];
    terminal.run_for(2s);

    EXPECT_EQ(terminal.margins_of("guard[1]").back(), 100);
    const std::map<Time, std::int64_t> prices = terminal.stop_and_read_prices();
    EXPECT_THAT(prices, testing::IsSupersetOf(promised));
    EXPECT_EQ(prices.rbegin()->second, 99);
    for (const auto& [tag, price] : prices) EXPECT_THAT(may_be_confirmed, testing::Contains(price));
  }
  for (const char* kind : {"decided", "went back", "died", "mended"}) EXPECT_GT(tally[kind], 0) << kind;
  RecordProperty("outcomes", testing::PrintToString(tally));
}

}  // namespace
}  // namespace tw::terminal
