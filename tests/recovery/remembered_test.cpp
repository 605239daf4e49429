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

/// The adder has failed on its home node, which has then followed another leader for a while.
class Barred : public testing::Test {
 protected:
  Barred() {
    relay_.run_until(500ms);
    bar();
    relay_.run_until(1s);
    in_quarantine_ = relay_.history(adder_.shard).back().index;
    set_drained(true);
    relay_.run_until(2s);
    EXPECT_NE(relay_.leader_of(adder_.shard), home_.node);
    EXPECT_EQ(relay_.status_of("adder").quarantined.size(), 1U);
  }

  void bar(std::optional<order::BarDate> date = {}) {
    relay_.host(home_.node).post(home_.worker, [=, this](shard::Worker& worker) {
      worker.bar(adder_.shard, adder_.federate, {"it hung"}, date);
    });
  }

  void set_drained(bool drained) {
    relay_.host(home_.node).post(home_.worker, [=](shard::Worker& worker) { worker.set_drained(drained); });
  }

  void release() { ASSERT_TRUE(relay_.ask(adder_.shard, protocol::Release{adder_.federate})); }

  bool is_quarantined_once_home() {
    set_drained(false);
    relay_.run_until(40s);
    EXPECT_EQ(relay_.leader_of(adder_.shard), home_.node);
    return !relay_.status_of("adder").quarantined.empty();
  }

  Relay relay_{3, "retention.replay_window = '1s'\n"};
  const Placement adder_ = relay_.find("adder");
  const WorkerAddress home_ = relay_.plan().shards[adder_.shard].copies[0];
  Index in_quarantine_ = 0;
};

TEST_F(Barred, ACopyThatIsCutOffUntilTheReleaseIsTrimmedStillHonoursIt) {
  relay_.isolate(home_.node);
  release();
  relay_.run_until(25s);
  relay_.heal();
  ASSERT_FALSE(is_quarantined_once_home());
  relay_.expect_exact(41s, 4101);
}

TEST_F(Barred, ANodeThatRestartsItselfAfterTheReleaseStillHonoursIt) {
  release();
  relay_.run_until(3s);
  relay_.kill(home_.node);
  relay_.start(home_.node);
  bar(order::BarDate{in_quarantine_, true});
  ASSERT_FALSE(is_quarantined_once_home());
  relay_.expect_exact(41s, 4101);
}

TEST_F(Barred, AFailureAfterTheReleaseOutlastsRoundsThatKnowNothingOfIt) {
  release();
  relay_.run_until(3s);
  bar();
  relay_.isolate(home_.node);
  relay_.run_until(25s);
  relay_.heal();
  EXPECT_TRUE(is_quarantined_once_home());
}

}  // namespace
}  // namespace tw::recovery
