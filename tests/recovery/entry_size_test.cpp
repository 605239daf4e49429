// Nothing that users do, and no stall, may make a batch outgrow a log entry.

#include <gmock/gmock.h>

#include "history/room.hpp"
#include "order/engine.hpp"
#include "recovery/relay.hpp"

namespace tw::recovery {
namespace {

using testing::ElementsAre;
using testing::Field;
using testing::HasSubstr;

constexpr std::size_t mib = std::size_t{1} << 20U;

struct WideCamera : Federate {
  struct State {};
  Timer tick{this, "tick", {.period = 1s}};
  WideOutput<std::string> frame{this, "frame"};

  void declare(Reactions<State>& react) const {
    react.on(tick).writes(frame).run([](Tag now, WideWriter<std::string> out) {
      if (now.time > 150ms) return;
      const std::string pixels(1'000'000, 'x');
      for (std::uint32_t slot = 0; slot < out.size(); ++slot) out.set(slot, pixels);
    });
  }
};

struct Viewer : Federate {
  struct State {};
  WideInput<std::string> frame{this, "frame"};

  void declare(Reactions<State>& react) const {
    react.on(frame).run([](State& /*state*/) {});
  }
};

struct Archive : Sink {
  WideInput<std::string> frame{this, "frame"};

  void declare(Deliveries& deliver) const {
    deliver.on(frame, [](const Delivery<std::string>& /*frame*/) {});
  }
};

/// Runs the first tag of a federation with one shard, and seals the batch after each call as a leader may.
struct FirstTag {
  explicit FirstTag(const std::string& file) {
    const abi::Catalog catalog = catalog_of<WideCamera, Viewer, Archive>();
    const sim::Cluster cluster{file, catalog, 1, 1};
    EXPECT_EQ(cluster.plan().shards.size(), 1U);
    storage::SimShelf shelf;
    order::State state{cluster.plan().shards.at(0), catalog, shelf};
    history::Writer batch;
    order::Engine engine{state, batch, 1ms};
    for (bool more = true; more; batch.clear()) {
      more = engine.run(1ms);
      largest_batch = std::max(largest_batch, batch.size());
    }
    for (const auto& [federate, note] : state.quarantined) quarantines.push_back(note);
  }

  std::size_t largest_batch = 0;
  std::vector<history::Quarantine> quarantines;
};

TEST(EntrySize, AStepThatWritesTooMuchQuarantinesItsFederate) {
  const FirstTag run{R"(
federate.camera = { type = "WideCamera" }
federate.viewer = { type = "Viewer", count = 140 }
connect = [{ from = "camera.frame", to = "viewer.frame" }]
)"};
  EXPECT_LT(run.largest_batch, mib);
  EXPECT_THAT(run.quarantines,
              ElementsAre(Field(&history::Quarantine::reason, HasSubstr("it would write 140000560 bytes"))));
}

TEST(EntrySize, ManyStepsAreSpreadOverBatchesAndASinkIsNotGivenTooMuch) {
  const FirstTag run{R"(
federate.camera = { type = "WideCamera", count = 140 }
federate.archive = { type = "Archive" }
connect = [{ from = "camera.frame", to = "archive.frame" }]
)"};
  EXPECT_LT(run.largest_batch, history::batch_bytes_for_work + mib);
  EXPECT_THAT(run.quarantines,
              ElementsAre(Field(&history::Quarantine::reason, HasSubstr("it would be given"))));
}

TEST(EntrySize, ALargeCheckpointDoesNotCallForTheNext) {
  Relay relay{R"(
ingress.gate = { tags = "client" }
federate.counter = { type = "Counter", maxwait = "10ms" }
together = [{ federates = ["gate", "counter", "viewer"] }]
federate.viewer = { type = "Viewer", maxwait = "10ms" }
connect = [{ from = "gate.out", to = "viewer.frame" }]
)",
              catalog_of<Viewer, Counter>(), 3};
  relay.run_until(100ms);
  const ShardId shard = relay.find("gate").shard;
  const auto client = relay.connect(shard, relay.leader_of(shard).value(), [](const auto& /*reply*/) {});
  // Their names alone come to over 6 MiB.
  for (int session = 0; session < 32'000; ++session) {
    relay.request(client, protocol::OpenSession{.name = fmt::format("{:0190}", session), .holder = 1});
    if (session % 100 == 0) relay.run_for(100us);
  }
  relay.run_for(2s);
  const std::size_t rounds = relay.records<history::Checkpoint>(shard).size();
  ASSERT_GT(to_bytes(relay.records<history::Checkpoint>(shard).back()).size(), mib);
  relay.run_for(2s);
  EXPECT_EQ(relay.records<history::Checkpoint>(shard).size(), rounds);
}

}  // namespace
}  // namespace tw::recovery
