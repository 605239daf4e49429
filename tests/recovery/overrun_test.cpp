#include <gtest/gtest.h>

#include "audit/listing.hpp"
#include "order/engine.hpp"
#include "protocol/client_frames.hpp"
#include "recovery/relay.hpp"

namespace tw::recovery {
namespace {

struct Impatient : Federate {
  struct State {
    bool hurried = false;
  };
  Input<std::uint64_t> count{this, "count"};
  Timer tick{this, "tick", {.period = 10ms}};

  void declare(Reactions<State>& react) const {
    react.on(tick).run([](State& state, Context self) {
      if (!std::exchange(state.hurried, true)) self.set_maxwait(0ms);
    });
  }
};

TEST(Overrun, TagsThatALowerMaxwaitMakesOverdueAreNotOverruns) {
  sim::Cluster cluster{R"(
[federate.counter]
type = "Counter"
[federate.impatient]
type = "Impatient"
maxwait = "100ms"
maxwait_range = ["0ms", "100ms"]
[[connect]]
from = "counter.count"
to = "impatient.count"
[[apart]]
federates = ["counter", "impatient"]
)",
                       catalog_of<Counter, Impatient>(), 2, 1};
  cluster.isolate(0);
  cluster.start_all();
  cluster.run_until(205ms);
  const ShardId shard = cluster.find("impatient").shard;
  EXPECT_EQ(cluster.records<history::Step>(shard).size(), 21U);
  EXPECT_TRUE(cluster.records<history::Overrun>(shard).empty());
  EXPECT_EQ(cluster.verify(false).violations.count, 0U);
}

/// The adder has a maxwait and no timer. Its sender is on another node.
class OverrunWithNoTimer : public testing::Test {
 protected:
  /// Of the tags after 500 ms.
  std::map<Time, history::OverrunCause> overruns() {
    relay_.run_until(3s);
    EXPECT_EQ(relay_.verify(false).violations.count, 0U);
    std::map<Time, history::OverrunCause> found;
    for (const history::Overrun& overrun : relay_.records<history::Overrun>(relay_.find("adder").shard)) {
      if (overrun.tag.time > 500ms) found[overrun.tag.time] = overrun.cause;
    }
    return found;
  }

  void expect_overruns_until(Time until, history::OverrunCause cause) {
    std::map<Time, history::OverrunCause> found = overruns();
    for (Time tag = 510ms; tag < until; tag += 10ms) {
      ASSERT_TRUE(found.contains(tag)) << tag.count();
      EXPECT_EQ(found[tag], cause);
    }
  }

  Relay relay_{R"(
    federate.counter = { type = "Counter", pin = 0 }
    federate.adder = { type = "Adder", pin = 1, maxwait = "25ms" }
    federate.recorder = { type = "Recorder", pin = 2 }
    connect = [{ from = "counter.count", to = "adder" }, { from = "adder", to = "recorder" }])",
               catalog_of<Counter, Adder, Recorder>(), 1};
};

TEST_F(OverrunWithNoTimer, IsRecordedForWhatWaitedThroughAPause) {
  relay_.run_until(505ms);
  relay_.host(1).pause();
  relay_.run_until(1505ms);
  relay_.host(1).resume();
  expect_overruns_until(1470ms, history::OverrunCause::frozen);
}

TEST_F(OverrunWithNoTimer, IsPutDownToThePauseThoughTheNodesTimeRanSlowInIt) {
  relay_.run_until(400ms);
  relay_.kill(1);
  relay_.host(1).clock_offset = 1500ms;
  relay_.start(1);
  relay_.run_until(500ms);
  relay_.host(1).clock_offset = {};
  relay_.run_until(2205ms);
  const Duration ahead = relay_.host(1).time_offset();
  relay_.host(1).pause();
  relay_.run_until(2505ms);
  relay_.host(1).resume();
  relay_.run_for(1ms);
  ASSERT_LT(relay_.host(1).time_offset(), ahead - 100ms);
  std::map<Time, history::OverrunCause> found = overruns();
  for (Time tag = 2210ms; tag < 2450ms; tag += 10ms)
    EXPECT_EQ(audit::to_text(found.at(tag)), "frozen") << tag.count();
}

TEST_F(OverrunWithNoTimer, IsRecordedForWhatWaitedThroughARestart) {
  relay_.run_until(505ms);
  relay_.kill(1);
  relay_.run_until(1505ms);
  relay_.start(1);
  expect_overruns_until(1400ms, history::OverrunCause::recovering);
}

