#include "recovery/relay.hpp"

namespace tw::recovery {
namespace {

/// An adder that has a tick of its own, so that it can time its input out.
struct TimedAdder : Federate {
  struct State {
    std::uint64_t sum = 0;
  };
  Timer tick{this, "tick", {.period = 10ms}};
  Input<std::uint64_t> count{this, "count"};
  Output<std::uint64_t> sum{this, "sum"};

  void declare(Reactions<State>& react) const {
    react.on(count).run([](State& state, Event<std::uint64_t> value) { state.sum += *value; });
    react.on(tick).writes(sum).run([](State& state, Writer<std::uint64_t> out) { out.set(state.sum); });
  }
};

/// An adder whose only events of its own are far apart.
struct SeldomAdder : Federate {
  struct State {
    std::uint64_t sum = 0;
  };
  Timer tick{this, "tick", {.period = 2s}};
  Input<std::uint64_t> count{this, "count"};
  Output<std::uint64_t> sum{this, "sum"};

  void declare(Reactions<State>& react) const {
    react.on(count).writes(sum).run([](State& state, Event<std::uint64_t> value, Writer<std::uint64_t> out) {
      out.set(state.sum += *value);
    });
    react.on(tick).run([](State& /*state*/) {});
  }
};

/// A counter that keeps itself going by an action, so that only its code knows its next event.
struct Winder : Federate {
  struct State {
    std::uint64_t ticks = 0;
  };
  Timer start{this, "start", {}};
  Action<std::uint64_t> again{this, "again"};
  Output<std::uint64_t> count{this, "count"};

  void declare(Reactions<State>& react) const {
    react.on(start).writes(again).run([](State&, Scheduler<std::uint64_t> next) { next.after(10ms, 0); });
    react.on(again)
        .writes(count, again)
        .run([](State& state, Writer<std::uint64_t> out, Scheduler<std::uint64_t> next) {
          if (++state.ticks == outside.adder_throws_at) throw std::runtime_error("unlucky number");
          out.set(state.ticks);
          next.after(10ms, 0);
        });
  }
};

std::string timed_relay(const std::string& counter_settings, const std::string& adder) {
  std::string file = relay_file();
  const auto replace = [&](const std::string& old, const std::string& with) {
    file.replace(file.find(old), old.size(), with);
  };
  replace("\"Adder\"", "\"" + adder + "\"\nmaxwait = \"20ms\"");
  replace("\"Counter\"", "\"Counter\"\n" + counter_settings);
  return file;
}

class Leased : public Relay {
 public:
  explicit Leased(const std::string& counter_settings = "", const std::string& adder = "TimedAdder")
      : Relay(timed_relay(counter_settings, adder), catalog_of<Counter, TimedAdder, SeldomAdder, Recorder>(),
              3) {
    run_until(500ms + 5ms);
  }

  void set_syncs(Duration length) {
    for (NodeId node = 0; node < 3; ++node) host(node).fastest_sync = host(node).slowest_sync = length;
  }

  void lose_what_was_let_out() {
    set_syncs(400ms);
    run_for(200ms);
    for (NodeId node = 0; node < 3; ++node) lose_power(node);
    set_syncs(300us);
    run_for(300ms);
  }

