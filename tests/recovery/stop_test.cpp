#include "client/stop_tally.hpp"
#include "recovery/relay.hpp"

namespace tw::recovery {
namespace {

struct Sentry : Federate {
  struct State {};
  Timer tick{this, "tick", {.period = 20ms}};
  Input<int> sensor{this, "sensor"};

  void declare(Reactions<State>& react) const {
    react.on(tick).run([] {});
    react.on(sensor).run([](Event<int> /*reading*/) {});
  }
};

TEST(Stop, IsReachedWhenTheLastTicksAreSkipped) {
  sim::Cluster site{R"(
ingress.sensor = { tags = "client", pin = 0 }
federate.sentry = { type = "Sentry", maxwait = "2s", timers.tick.skip = true, pin = 0 }
connect = [{ from = "sensor", to = "sentry.sensor" }]
)",
                    catalog_of<Sentry>(), 1, 1};
  site.start_all();
  site.run_until(400ms);
  site.attend_stops();
  const auto is_done = [&] {
    return std::ranges::all_of(site.propose_stop({510ms}), &protocol::ShardStatus::drained);
  };
  ASSERT_FALSE(is_done());
  site.run_until(1s);
  ASSERT_FALSE(is_done());
  site.host(0).pause();
  site.run_for(200ms);
  site.host(0).resume();
  site.run_until(5s);
  EXPECT_TRUE(is_done());
}

TEST(Stop, AShardsActivityChangesWithItsWorkAndNotWithItsLeader) {
  Relay relay{3};
  ASSERT_TRUE(relay.stop_at({500ms}));
  const protocol::ShardStatus first = relay.status_of("adder");
  relay.kill(relay.home_of("adder"));
  relay.run_for(2s);
  const protocol::ShardStatus second = relay.status_of("adder");
  EXPECT_GT(second.term, first.term);
  EXPECT_TRUE(second.drained);
  EXPECT_EQ(second.activity, first.activity);

  ASSERT_TRUE(relay.stop_at({3s}));
  EXPECT_NE(relay.status_of("adder").activity, first.activity);
}

TEST(Stop, ALeaderThatHasBeenDeposedUnawaresConfirmsNothing) {
  // With no budget, a leader that is cut off goes on for half a second after the next is elected.
  const std::string file = relay_file();
  Relay relay{file.substr(0, file.find("[budget")), catalog_of<Counter, Adder, Recorder>(), 3};
  relay.set_lag("counter", 1s);
  relay.set_lag("adder", 3s);
  relay.run_until(100ms);
  const std::vector<ShardSpec>& shards = relay.plan().shards;
  client::StopTally tally{relay.ticking(), relay.decider(), Tag{}, 100ms};
  std::vector<bool> connected(shards.size());
  const auto look = [&](ShardId shard, NodeId node) {
    const auto reply =
        relay.ask(shard, node, connected[shard] ? tally.ask(shard) : protocol::GetStatus{}, 20ms);
    const auto* status = reply ? std::get_if<protocol::ShardStatus>(&*reply) : nullptr;
    const bool serving = status != nullptr && status->serving;
    if (serving) connected[shard] ? tally.answered(shard, *status) : tally.connected(shard, *status);
    connected[shard] = serving;
  };
  // The adder's first leader never hears of the one message, which the second then takes.
  for (; relay.now() < 2500ms; relay.run_for(5ms)) {
    if (relay.now() > 900ms) relay.isolate(relay.home_of("adder"));
    for (const ShardSpec& shard : shards) look(shard.id, shard.copies[0].node);
    ASSERT_FALSE(tally.complete()) << "with " << outside.sums.size() << " sums";
  }
  for (; !tally.complete(); relay.run_for(5ms)) {
    ASSERT_LT(relay.now(), 10s);
    for (const ShardSpec& shard : shards) look(shard.id, relay.leader_of(shard.id).value());
  }
  EXPECT_EQ(outside.sums.size(), 1U);
}

}  // namespace
}  // namespace tw::recovery
