// One shard decides whether a stop took place and where its gap ends, so every timer has the same ticks.

#include <gmock/gmock.h>

#include "client/stop_tally.hpp"
#include "recovery/relay.hpp"

namespace tw::recovery {
namespace {

/// How many meters each bill had.
std::map<Time, std::uint32_t> bills;
std::set<Time> skipper_ticks;

struct Meter : Federate {
  struct State {
    std::uint64_t ticks = 0;
  };
  struct Params {
    std::uint64_t stops_after = 0;
  };
  Timer tick{this, "tick", {.period = 100ms}};
  Output<std::uint64_t> units{this, "units"};

  void declare(Reactions<State, Params>& react) const {
    react.on(tick).writes(units).run(
        [](State& state, const Params& params, Context context, Writer<std::uint64_t> out) {
          out.set(1);
          if (++state.ticks == params.stops_after) context.request_stop();
        });
  }
};

struct Book : Sink {
  Input<std::uint64_t> a{this, "a"};
  Input<std::uint64_t> b{this, "b"};
  Input<std::uint64_t> c{this, "c"};

  void declare(Deliveries& deliver) const {
    deliver.on(a, [](const Delivery<std::uint64_t>& units) { bills[units.tag.time] |= 1U; });
    deliver.on(b, [](const Delivery<std::uint64_t>& units) { bills[units.tag.time] |= 2U; });
    deliver.on(c, [](const Delivery<std::uint64_t>& units) { bills[units.tag.time] |= 4U; });
  }
};

struct Skipper : Federate {
  Timer tick{this, "tick", {.period = 100ms}};
  struct State {};

  void declare(Reactions<State>& react) const {
    react.on(tick).run([](State& /*state*/, Tag tag) { skipper_ticks.insert(tag.time); });
  }
};

struct Clerk : Federate {
  Timer tick{this, "tick", {.period = 100ms}};
  Input<std::uint64_t> in{this, "in"};
  struct State {};

  void declare(Reactions<State>& react) const {
    react.on(in).run([](State& /*state*/) {});
    react.on(tick).run([](State& /*state*/) {});
  }
};

constexpr std::uint32_t all_meters = 7;

/// A meter on each node, with its only copy there, and a complete book with copies on all.
class Site : public Relay {
 public:
  explicit Site(const std::string& of_c = "", bool complete = true)
      : Relay(file(of_c, complete), catalog_of<Meter, Book, Skipper, Clerk>(), 3) {
    bills.clear();
    skipper_ticks.clear();
  }

  void kill_all() {
    for (NodeId node = 0; node < 3; ++node) kill(node);
  }

  /// Runs the shipped coordinator's logic for a second at most, and then has it hurry.
  std::optional<protocol::StopOutcome> coordinate(client::StopTally tally, ShardId out_of_reach = none) {
    std::vector<bool> connected(plan().shards.size());
    for (const Time limit = now() + 1s; !tally.outcome() && now() < limit + 500ms; run_for(5ms)) {
      if (now() > limit) tally.hurry();
      for (ShardId shard = 0; shard < connected.size(); ++shard) {
        const std::optional<NodeId> leader = shard == out_of_reach ? std::nullopt : leader_of(shard);
        const protocol::Request request = connected[shard] ? tally.ask(shard) : protocol::GetStatus{};
        const auto reply = leader ? ask(shard, *leader, request, 50ms) : std::nullopt;
        const auto* status = reply ? std::get_if<protocol::ShardStatus>(&*reply) : nullptr;
        if (status != nullptr)
          connected[shard] ? tally.answered(shard, *status) : tally.connected(shard, *status);
        if (status == nullptr) tally.lost(shard);
        connected[shard] = status != nullptr;
      }
    }
    return tally.outcome();
  }

  protocol::StopOutcome stop(Time at, ShardId out_of_reach = none) {
    return coordinate({ticking(), decider(), Tag{at}, 50ms}, out_of_reach)
        .value_or(protocol::StopOutcome{.ending = protocol::Ending::called_off});
  }