TEST_F(OverrunWithNoTimer, IsNotMadeOfASendersCutThatEndsJustAfterARestart) {
  relay_.run_until(505ms);
  relay_.isolate(0);
  relay_.run_until(1455ms);
  relay_.kill(1);
  relay_.run_until(1505ms);
  relay_.start(1);
  relay_.run_until(1705ms);
  relay_.heal();
  EXPECT_TRUE(overruns().empty());
}

TEST_F(OverrunWithNoTimer, IsNotMadeOfALinkThatStaysDown) {
  relay_.run_until(505ms);
  relay_.kill(1);
  relay_.run_until(1505ms);
  relay_.isolate(0);
  relay_.start(1);
  relay_.run_until(2300ms);
  relay_.heal();
  EXPECT_TRUE(overruns().empty());
}

TEST_F(OverrunWithNoTimer, IsNotMadeOfASendersOwnPause) {
  relay_.run_until(505ms);
  relay_.host(0).pause();
  relay_.run_until(1s);
  relay_.host(1).pause();
  relay_.run_until(1500ms);
  relay_.host(1).resume();
  relay_.run_until(1505ms);
  relay_.host(0).resume();
  EXPECT_TRUE(overruns().empty());
}

TEST(Overrun, IsRecordedForAllOfABacklogThatTakesLongToRead) {
  const abi::Catalog catalog = catalog_of<Counter, Adder>();
  const sim::Cluster cluster{R"(federate.counter = { type = "Counter", pin = 0 }
                                federate.adder = { type = "Adder", pin = 1, maxwait = "20ms" }
                                connect = [{ from = "counter.count", to = "adder" }])",
                             catalog, 2, 1};
  const ShardSpec& shard = cluster.plan().shards[cluster.find("adder").shard];
  storage::SimShelf shelf;
  order::State state{shard, catalog, shelf};
  history::Writer batch;
  order::Engine engine{state, batch, 0ms};
  engine.set_time(5s);
  engine.excuse(history::OverrunCause::frozen, 4s);
  engine.set_stall({1s, 5s});
  for (Time tag = 1s; tag < 4s; tag += 100ms) {
    engine.set_time(engine.now() + 50ms);
    engine.set_passage(history::Passage{.sender = 0, .sent = tag, .arrived = engine.now()});
    engine.arrive(shard.inbound[0].first_channel, Tag{tag}, to_bytes(std::uint64_t{1}));
    engine.set_passage(std::nullopt);
    while (engine.run(engine.now())) {
    }
  }
  std::size_t overruns = 0;
  history::scan_records(batch.view(), [&](const history::Overrun& overrun) {
    ++overruns;
    EXPECT_EQ(overrun.held, 5s - overrun.tag.time);
    EXPECT_EQ(overrun.cause, history::OverrunCause::frozen);
  });
  EXPECT_EQ(overruns, 30U);
}

TEST(Overrun, IsRecordedForAClientsMessageThatWaitedThroughAPause) {
  Relay relay{R"(
    ingress.meter = { tags = "client" }
    federate.adder = { type = "Adder", maxwait = "25ms" }
    connect = [{ from = "meter", to = "adder", together = true }])",
              catalog_of<Adder>(), 1};
  relay.run_until(400ms);
  const Placement meter = relay.find("meter");
  const shard::ClientId client = relay.connect(meter.shard, relay.home_of("meter"), [](const auto&) {});
  relay.request(client, protocol::OpenSession{"meter", 1});
  relay.run_until(500ms);
  relay.host(relay.home_of("meter")).pause();
  relay.run_until(600ms);
  relay.request(
      client,
      protocol::publish_of(
          1, {{.federate = meter.federate, .payload = to_bytes(std::uint64_t{1}), .tag = Tag{600ms}}}));
  relay.run_until(1500ms);
  relay.host(relay.home_of("meter")).resume();
  relay.run_until(2s);
  const std::vector overruns = relay.records<history::Overrun>(meter.shard);
  ASSERT_EQ(overruns.size(), 1U);
  EXPECT_EQ(overruns[0].cause, history::OverrunCause::frozen);
}

struct Fidget : Federate {
  struct State {
    std::int64_t ticks = 0;
  };
  Timer tick{this, "tick", {.period = 10ms}};

  void declare(Reactions<State>& react) const {
    react.on(tick).run([](State& state, Context self) { self.set_maxwait(2ms - ++state.ticks * 1us); });
  }
};

