// What a shard takes on is bounded, and no bound holds it for good.

#include <gmock/gmock.h>

#include "protocol/client_frames.hpp"
#include "recovery/relay.hpp"

namespace tw::recovery {
namespace {

constexpr std::uint64_t mebibyte = std::uint64_t{1} << 20U;

struct Feeder : Federate {
  struct Params {
    std::uint32_t bytes = 500;
  };
  struct State {};
  Timer tick{this, "tick", {.period = 10ms}};
  Output<std::string> load{this, "load"};

  void declare(Reactions<State, Params>& react) const {
    react.on(tick).writes(load).run([](State&, const Params& params, Writer<std::string> out) {
      out.set(std::string(params.bytes, 'x'));
    });
  }
};

/// Counts what it is sent, and says so each second.
struct Scales : Federate {
  struct State {
    std::uint64_t loads = 0;
  };
  WideInput<std::string> load{this, "load"};
  Timer close{this, "close", {.period = 1s}};
  Output<std::uint64_t> sum{this, "sum"};

  void declare(Reactions<State>& react) const {
    react.on(load).run([](State& state, const Event<std::string>&) { ++state.loads; });
    react.on(close).writes(sum).run([](State& state, Writer<std::uint64_t> out) { out.set(state.loads); });
  }
};

class Yard : public sim::Cluster {
 public:
  Yard(const std::string& file, std::uint32_t nodes, std::uint32_t copies)
      : sim::Cluster(file, catalog_of<Feeder, Scales, Recorder>(), nodes, copies) {
    outside = {};
    for (NodeId node = 0; node < nodes; ++node) host(node).log_options = {};
    start_all();
  }

  protocol::ShardStatus status_of(std::string_view federate) {
    return std::get<protocol::ShardStatus>(ask(find(federate).shard, protocol::GetStatus{}).value());
  }

  Time next_event_of(std::string_view federate) {
    const auto [shard, position] = find(federate);
    return std::get<protocol::Explanation>(ask(shard, protocol::Explain{position}).value())
        .federate.event.time;
  }

  /// The last sum is that of so many loads in every 10 ms, and none before it is missing.
  void expect_exact(std::uint64_t loads) {
    ASSERT_FALSE(outside.sums.empty());
    const auto [tag, sum] = *outside.sums.rbegin();
    EXPECT_GE(tag.time, now() - 1500ms);
    EXPECT_EQ(sum, loads * (tag.time / 10ms + 1));
    EXPECT_EQ(outside.sums.size(), tag.time / 1s + 1);
    EXPECT_EQ(outside.contradictions, 0U);
    for (const sim::Happenings::Entry& halt : happenings.halts) ADD_FAILURE() << halt.text;
  }
};

const std::string weighing = R"(
[federate.recorder]
type = "Recorder"
pin = 0
[[connect]]
from = "feeder.load"
to = "scales.load"
[[connect]]
from = "scales.sum"
to = "recorder.sum"
)";

TEST(Credit, ALedgerThatFilledUpWaitingForADeadNodeGoesOnThoughItsSubscriberHadNothingToAcknowledge) {
  Yard yard{R"(
retention = { replay_window = "200ms", quota = "2MiB" }
federate.feeder = { type = "Feeder", count = 2, pin = { start = 1, step = 1 } }
federate.scales = { type = "Scales", pin = 0 }
subscriber.books.from = "scales.sum"
)" + weighing,
            3, 1};
  shard::ClientId client = 0;
  client = yard.connect(yard.find("scales").shard, 0, [&](const std::optional<protocol::Reply>& reply) {
    const auto* news = std::get_if<protocol::Messages>(&reply.value());
    if (news != nullptr && !news->messages.empty())
      yard.request(client, protocol::Acknowledge{news->messages.back().after});
  });
  yard.run_until(500ms);
  yard.request(client, protocol::Subscribe{.durable = "books"});
  yard.run_until(2500ms);
  yard.kill(2);
  yard.run_until(100s);
  ASSERT_GE(yard.status_of("scales").stored_bytes, 2 * mebibyte);
  yard.start(2);
  yard.run_until(130s);
  yard.expect_exact(2);
  EXPECT_LT(yard.status_of("scales").stored_bytes, mebibyte);
}

