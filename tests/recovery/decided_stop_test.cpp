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

constexpr std::uint32_t all_meters = 7;

/// A meter on each node, with its only copy there, and a complete book with copies on all.
class Site : public Relay {
 public:
  explicit Site(const std::string& of_c = "", bool complete = true)
      : Relay(file(of_c, complete), catalog_of<Meter, Book, Skipper>(), 3) {
    bills.clear();
    skipper_ticks.clear();
  }

  void kill_all() {
    for (NodeId node = 0; node < 3; ++node) kill(node);
  }

  /// Runs the shipped coordinator's logic for a second at most, and then suspends.
  std::optional<protocol::StopOutcome> coordinate(client::StopTally tally, ShardId out_of_reach = none) {
    std::vector<bool> connected(plan().shards.size());
    for (const Time limit = now() + 1s; !tally.outcome() && now() < limit + 100ms; run_for(5ms)) {
      if (now() > limit) tally.suspend();
      for (ShardId shard = 0; shard < connected.size(); ++shard) {
        const std::optional<NodeId> leader = shard == out_of_reach ? std::nullopt : leader_of(shard);
        const protocol::Request request = connected[shard] ? tally.ask(shard) : protocol::GetStatus{};
        const auto reply = leader ? ask(shard, *leader, request, 50ms) : std::nullopt;
        const auto* status = reply ? std::get_if<protocol::ShardStatus>(&*reply) : nullptr;
        if (status != nullptr)
          connected[shard] ? tally.answered(shard, *status) : tally.connected(shard, *status);
        connected[shard] = status != nullptr;
      }
    }
    return tally.outcome();
  }

  protocol::StopOutcome stop(Time at) {
    return coordinate({plan().shards.size(), decider(), Tag{at}, 50ms}).value();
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
    ASSERT_TRUE(site.stop(500ms).complete);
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

TEST(DecidedStop, AShardThatWasDeadThroughoutTakesTheSameGap) {
  for (const bool complete : {true, false}) {
    Site site{"", complete};
    site.run_until(300ms);
    site.kill(2);
    site.run_until(2s);
    ASSERT_FALSE(site.stop(2500ms).complete);
    site.kill_all();
    site.run_until(9s);
    site.options.resume_at = 11s;
    site.start_all();
    site.run_until(12s);
    site.expect_bills(13s, {2500ms, 11s});
  }
}

class DecidedStopFor : public testing::TestWithParam<bool> {};
INSTANTIATE_TEST_SUITE_P(Complete, DecidedStopFor, testing::Bool());

TEST_P(DecidedStopFor, AFeederWaitsForTheDeciderHoweverLongAndSaysSo) {
  Site site{"", GetParam()};
  site.run_until(300ms);
  site.kill(2);
  site.run_until(2s);
  site.stop(2500ms);
  site.kill_all();
  site.run_until(9s);
  site.start(2);
  site.run_until(40s);
  EXPECT_EQ(site.status_of("c").awaited_decider, site.decider());
  site.options.resume_at = 42s;
  site.start_all();
  site.run_until(43s);
  site.expect_bills(44s, {2500ms, 42s});
}

TEST(DecidedStop, ATimerWithADeadlineGoesOnWithoutItAndItsShardReportsTheStrayTicks) {
  Site site{"[budget.metering]\nfederates = 'c'\nwithin = '2s'\n", false};
  site.run_until(300ms);
  site.kill(2);
  site.run_until(2s);
  site.stop(2500ms);
  site.kill_all();
  site.run_until(9s);
  site.start(2);
  site.run_until(20s);
  EXPECT_GT(site.status_of("c").furthest.time, 19s);
  site.start_all();
  site.run_until(23s);
  site.propose_stop({24s});
  site.run_until(24s);
  EXPECT_THAT(site.happenings.warnings,
              testing::Contains(
                  testing::Field(&sim::Happenings::Entry::text, testing::HasSubstr("went on ticking"))));
}

TEST(DecidedStop, ANodeThatWasFrozenThroughTheStopOrItsEndRunsNoTickOfThePause) {
  for (const bool hears_the_tag : {true, false}) {
    Site site;
    site.run_until(300ms);
    const NodeId frozen = (site.home_of("book") + 2) % 3;
    if (hears_the_tag) site.propose_stop({500ms});
    site.host(frozen).pause();
    ASSERT_EQ(site.stop(500ms).tag, Tag{500ms});
    for (const NodeId node : {frozen + 1, frozen + 2}) site.kill(node % 3);
    site.run_until(4s);
    site.host(frozen).resume();
    site.run_until(10s);
    site.options.resume_at = 12s;
    site.start_all();
    site.run_until(12500ms);
    site.expect_bills(13s, {500ms, 12s});
  }
}

TEST(DecidedStop, AShardThatOnlyTheCoordinatorCannotReachHaltsAndMovesTheTag) {
  Site site;
  site.run_until(2s);
  const protocol::StopOutcome outcome =
      site.coordinate({site.plan().shards.size(), site.decider(), Tag{2050ms}, 50ms}, site.find("c").shard)
          .value();
  site.run_for(1s);
  site.kill_all();
  site.run_until(9s);
  site.options.resume_at = 11s;
  site.start_all();
  site.run_until(12s);
  site.expect_bills(13s, {outcome.tag.time, 11s});
}

TEST(DecidedStop, ANodeThatStartsWhileTheOthersAreBeingToldToExitDoesNotEndIt) {
  Site site;
  ASSERT_TRUE(site.stop(500ms).complete);
  const NodeId node = (site.home_of("book") + 1) % 3;
  site.kill(node);
  site.start(node);
  site.run_for(500ms);
  EXPECT_TRUE(site.status_of("book").decided_stop.has_taken_place);
}

TEST(DecidedStop, OneThatTookPlaceIsHandedToANodeIfNobodyHasTheNodesExit) {
  Site site;
  ASSERT_TRUE(site.stop(500ms).complete);
  site.run_until(6s);
  ASSERT_FALSE(site.happenings.unattended_stops.empty());
  EXPECT_EQ(site.happenings.unattended_stops[0].shard, site.decider());
  site.expect_bills(500ms);
}

TEST(DecidedStop, AnOperatorsWordForAStopCountsOnce) {
  Site site;
  site.run_until(450ms);
  site.kill_all();
  site.options.stopped_at = 500ms;
  for (const Time start : {3s, 9s}) {
    site.run_until(start);
    site.options.resume_at = start + 2s;
    site.start_all();
    site.run_for(4s);
    site.kill_all();
  }
  site.start_all();
  site.run_until(15s);
  site.expect_bills(16s, {500ms, 5s});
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
  const auto made = site.coordinate({site.plan().shards.size(), site.decider(), client::StopTally::AtOnce{}});
  ASSERT_TRUE(made && made->complete);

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
  site.kill_all();
  site.run_until(3050ms);
  site.start(2);
  site.run_until(6s);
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