  /// The furthest that any of its leaders was bound to.
  Time bound_of(std::string_view federate) {
    return std::ranges::max(records<history::Lease>(find(federate).shard), {}, &history::Lease::bound).bound;
  }
  std::size_t timeouts() { return records<history::Timeout>(find("adder").shard).size(); }
  static Time last_sum() { return outside.sums.rbegin()->first.time; }
};

TEST(Lease, WorkGoesOnWhileEveryDiskStalls) {
  Leased relay;
  relay.set_syncs(400ms);
  relay.run_for(300ms);
  EXPECT_EQ(Leased::last_sum(), 800ms);
  relay.set_syncs(300us);
  relay.expect_exact(2s, 201);
}

TEST(Lease, NothingLeavesPastItsEnd) {
  Leased relay;
  const Time until = relay.records<history::Lease>(relay.find("counter").shard).back().until;
  relay.set_syncs(5s);
  relay.run_for(3s);
  EXPECT_GE(Leased::last_sum(), 1s);
  // The adder then times out, and that waits for its disks.
  EXPECT_LT(Leased::last_sum(), until);
}

TEST(Lease, WhatATimeoutDecidesWaitsForTheDisks) {
  Leased relay;
  relay.set_syncs(400ms);
  relay.set_lag("counter", 60ms);
  relay.run_for(300ms);
  EXPECT_EQ(Leased::last_sum(), 500ms);
}

TEST(Lease, WhatAPowerLossTakesIsMadeAgainTheSame) {
  Leased relay;
  relay.lose_what_was_let_out();
  ASSERT_EQ(Leased::last_sum(), 700ms);
  relay.start_all();
  relay.expect_exact(3s, 301);
  EXPECT_GT(relay.bound_of("adder"), 700ms);
}

TEST(Lease, AnOnlyCopyLetsNothingOutBeforeItsSyncEvenIfItsPlanHasALease) {
  const abi::Catalog catalog = catalog_of<Counter, Adder, Recorder>();
  Plan plan = sim::Cluster{relay_file(), catalog, 3, 1}.plan();
  for (ShardSpec& shard : plan.shards) shard.lease = 200ms;
  for (const ShardSpec& shard : plan.shards) {
    const NodeId stalled = shard.copies[0].node;
    outside = {};
    sim::Cluster cluster{plan, catalog};
    cluster.start_all();
    cluster.run_until(505ms);
    cluster.host(stalled).fastest_sync = cluster.host(stalled).slowest_sync = 400ms;
    cluster.run_for(100ms);
    EXPECT_EQ(Leased::last_sum(), 500ms);
    EXPECT_TRUE(cluster.records<history::Lease>(shard.id).empty());
  }
}

TEST(Lease, ABoundLeaderWaitsForItsSenderAndSaysSo) {
  Leased relay;
  const ShardId adder = relay.find("adder").shard;
  relay.lose_what_was_let_out();
  relay.out_of_reach = adder;
  relay.start_all();
  relay.run_for(2s);
  EXPECT_EQ(relay.timeouts(), 0U);
  relay.out_of_reach.reset();
  relay.run_for(1s);
  const Time bound = relay.bound_of("adder");
  for (const history::Timeout& timeout : relay.records<history::Timeout>(adder))
    EXPECT_GE(timeout.event.time, bound);
  const auto overruns = relay.records<history::Overrun>(adder);
  ASSERT_FALSE(overruns.empty());
  for (const history::Overrun& overrun : overruns)
    EXPECT_EQ(overrun.cause, history::OverrunCause::recovering);
  EXPECT_EQ(outside.contradictions, 0U);
  EXPECT_EQ(outside.sums.at({700ms}), 71U * 72 / 2);
}

TEST(Lease, ATimeoutPastTheBoundClosesNoTagBeforeIt) {
  Leased relay{"", "SeldomAdder"};
  relay.lose_what_was_let_out();
  ASSERT_EQ(Leased::last_sum(), 700ms);
  relay.out_of_reach = relay.find("adder").shard;
  relay.start_all();
  relay.run_until(2500ms);
  EXPECT_EQ(relay.timeouts(), 0U);
  relay.out_of_reach.reset();
  relay.run_until(3s);
  const auto overruns = relay.records<history::Overrun>(relay.find("adder").shard);
  ASSERT_FALSE(overruns.empty());
  for (const history::Overrun& overrun : overruns)
    EXPECT_EQ(overrun.cause, history::OverrunCause::recovering);
  // Past the bound its maxwait holds again, so what the backlog brings for those tags may be tardy.
  const auto before_bound = static_cast<std::uint64_t>(relay.bound_of("adder") / 10ms);
  for (std::uint64_t count = 1; count <= before_bound + 1; ++count)
    ASSERT_EQ(outside.sums[{static_cast<int>(count - 1) * 10ms}], count * (count + 1) / 2);
  ASSERT_TRUE(relay.stop_at({3500ms}));
  EXPECT_EQ(outside.sums.size() + relay.records<history::Tardy>(relay.find("adder").shard).size(), 351U);
  EXPECT_EQ(outside.contradictions, 0U);
  EXPECT_TRUE(relay.verify(true).violations.first.empty());
}

TEST(Lease, ABoundEndsOnceItsTagsHaveRunAgain) {
  Leased relay;
  relay.lose_what_was_let_out();
  relay.start_all();
  relay.run_until(3s);
  EXPECT_GT(relay.bound_of("adder"), 700ms);
  EXPECT_EQ(relay.records<history::Lease>(relay.find("adder").shard).back().bound, Time::min());
}

TEST(Lease, ABoundOutlastsTheQuarantineOfAFederateThatIsShortOfIt) {
  std::string file = relay_file();
  file.replace(file.find("Counter"), 7, "Winder");
  Relay relay{file, catalog_of<Winder, Adder, Recorder>(), 3};
  relay.run_until(585ms);
  for (NodeId node = 0; node < 3; ++node) relay.lose_power(node);
  relay.run_until(2s);
  outside.adder_throws_at = 53;
  relay.start_all();
  relay.run_for(1s);
  const ShardId shard = relay.find("counter").shard;
  ASSERT_EQ(relay.records<history::Quarantine>(shard).size(), 1U);
  EXPECT_GT(relay.records<history::Lease>(shard).back().bound, 585ms);
}

TEST(Lease, OneDeadNodeBindsNobodyEvenIfASenderDiesWithIt) {
  Leased relay;
  const ShardId adder = relay.find("adder").shard;
  relay.set_syncs(30ms);
  relay.run_for(100ms);
  relay.out_of_reach = adder;
  relay.lose_power(relay.home_of("adder"));
  relay.run_for(1s);
  EXPECT_EQ(relay.bound_of("adder"), Time::min());
  EXPECT_GT(relay.timeouts(), 50U);
  EXPECT_EQ(outside.contradictions, 0U);
}

TEST(Lease, NodesThatRestartInTurnBindNobody) {
  Leased relay{"pin = 0"};
  for (const NodeId node : {0U, 1U, 2U, 0U}) {
    relay.lose_power(node);
    relay.run_for(200ms);
    relay.start(node);
    relay.run_for(1s);
  }
  for (const char* federate : {"counter", "adder", "recorder"})
    EXPECT_EQ(relay.bound_of(federate), Time::min());
  EXPECT_EQ(outside.contradictions, 0U);
}

}  // namespace
}  // namespace tw::recovery
