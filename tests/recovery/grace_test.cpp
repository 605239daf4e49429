// How long the tags of an outage wait for their inputs once it is over.

#include <gmock/gmock.h>

#include "base/overloaded.hpp"
#include "base/text.hpp"
#include "order/grace.hpp"
#include "recovery/relay.hpp"

namespace tw::recovery {
namespace {

struct WaitingGuard : Federate {
  struct State {};
  Input<std::uint64_t> count{this, "count"};
  Timer tick{this, "tick", {.period = 100ms}};

  void declare(Reactions<State>& react) const {
    react.on_any(count, tick).run([](State& /*state*/) {});
  }
};

class GuardedSite : public sim::Cluster {
 public:
  GuardedSite(std::string_view maxwait, std::uint32_t copies)
      : sim::Cluster(fmt::format(R"(
federate.counter = {{ type = "Counter" }}
federate.guard = {{ type = "WaitingGuard", maxwait = "{}" }}
connect = [{{ from = "counter.count", to = "guard.count" }}]
apart = [{{ federates = ["counter", "guard"] }}]
)",
                                 maxwait),
                     catalog_of<Counter, WaitingGuard>(), 3, copies) {}

  ShardId guarded() { return find("guard").shard; }
  sim::Host& guards_host() { return host(leader_of(guarded()).value()); }

  /// When the guard ran each tag.
  std::map<Time, Time> steps() {
    std::map<Time, Time> ran;
    Time clock{};
    for (const storage::Entry& entry : history(guarded())) {
      history::scan_batch(*entry.payload,
                          Overloaded{[&](const history::ClockReading& reading) { clock = reading.now; },
                                     [&](const history::Step& step) { ran[step.tag.time] = clock; }});
    }
    return ran;
  }
};

TEST(Grace, IsNotRenewedByEachPause) {
  GuardedSite site{"30ms", 1};
  site.out_of_reach = site.guarded();
  site.start_all();
  site.run_until(1005ms);
  while (site.now() < 4s) {
    site.guards_host().pause();
    site.run_for(92ms);
    site.guards_host().resume();
    site.run_for(8ms);
  }
  site.run_until(5s);
  const std::map<Time, Time> steps = site.steps();
  ASSERT_TRUE(steps.contains(4s));
  for (const auto& [tag, ran] : steps) EXPECT_LE(ran - tag, 30ms + 2 * 100ms) << to_text(tag);
}

TEST(Grace, AddsNothingToAMaxwaitThatOutlastsATakeover) {
  GuardedSite site{"1s", 3};
  site.out_of_reach = site.guarded();
  site.start_all();
  site.run_until(2010ms);
  site.kill(site.leader_of(site.guarded()).value());
  site.run_until(5s);
  const std::map<Time, Time> steps = site.steps();
  for (Time tag = 1200ms; tag < 3s; tag += 100ms) EXPECT_LE(steps.at(tag) - tag, 1005ms) << to_text(tag);
}

TEST(Grace, LetsASenderThatIsUpBeHeardAfterATakeoverOnASlowDisk) {
  GuardedSite site{"30ms", 3};
  site.start_all();
  site.run_until(1s);
  const NodeId leader = site.leader_of(site.guarded()).value();
  const NodeId sender = site.leader_of(site.find("counter").shard).value();
  for (NodeId node = 0; node < 3; ++node) site.host(node).fastest_sync = site.host(node).slowest_sync = 7ms;
  ASSERT_NE(leader, sender);
  site.kill(leader);
  site.run_until(2s);
  ASSERT_TRUE(site.steps().contains(1500ms));
  EXPECT_THAT(site.records<history::Timeout>(site.guarded()), testing::IsEmpty());
}

/// It takes 0.9 ms for each message.
struct Filter : Federate {
  struct State {};
  Input<std::uint64_t> raw{this, "raw"};
  Output<std::uint64_t> count{this, "count"};

  static inline sim::Timeline* timeline = nullptr;

  void declare(Reactions<State>& react) const {
    react.on(raw).writes(count).run([](Event<std::uint64_t> value, Writer<std::uint64_t> out) {
      timeline->spend(900us);
      out.set(*value);
    });
  }
};

TEST(Grace, IsNotGivenToANeighbourThatWorksOffABacklog) {
  sim::Cluster cluster{R"(
federate.counter = { type = "Counter", pin = 0 }
federate.filter = { type = "Filter", pin = 1 }
federate.guard = { type = "WaitingGuard", maxwait = "25ms", pin = 1 }
connect = [{ from = "counter.count", to = "filter.raw" }, { from = "filter.count", to = "guard.count" }]
)",
                       catalog_of<Counter, Filter, WaitingGuard>(), 2, 1};
  Filter::timeline = &cluster.timeline;
  const ShardId shard = cluster.find("guard").shard;
  ASSERT_EQ(cluster.find("filter").shard, shard);
  cluster.out_of_reach = shard;
  cluster.start_all();
  cluster.run_until(5s);
  cluster.out_of_reach.reset();
  cluster.run_until(8s);
  EXPECT_GT(cluster.records<history::Tardy>(shard).size(), 400U);
  for (const history::Overrun& overrun : cluster.records<history::Overrun>(shard))
    EXPECT_LT(overrun.held, 20ms) << to_text(overrun.tag);
}

TEST(Grace, IsOneHopWhileABudgetCanStillBeMet) {
  order::Grace grace{4ms};
  const order::Input input{};
  grace.take_over(1020ms);
  grace.listen_from(1023ms);
  EXPECT_EQ(grace.deadline(input, 1000ms, 17ms, 1023ms, 17ms), 1027ms);
  EXPECT_EQ(grace.deadline(input, 900ms, 17ms, 1023ms, 17ms), 1035ms);
  EXPECT_EQ(grace.deadline(input, 1000ms, 17ms, 1023ms), 1035ms);
}

TEST(Grace, LastsWhileASenderAdvancesForOneMaxwaitAtMost) {
  order::Grace grace{4ms};
  order::Input silent;
  order::Input advancing;
  grace.take_over(10s);
  EXPECT_EQ(grace.deadline(silent, 1s, 100ms, 10s), 10100ms);
  grace.listen_from(10005ms);
  for (Time now = 10005ms; now < 10100ms; now += 10ms) {
    advancing.known = advancing.known.next();
    EXPECT_EQ(grace.deadline(advancing, 1s, 100ms, now), std::min<Time>(now + 12ms, 10100ms));
    silent.known = silent.known.next();
    grace.note_timeout(silent);
    EXPECT_EQ(grace.deadline(silent, 1s, 100ms, now), 10017ms);
  }
}

}  // namespace
}  // namespace tw::recovery