TEST(Overrun, ALowerMaxwaitExcusesNoTagThatWasOverdueAlready) {
  sim::Cluster cluster{R"(
[federate.fidget]
type = "Fidget"
maxwait = "2ms"
maxwait_range = ["0ms", "2ms"]
)",
                       catalog_of<Fidget>(), 1, 1};
  cluster.start_all();
  cluster.run_until(5ms);
  cluster.host(0).pause();
  cluster.run_until(100ms);
  cluster.host(0).resume();
  cluster.run_until(200ms);
  EXPECT_EQ(cluster.records<history::Overrun>(0).size(), 9U);  // The ticks from 10 to 90 ms.
  EXPECT_EQ(cluster.verify(false).violations.count, 0U);
}

TEST(Overrun, AnOutageThatRunsIntoAnotherIsBlamedOnlyForItsOwnTags) {
  const sim::Cluster cluster{"[federate.counter]\ntype = \"Counter\"\nmaxwait = \"0ms\"\n",
                             catalog_of<Counter>(), 1, 1};
  storage::SimShelf shelf;
  const abi::Catalog catalog = catalog_of<Counter>();
  order::State state{cluster.plan().shards[0], catalog, shelf};
  history::Writer batch;
  order::Engine engine{state, batch, 15ms};
  engine.set_time(40ms);
  engine.excuse(history::OverrunCause::capped, 25ms);
  while (engine.run(40ms)) {
  }
  std::vector<history::OverrunCause> causes;
  history::scan_records(batch.view(),
                        [&](const history::Overrun& overrun) { causes.push_back(overrun.cause); });
  using enum history::OverrunCause;
  EXPECT_EQ(causes, (std::vector{recovering, recovering, capped, capped}));
}

/// Runs a counter whose 10 ms ticks take `work` each, and whose host stands still once, at tick `lost_at`.
/// Returns the causes of its overruns, each run of one cause as "CAUSE:COUNT".
std::string causes_of_overruns(Duration work, Time started, int lost_at, Duration lost) {
  const abi::Catalog catalog = catalog_of<Counter>();
  const sim::Cluster cluster{"[federate.counter]\ntype = \"Counter\"\nmaxwait = \"0ms\"\n", catalog, 1, 1};
  storage::SimShelf shelf;
  order::State state{cluster.plan().shards[0], catalog, shelf};
  history::Writer batch;
  order::Engine engine{state, batch, started};
  for (int tick = 0; tick < 120;) {
    const std::uint64_t before = engine.activity();
    const bool more = engine.run(engine.now());
    if (engine.activity() == before) {
      if (!more) engine.set_time(engine.next_wake());
      continue;
    }
    engine.set_time(engine.now() + work);
    if (++tick != lost_at) continue;
    engine.set_time(engine.now() + lost);
    engine.excuse(history::OverrunCause::frozen, lost);
  }
  std::vector<std::pair<std::string_view, int>> runs;
  history::scan_records(batch.view(), [&](const history::Overrun& overrun) {
    if (runs.empty() || runs.back().first != audit::to_text(overrun.cause))
      runs.emplace_back(audit::to_text(overrun.cause), 0);
    ++runs.back().second;
  });
  std::string text;
  for (const auto& [cause, count] : runs)
    text += fmt::format("{}{}:{}", text.empty() ? "" : " ", cause, count);
  return text;
}

TEST(Overrun, AFreezeExcusesOnlyTheTimeThatItTook) {
  EXPECT_EQ(causes_of_overruns(12ms, -10ms, 1, 8ms), "frozen:2 busy:117");
  EXPECT_EQ(causes_of_overruns(12ms, -10ms, 6, 3ms), "busy:117");
}

TEST(Overrun, ARecoveryExcusesOnlyTheTimeThatItTook) {
  EXPECT_EQ(causes_of_overruns(12ms, 35ms, 0, 0ms), "recovering:6 busy:114");
}

TEST(Overrun, AllThatQueuesBehindAnOutageIsPutDownToIt) {
  EXPECT_EQ(causes_of_overruns(5ms, -10ms, 6, 200ms), "frozen:38");
  EXPECT_EQ(causes_of_overruns(5ms, 200ms, 3, 2ms), "recovering:39 frozen:1");
}

TEST(Overrun, EachFreezeHasItsOwnGrace) {
  order::Excuses excuses;
  excuses.lose(history::OverrunCause::frozen, 40ms);
  EXPECT_EQ(excuses.cause_of(0ms, 55ms, 10ms), history::OverrunCause::frozen);
  EXPECT_EQ(excuses.cause_of(0ms, 56ms, 10ms), history::OverrunCause::busy);
  excuses.lose(history::OverrunCause::frozen, 40ms);
  EXPECT_EQ(excuses.cause_of(0ms, 105ms, 10ms), history::OverrunCause::frozen);
  excuses.rest(200ms);
  EXPECT_EQ(excuses.cause_of(200ms, 6ms, 10ms), history::OverrunCause::busy);
}