  /// Every tick up to `end` has a bill with all meters, except that there is none in the gap.
  void expect_bills(Time end, const history::Gap& gap = {}) {
    ASSERT_TRUE(stop_at({end}));
    std::map<Time, std::uint32_t> expected;
    for (Time tick{}; tick <= end; tick += 100ms) {
      if (tick <= gap.stopped || tick >= gap.resumed) expected[tick] = all_meters;
    }
    EXPECT_EQ(bills, expected);
    for (const audit::Violation& violation : verify(true).violations.first) ADD_FAILURE() << violation.text;
  }

 private:
  static std::string file(const std::string& of_c, bool complete) {
    std::string text = fmt::format("[federate.book]\ntype = 'Book'\ncomplete = {}\n", complete);
    for (int node = 0; node < 3; ++node) {
      text += fmt::format(
          "[[connect]]\nfrom = '{0}.units'\nto = 'book.{0}'\n[federate.{0}]\ntype = 'Meter'\npin = "
          "{1}\ncopies = 1\n",
          "abc"[node], node);
    }
    return text + of_c;
  }
};

TEST(DecidedStop, NodesThatStartOneByOneResumeAtOneTag) {
  for (NodeId first = 0; first < 3; ++first) {
    Site site;
    ASSERT_TRUE(site.stop(500ms).complete());
    site.kill_all();
    for (NodeId turn = 0; turn < 3; ++turn) {
      site.run_until(5s + turn * 4s);
      site.start((first + turn) % 3);
    }
    site.run_until(16s);
    const history::Gap gap = site.records<history::Gap>(site.decider()).at(0);
    EXPECT_GT(gap.resumed, 9s);
    site.expect_bills(17s, gap);
  }
}

TEST(DecidedStop, ACrashDuringAStopCostsNoTick) {
  for (NodeId node = 0; node < 3; ++node) {
    Site site;
    site.run_until(400ms);
    site.attend_stops();
    site.propose_stop({1s});
    site.kill(node);
    site.run_until(3s);
    site.start(node);
    site.run_until(5s);
    site.expect_bills(6s);
  }
}

TEST(DecidedStop, OneThatIsAbandonedAfterItsTagCostsNoTick) {
  Site site;
  site.run_until(400ms);
  site.propose_stop({1s});
  site.run_until(6s);
  EXPECT_EQ(bills.size(), 60U + bills.count(6s));
  site.expect_bills(7s);
}

TEST(DecidedStop, IsNotBegunWhileAShardThatTicksIsDead) {
  Site site;
  site.run_until(300ms);
  site.kill(2);
  site.run_until(2s);
  ASSERT_EQ(site.stop(2500ms).ending, protocol::Ending::called_off);
  EXPECT_THAT(site.records<history::StopAt>(site.find("a").shard), testing::IsEmpty());
  site.start(2);
  site.run_until(5s);
  site.expect_bills(6s);
}

TEST(DecidedStop, AfterAnOutageANodeThatStartsAloneTicksAndNoMeterLacksATick) {
  Site site;
  site.run_until(300ms);
  site.kill(2);
  site.run_until(2s);
  site.stop(2500ms);
  site.kill_all();
  site.run_until(9s);
  site.start(2);
  site.run_until(14450ms);
  EXPECT_EQ(site.status_of("c").furthest, Tag{14400ms});
  site.run_until(15s);
  site.start_all();
  site.run_until(17s);
  site.expect_bills(18s);
}

TEST(DecidedStop, IsCalledOffIfAShardThatTicksRunsOnOutOfReach) {
  for (const bool has_begun : {false, true}) {
    Site site;
    site.run_until(2s);
    if (has_begun) site.ask(site.decider(), protocol::StopAt{{2050ms}});
    ASSERT_EQ(site.stop(2050ms, site.find("c").shard).ending, protocol::Ending::called_off);
    site.run_until(9s);
    EXPECT_EQ(bills.size(), 90U + bills.count(9s));
    site.expect_bills(10s);
  }
}

TEST(DecidedStop, AShardThatHasAgreedWaitsForTheDeciderHoweverLongAndSaysSo) {
  Site site{"[budget.metering]\nfederates = 'c'\nwithin = '2s'\n", false};
  ASSERT_TRUE(site.stop(500ms).complete());
  site.kill_all();
  site.run_until(9s);
  site.start(2);
  site.run_until(40s);
  EXPECT_EQ(site.status_of("c").awaited_decider, site.decider());
  site.options.resume_at = 42s;
  site.start_all();
  site.run_until(43s);
  site.expect_bills(44s, {500ms, 42s});
}

TEST(DecidedStop, ANodeThatWasFrozenThroughItsEndRunsNoTickOfThePause) {
  Site site;
  const NodeId frozen = (site.home_of("book") + 2) % 3;
  ASSERT_TRUE(site.stop(500ms).complete());
  site.host(frozen).pause();
  for (const NodeId node : {frozen + 1, frozen + 2}) site.kill(node % 3);
  site.run_until(4s);
  site.host(frozen).resume();
  site.run_until(10s);
  site.options.resume_at = 12s;
  site.start_all();
  site.run_until(12500ms);
  site.expect_bills(13s, {500ms, 12s});
}

TEST(DecidedStop, TakesPlaceWithoutAShardWhoseTimersAllSkip) {
  Site site{"timers.tick.skip = true\n", false};
  site.run_until(2s);
  ASSERT_EQ(site.stop(2500ms, site.find("c").shard).ending, protocol::Ending::suspended);
  site.options.resume_at = 11s;
  // The second start replays the ticks that it made in the gap.
  for (const Time start : {9000ms, 9900ms}) {
    site.run_until(start);
    site.kill_all();
    site.start_all();
  }
  site.run_until(12s);
  ASSERT_TRUE(site.stop_at({13s}));
  EXPECT_EQ(bills.at(5s), 4U);
  EXPECT_EQ(bills.at(13s), all_meters);
  for (const audit::Violation& violation : site.verify(true).violations.first)
    ADD_FAILURE() << violation.text;
}

TEST(DecidedStop, ASeatThatWasVacatedInAMissedGapHasNoTicksInTheNextGap) {
  Site site{R"(timers.tick.skip = true
[ingress.port]
tags = "client"
count = 1
pin = 2
copies = 1
[federate.skipper]
type = "Skipper"
timers.tick.skip = true
count = 1
pin = 2
copies = 1
[federate.clerk]
type = "Clerk"
timers.tick.skip = true
maxwait = "1ms"
count = 1
pin = 2
copies = 1
[[connect]]
from = "port"
to = "clerk"
[pool.seats]
federates = ["port", "skipper", "clerk"]
)",
            false};
  const ShardId shard = site.find("skipper[0]").shard;
  const auto take_seat = [&](const std::string& holder) {
    const auto client = site.connect(shard, site.leader_of(shard).value(), [](const auto&) {});
    site.request(client, protocol::OpenSession{holder});
    site.run_for(50ms);
    site.request(client, protocol::TakeSeat{"seats", holder});
  };
  const auto resume = [&](Time at) {
    site.options.resume_at = at;
    site.kill_all();
    site.start_all();
    site.run_until(at + 1s);
  };
  site.run_until(1s);
  take_seat("first");
  ASSERT_EQ(site.stop(1500ms, shard).ending, protocol::Ending::suspended);
  site.run_until(4s);
  ASSERT_TRUE(site.ask(shard, protocol::ForceOff{.holder = "first"}));
  site.run_until(5s);
  ASSERT_THAT(skipper_ticks, testing::Contains(3500ms));
  resume(6s);

