// What a shard has once been told still holds after a failover.

#include "recovery/relay.hpp"

namespace tw::recovery {
namespace {

struct Retiring : Federate {
  struct State {};
  Timer once{this, "once", {.offset = 100ms}};
  Timer tick{this, "tick", {.period = 10ms}};
  Output<std::uint64_t> count{this, "count"};

  void declare(Reactions<State>& react) const {
    react.on(tick).writes(count).run([](Writer<std::uint64_t> out) { out.set(1); });
    react.on(once).run([](Context context) { context.end_stream(); });
  }
};

struct Hourly : Federate {
  struct State {};
  Timer tick{this, "tick", {.offset = 500ms, .period = 1h}};
  Output<std::uint64_t> count{this, "count"};

  void declare(Reactions<State>& react) const {
    react.on(tick).writes(count).run([](Writer<std::uint64_t> out) { out.set(1); });
  }
};

struct Reader : Federate {
  struct State {};
  Timer tick{this, "tick", {.period = 10ms}};
  Input<std::uint64_t> count{this, "count"};

  void declare(Reactions<State>& react) const {
    react.on(tick).run([](State& /*state*/) {});
    react.on(count).run([](State& /*state*/) {});
  }
};

void expect_the_reader_to_outlive(const std::string& sender) {
  for (const Duration between_rounds : {Duration{100ms}, Duration{1h}}) {
    sim::Cluster cluster{"federate.retiring = { type = '" + sender + R"(', pin = 3, copies = 1 }
federate.reader = { type = "Reader", pin = 0, complete = true }
connect = [{ from = "retiring", to = "reader" }]
)",
                         catalog_of<Retiring, Hourly, Reader>(), 6, 3};
    const ShardId shard = cluster.find("reader").shard;
    ASSERT_EQ(std::ranges::count(cluster.plan().shards[shard].copies, 3U, &WorkerAddress::node), 0);
    cluster.options.snapshot_interval = between_rounds;
    cluster.start_all();
    cluster.run_until(1s);
    cluster.kill(3);
    cluster.run_until(2s);
    const NodeId leader = cluster.leader_of(shard).value();
    cluster.kill(leader);
    cluster.start(leader);
    cluster.run_until(6s);
    const auto status = std::get<protocol::ShardStatus>(cluster.ask(shard, protocol::GetStatus{}).value());
    EXPECT_GT(status.furthest.time, 5s);
  }
}

TEST(Remembered, AnEndOfStreamOutlivesItsSenderAndAFailover) { expect_the_reader_to_outlive("Retiring"); }

TEST(Remembered, APromiseOfALongSilenceOutlivesItsSenderAndAFailover) {
  expect_the_reader_to_outlive("Hourly");
}

TEST(Remembered, AReleaseLiftsTheBarOfACopyThatTakesOverMuchLater) {
  Relay relay{3};
  const Placement adder = relay.find("adder");
  relay.run_until(500ms);
  for (const WorkerAddress copy : relay.plan().shards[adder.shard].copies) {
    relay.host(copy.node).post(
        copy.worker, [=](shard::Worker& worker) { worker.bar(adder.shard, adder.federate, {"it hung"}); });
  }
  relay.run_until(1s);
  ASSERT_EQ(relay.status_of("adder").quarantined.size(), 1U);
  ASSERT_TRUE(relay.ask(adder.shard, protocol::Release{adder.federate}));
  relay.run_until(4s);
  ASSERT_TRUE(relay.status_of("adder").quarantined.empty());
  relay.kill(relay.leader_of(adder.shard).value());
  relay.run_until(6s);
  EXPECT_TRUE(relay.status_of("adder").quarantined.empty());
  relay.expect_exact(7s, 701);
}

}  // namespace
}  // namespace tw::recovery
