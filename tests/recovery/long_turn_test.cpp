// No piece of the runtime's own work keeps a thread from a punctual federate.

#include <gmock/gmock.h>

#include "protocol/client_frames.hpp"
#include "recovery/relay.hpp"

namespace tw::recovery {
namespace {

TEST(LongTurn, ASinkThatIsGivenABacklogLetsOthersRunMeanwhile) {
  sim::Cluster cluster{R"(
federate.bystander = { type = "Counter", pin = 0, maxwait = "0ms", timers.tick.period = "1ms" }
federate.counter = { type = "Counter", pin = 1, timers.tick = { period = "1ms", skip = false } }
federate.recorder = { type = "Recorder", pin = 0, deadline = "1s" }
connect = [{ from = "counter.count", to = "recorder.sum" }]
)",
                       catalog_of<Counter, Recorder>(), 2, 1};
  ASSERT_EQ(cluster.find("recorder").shard, cluster.find("bystander").shard);
  outside = {};
  cluster.set_costs(sim::Costs::measured().with_federates_times(500));
  cluster.start_all();
  cluster.run_until(100ms);
  cluster.isolate(1);
  cluster.run_until(3s);
  cluster.heal();
  cluster.run_until(4s);
  ASSERT_TRUE(cluster.stop_at({4100ms}));
  EXPECT_THAT(cluster.happenings.overruns, testing::IsEmpty());
  ASSERT_EQ(outside.sums.size(), 4101U);
  for (const auto& [tag, count] : outside.sums) ASSERT_EQ(count, tag.time / 1ms + 1);
}

struct Hermit : Federate {
  struct State {};
  Timer tick{this, "tick", {.period = 1ms}};

  void declare(Reactions<State>& react) const {
    react.on(tick).run([](State&) {});
  }
};

TEST(LongTurn, AnHeirReplaysStepsThatNobodyWaitedForInShortTurns) {
  sim::Cluster cluster{R"(federate.hermit = { type = "Hermit", count = 30, maxwait = "10ms" }
                          together = [{ federates = "hermit" }])",
                       catalog_of<Hermit>(), 3, 3};
  cluster.set_costs(sim::Costs::measured().with_federates_times(100));
  cluster.options.snapshot_interval = 50ms;
  cluster.start_all();
  cluster.run_until(1s);
  std::size_t busy_threads = 0;
  for (NodeId node = 0; node < 3; ++node) {
    for (const auto& [worker, usage] : cluster.host(node).usage()) {
      EXPECT_LT(usage.longest_turn, history::hold_tolerance);
      busy_threads += usage.worked > 300ms ? 1 : 0;
    }
  }
  EXPECT_EQ(busy_threads, 2U);
}

struct Reader : Federate {
  struct State {};
  Input<std::string> text{this, "text"};

  void declare(Reactions<State>& react) const {
    react.on(text).run([](State&, const Event<std::string>&) {});
  }
};

TEST(LongTurn, AFloodFromAClientIsSpreadOverSmallEntries) {
  sim::Cluster cluster{R"(
ingress.door = { pin = 0 }
federate.reader = { type = "Reader", pin = 0, maxwait = "1s" }
connect = [{ from = "door", to = "reader.text" }]
)",
                       catalog_of<Reader>(), 1, 1};
  cluster.host(0).log_options = {};
  cluster.start_all();
  cluster.run_until(100ms);
  const Placement door = cluster.find("door");
  std::uint64_t saved = 0;
  const auto client = cluster.connect(door.shard, 0, [&](const std::optional<protocol::Reply>& reply) {
    if (const auto* answer = std::get_if<protocol::Saved>(&reply.value())) saved = answer->through;
  });
  cluster.request(client, protocol::OpenSession{"flood"});
  cluster.run_for(50ms);
  constexpr std::uint64_t messages = 300;
  for (std::uint64_t number = 1; number <= messages; ++number)
    cluster.request(client,
                    protocol::publish_of(number, {{door.federate, to_bytes(std::string(100'000, 'x'))}}));
  cluster.run_for(500ms);
  EXPECT_EQ(saved, messages);
  for (const storage::Entry& entry : cluster.history(door.shard)) ASSERT_LT(entry.payload->size(), 2U << 20U);
}

}  // namespace
}  // namespace tw::recovery