TEST(Credit, ACatchUpGoesAtThePaceOfItsSlowestReaderAndFillsNoDisk) {
  // The scales also wait for a feeder whose slow disk lets it catch up at a few times the clock.
  Yard yard{R"(
retention.replay_window = "200ms"
[federate.feeder]
type = "Feeder"
count = 2
pin = { start = 1, step = 1 }
params.bytes = 20000
[federate.scales]
type = "Scales"
pin = 0
complete = true
[budget.soon]
federates = "scales"
within = "500ms"
)" + weighing,
            3, 1};
  yard.run_until(5s);
  for (NodeId node = 0; node < 3; ++node) yard.kill(node);
  yard.run_for(150s);
  yard.host(2).fastest_sync = yard.host(2).slowest_sync = 200ms;
  yard.start_all();
  Duration longest_lead{};
  for (const Time end = yard.now() + 60s; yard.now() < end;) {
    yard.run_for(1s);
    longest_lead = std::max(
        longest_lead, yard.status_of("feeder[0]").furthest.time - yard.status_of("scales").furthest.time);
  }
  // The outage is 300 MB from each feeder.
  EXPECT_LT(longest_lead, 20s);
  yard.host(2).fastest_sync = yard.host(2).slowest_sync = 1ms;
  yard.run_for(2s);
  yard.expect_exact(2);
}

TEST(Credit, AReaderThatIsBehindHoldsOnlyItsOwnSenders) {
  // The first scales wait for a feeder with a slow disk. The second have nothing to do with either.
  Yard yard{R"(
retention.replay_window = "200ms"
[federate.feeder]
type = "Feeder"
count = 2
pin = { start = 0, step = 1 }
params.bytes = 20000
[federate.scales]
type = "Scales"
pin = 0
[federate.neighbour]
type = "Feeder"
pin = 0
[federate.own_scales]
type = "Scales"
pin = 0
[[connect]]
from = "neighbour.load"
to = "own_scales.load"
)" + weighing,
            2, 1};
  yard.run_until(5s);
  for (NodeId node = 0; node < 2; ++node) yard.kill(node);
  yard.run_for(150s);
  yard.host(1).fastest_sync = yard.host(1).slowest_sync = 200ms;
  yard.start_all();
  yard.run_for(5s);
  ASSERT_EQ(yard.find("own_scales").shard, yard.find("scales").shard);
  EXPECT_LT(yard.next_event_of("feeder[0]"), yard.now() - 50s);
  EXPECT_GT(yard.next_event_of("own_scales"), yard.now() - 100ms);
}

/// A guard with a maxwait reads a feeder whose other reader, in another shard, catches up slowly.
class GuardedYard : public Yard {
 public:
  GuardedYard()
      : Yard(R"(
retention.replay_window = "200ms"
federate.feeder = { type = "Feeder", pin = 0, params.bytes = 20000, timers.tick.skip = false }
federate.guard = { type = "Scales", pin = 0, maxwait = "20ms", timers.close.skip = false }
federate.slow = { type = "Feeder", pin = 2, copies = 1, params.bytes = 20000, timers.tick.skip = false }
federate.scales = { type = "Scales", pin = 1 }
together = [{ federates = ["feeder", "guard"] }]
connect = [{ from = "feeder.load", to = "guard.load" }, { from = "feeder.load", to = "scales.load" },
           { from = "slow.load", to = "scales.load" }]
budget.soon = { federates = ["scales", "guard"], within = "500ms" }
)",
             3, 3) {
    run_until(2s);
  }

  void black_out(Duration outage) {
    for (NodeId node = 0; node < 3; ++node) lose_power(node);
    run_for(outage);
    host(2).fastest_sync = host(2).slowest_sync = 200ms;
    start_all();
  }
};