  take_seat("second");
  ASSERT_TRUE(site.stop(7500ms).complete());
  resume(10s);
  ASSERT_THAT(skipper_ticks, testing::IsSupersetOf({7500ms, 10'000ms}));
  EXPECT_EQ(*skipper_ticks.upper_bound(7500ms), 10s);
}

TEST(DecidedStop, ALogOfFormatThreeAsksOnceWhetherItHasMissedOne) {
  Site site;
  site.run_until(350ms);
  site.kill(2);
  storage::SimRunner runner;
  auto log = storage::open_log(site.host(2).volumes().at(site.find("c").shard).disk, runner, {});
  history::Writer batch;
  batch.clock(350ms);
  batch.note(history::Stops{.number = 1});
  log->append({log->last() + 1, log->term_at(log->last()), 1, false,
               std::make_shared<const Bytes>(batch.seal({350ms}))});
  for (; log->synced() < log->last(); log->poll()) runner.run_all();
  log.reset();

  site.run_until(2s);
  site.propose_stop({2500ms});
  ASSERT_TRUE(site.conclude_stop());
  site.kill_all();
  site.run_until(9s);
  site.start(2);
  site.run_until(15s);
  site.options.resume_at = 17s;
  site.start_all();
  site.run_until(18s);
  site.expect_bills(19s, {2500ms, 17s});
}

TEST(DecidedStop, SucceedsWithWorkLeftOnlyIfAllOfItWaitsWithoutLimitForAClient) {
  const auto ending = [](std::string_view maxwait, Duration lag_of_a) {
    Site site{
        fmt::format("[ingress.door]\ntags = 'client'\npin = 0\n[federate.clerk]\ntype = 'Clerk'\npin = 1\n"
                    "maxwait = '{}'\n[[connect]]\nfrom = 'door'\nto = 'clerk'\n",
                    maxwait)};
    site.set_lag("a", lag_of_a);
    site.run_until(1s);
    return site.stop(1100ms).ending;
  };
  EXPECT_EQ(ending("forever", 0s), protocol::Ending::awaits_clients);
  EXPECT_EQ(ending("10s", 0s), protocol::Ending::suspended);
  EXPECT_EQ(ending("forever", 10s), protocol::Ending::suspended);
}

TEST(DecidedStop, ANodeThatStartsWhileTheOthersAreBeingToldToExitDoesNotEndIt) {
  Site site;
  ASSERT_TRUE(site.stop(500ms).complete());
  const NodeId node = (site.home_of("book") + 1) % 3;
  site.kill(node);
  site.start(node);
  site.run_for(500ms);
  EXPECT_TRUE(site.status_of("book").decided_stop.has_taken_place);
}

TEST(DecidedStop, OneThatTookPlaceIsHandedToANodeIfNobodyHasTheNodesExit) {
  Site site;
  ASSERT_TRUE(site.stop(500ms).complete());
  site.run_until(6s);
  ASSERT_FALSE(site.happenings.unattended_stops.empty());
  EXPECT_EQ(site.happenings.unattended_stops[0].shard, site.decider());
  site.expect_bills(500ms);
}

TEST(DecidedStop, ARequestOutlivesACrashUntilAStopHasBeenMadeForIt) {
  Site site{"params.stops_after = 5\n"};
  site.run_until(450ms);
  site.kill_all();
  site.happenings.unattended_stops.clear();
  site.run_until(2s);
  site.start_all();
  site.run_until(4s);
  EXPECT_EQ(site.status_of("c").stop, Tag{400ms});
  ASSERT_FALSE(site.happenings.unattended_stops.empty());
  const auto made = site.coordinate({site.ticking(), site.decider(), client::StopTally::AtOnce{}});
  ASSERT_TRUE(made && made->complete());

  site.kill_all();
  site.happenings.unattended_stops.clear();
  site.run_until(6s);
  site.options.resume_at = 8s;
  site.start_all();
  site.run_until(12s);
  EXPECT_TRUE(site.happenings.unattended_stops.empty());
  site.expect_bills(13s, {made->tag.time, 8s});
}

TEST(DecidedStop, TimersSkipTheTicksForWhichTheyWaitedForTheDecider) {
  Site site{"[federate.skipper]\ntype = 'Skipper'\ntimers.tick.skip = true\npin = 2\ncopies = 1\n"};
  site.run_until(250ms);
  site.propose_stop({290ms});
  site.kill_all();
  site.run_until(3050ms);
  site.start(2);
  site.run_until(4500ms);
  site.start_all();
  site.run_until(8s);
  EXPECT_GT(skipper_ticks.size(), 10U);
  EXPECT_GT(*skipper_ticks.upper_bound(250ms), 4500ms);
}

TEST(DecidedStop, TimersSkipUpToAStopThatIsAhead) {
  Site site{"[federate.skipper]\ntype = 'Skipper'\ntimers.tick.skip = true\npin = 2\ncopies = 1\n"};
  site.run_until(250ms);
  site.propose_stop({2s});
  site.host(2).pause();
  site.run_until(1050ms);
  site.host(2).resume();
  site.run_until(1150ms);
  EXPECT_THAT(skipper_ticks, testing::ElementsAre(0ms, 100ms, 200ms, 1100ms));
}

}  // namespace
}  // namespace tw::recovery