TEST(Overrun, ABoundExcusesNothingAtTheEdge) {
  const abi::Catalog catalog = catalog_of<Counter>();
  const sim::Cluster cluster{R"(federate.counter = { type = "Counter", count = 2, maxwait = "0ms" })",
                             catalog, 1, 1};
  ShardSpec shard = cluster.plan().shards[0];
  shard.edges = std::vector{1U};
  storage::SimShelf shelf;
  order::State state{shard, catalog, shelf};
  history::Writer batch;
  order::Engine engine{state, batch, -10ms};
  engine.bind({.bound = 1s, .edge_bound = Time::min()});
  engine.set_time(9ms);
  engine.excuse(history::OverrunCause::frozen, 19ms);
  while (engine.run(9ms)) {
  }
  std::vector<history::OverrunCause> causes;
  history::scan_records(batch.view(),
                        [&](const history::Overrun& overrun) { causes.push_back(overrun.cause); });
  EXPECT_EQ(causes, (std::vector{history::OverrunCause::recovering, history::OverrunCause::frozen}));
}

struct Listener : Federate {
  struct State {};
  Input<std::uint64_t> count{this, "count"};
  Timer tick{this, "tick", {.period = 1s}};

  void declare(Reactions<State>& react) const {
    react.on_any(tick, count).run([](State& /*state*/) {});
  }
};

TEST(Overrun, ABoundThatHasLetGoIsNotBlamedForAFreeze) {
  const abi::Catalog catalog = catalog_of<Listener>();
  const sim::Cluster cluster{R"(ingress.port = { tags = "client" }
                                federate.listener = { type = "Listener", maxwait = "15ms", timers.tick.period = "10ms" }
                                connect = [{ from = "port", to = "listener" }])",
                             catalog, 1, 1};
  const ShardSpec& shard = cluster.plan().shards[0];
  storage::SimShelf shelf;
  order::State state{shard, catalog, shelf};
  history::Writer batch;
  order::Engine engine{state, batch, -10ms};
  engine.bind({.bound = 5ms, .edge_bound = Time::min()});
  engine.promise(cluster.find("port").federate, Tag{5ms});
  engine.set_time(100ms);
  engine.excuse(history::OverrunCause::frozen, 100ms);
  for (const Time now : {100ms, 115ms}) {
    engine.set_time(now);
    while (engine.run(now)) {
    }
  }
  std::map<Time, history::OverrunCause> causes;
  history::scan_records(batch.view(),
                        [&](const history::Overrun& overrun) { causes[overrun.tag.time] = overrun.cause; });
  EXPECT_EQ(causes.at(0ms), history::OverrunCause::recovering);
  EXPECT_EQ(causes.at(10ms), history::OverrunCause::frozen);
}

/// A listener waits 21 ms for tag 0. At 20 ms a tick begins that keeps the shard busy for 30 ms.
class LongSweep : public testing::Test {
 protected:
  /// Returns when the listener ran.
  Time run(Time message_arrives) {
    const ShardSpec& shard = cluster_.plan().shards[cluster_.find("listener").shard];
    order::State state{shard, catalog_, shelf_};
    history::Writer batch;
    order::Engine engine{state, batch, 0ms};
    while (engine.run(0ms)) {
    }
    const order::Member& listener = state.members[cluster_.find("listener").federate];
    Time now = 20ms;
    for (; listener.floor == Tag{} && now < 1s; now += 100us) {
      engine.set_time(now);
      if (now == message_arrives)
        engine.arrive(shard.inbound[0].first_channel, {}, to_bytes(std::uint64_t{1}));
      engine.run(now);
    }
    return engine.now();
  }

  const abi::Catalog catalog_ = catalog_of<Counter, Listener>();
  storage::SimShelf shelf_;
  const sim::Cluster cluster_{R"(
    federate.crowd = { type = "Counter", count = 300, pin = 0, maxwait = "1ms", timers.tick.offset = "20ms" }
    federate.source = { type = "Counter", pin = 1 }
    federate.listener = { type = "Listener", pin = 0, maxwait = "21ms" }
    connect = [{ from = "source.count", to = "listener.count" }]
  )",
                              catalog_, 2, 1};
};

TEST_F(LongSweep, DoesNotHoldUpATimeout) { EXPECT_EQ(run(forever), 21ms); }

TEST_F(LongSweep, DoesNotHoldUpAMessageThatCameJustInTime) { EXPECT_EQ(run(20500us), 20500us); }

}  // namespace
}  // namespace tw::recovery