TEST(Credit, AReaderThatIsBehindHoldsNoFederateWithAMaxwait) {
  GuardedYard yard;
  // Or the feeder, whose steps are free, may be through before its reader has said anything.
  for (const NodeId node : {0U, 1U}) yard.host(node).fastest_sync = yard.host(node).slowest_sync = 40ms;
  yard.black_out(80s);
  yard.run_for(3s);
  EXPECT_LT(yard.next_event_of("feeder"), yard.now() - 10s);
  EXPECT_GT(yard.next_event_of("guard"), yard.now() - 100ms);
}

TEST(Credit, AReaderThatIsBehindHoldsNoSenderShortOfABound) {
  GuardedYard yard;
  yard.black_out(80s);
  // The new leader's first lease covers the guard, though that is far behind.
  yard.run_for(15ms);
  yard.black_out(1s);
  yard.run_for(3s);
  EXPECT_GT(yard.next_event_of("guard"), yard.now() - 100ms);
}

TEST(Credit, AFullShardThatHasStoppedLetsItsSendersDrain) {
  Yard yard{R"(
retention = { replay_window = "200ms", quota = "64KiB" }
federate.feeder = { type = "Feeder", timers.tick.period = "1s" }
federate.scales = { type = "Scales", pin = 0, maxwait = "20ms" }
federate.filler = { type = "Feeder", pin = 0, maxwait = "20ms" }
connect = [{ from = "feeder.load", to = "scales.load" }]
subscriber.absent.from = "filler.load"
)",
            3, 3};
  yard.run_until(3s);
  ASSERT_TRUE(yard.stop_at({3100ms}));
  yard.run_until(4600ms);
  ASSERT_GE(yard.status_of("scales").stored_bytes, 64U << 10U);
  // The next leader must read its log to learn that it owes nothing.
  const NodeId leader = yard.leader_of(yard.find("feeder").shard).value();
  ASSERT_NE(leader, 0U);
  yard.kill(leader);
  yard.run_for(2s);
  EXPECT_TRUE(yard.status_of("feeder").drained);
}

TEST(Credit, ManyBusyLinksCannotBuryALeaderWhoseDiskHasStalled) {
  constexpr std::uint32_t links = 17;
  Yard yard{fmt::format(R"(
retention.replay_window = "200ms"
federate.feeder = {{ type = "Feeder", count = {}, params.bytes = 200000, pin = {{ start = 1, step = 1 }} }}
federate.scales = {{ type = "Scales", pin = 0 }}
)",
                        links) +
                weighing,
            links + 1, 1};
  yard.run_until(100ms);
  yard.host(0).fastest_sync = yard.host(0).slowest_sync = 1200ms;
  yard.run_until(1200ms);
  EXPECT_LT(yard.status_of("scales").uncommitted_bytes, 80 * mebibyte);
  EXPECT_THAT(yard.status_of("scales").unheard, testing::IsEmpty());
  yard.host(0).fastest_sync = yard.host(0).slowest_sync = 1ms;
  yard.run_until(2400ms);
  yard.expect_exact(links);
}

TEST(Credit, ALinkThatHasFallenBehindOnALongPathCatchesUp) {
  // 100 MB a second, with 20 ms each way.
  Yard yard{R"(
retention.replay_window = "200ms"
federate.feeder = { type = "Feeder", count = 2, params.bytes = 500000, pin = 1 }
federate.scales = { type = "Scales", pin = 0 }
)" + weighing,
            2, 1};
  yard.fabric.weather.delay = 20ms;
  yard.run_until(200ms);
  yard.isolate(1);
  yard.run_for(700ms);
  yard.heal();
  yard.run_until(3100ms);
  EXPECT_GT(yard.status_of("scales").furthest.time, 3s);
  yard.expect_exact(2);
}

}  // namespace
}  // namespace tw::recovery
