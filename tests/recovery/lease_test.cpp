// Logs of formats 1 and 2 that a crash left under a lease.

#include "recovery/old_lease.hpp"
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

std::string timed_relay(const std::string& adder) {
  std::string file = relay_file();
  const auto replace = [&](const std::string& old, const std::string& with) {
    file.replace(file.find(old), old.size(), with);
  };
  replace("\"Adder\"", "\"" + adder + "\"\nmaxwait = \"20ms\"");
  return file;
}

class Leased : public Relay {
 public:
  explicit Leased(const std::string& adder = "TimedAdder")
      : Relay(timed_relay(adder), catalog_of<Counter, TimedAdder, SeldomAdder, Recorder>(), 3) {
    run_until(500ms + 5ms);
  }

  void lose_what_was_let_out() {
    lose_power_under_leases(*this, 200ms);
    run_for(300ms);
  }

  /// The furthest that any of its leaders was bound to.
  Time bound_of(std::string_view federate) {
    return std::ranges::max(records<history::Lease>(find(federate).shard), {}, &history::Lease::bound).bound;
  }
  std::size_t timeouts() { return records<history::Timeout>(find("adder").shard).size(); }
  static Time last_sum() { return outside.sums.rbegin()->first.time; }
};

TEST(Lease, WhatAPowerLossTakesIsMadeAgainTheSame) {
  Leased relay;
  relay.lose_what_was_let_out();
  ASSERT_EQ(Leased::last_sum(), 700ms);
  relay.start_all();
  relay.expect_exact(3s, 301);
  EXPECT_GT(relay.bound_of("adder"), 700ms);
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
  Leased relay{"SeldomAdder"};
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
  relay.run_until(505ms);
  lose_power_under_leases(relay, 80ms);
  relay.run_until(2s);
  outside.adder_throws_at = 53;
  relay.start_all();
  relay.run_for(1s);
  const ShardId shard = relay.find("counter").shard;
  ASSERT_EQ(relay.records<history::Quarantine>(shard).size(), 1U);
  EXPECT_GT(relay.records<history::Lease>(shard).back().bound, 585ms);
}

}  // namespace
}  // namespace tw::recovery
