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

struct Camera : Federate {
  struct State {};
  Timer tick{this, "tick", {.period = 1s}};
  WideOutput<std::string> frame{this, "frame"};

  void declare(Reactions<State>& react) const {
    react.on(tick).writes(frame).run([](WideWriter<std::string> out) {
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
    const abi::Catalog catalog = catalog_of<Camera, Viewer, Archive>();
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
federate.camera = { type = "Camera" }
federate.viewer = { type = "Viewer", count = 140 }
connect = [{ from = "camera.frame", to = "viewer.frame" }]
)"};
  EXPECT_LT(run.largest_batch, mib);
  EXPECT_THAT(run.quarantines,
              ElementsAre(Field(&history::Quarantine::reason, HasSubstr("it would write 140000560 bytes"))));
}

TEST(EntrySize, ManyStepsAreSpreadOverBatchesAndASinkIsNotGivenTooMuch) {
  const FirstTag run{R"(
federate.camera = { type = "Camera", count = 140 }
federate.archive = { type = "Archive" }
connect = [{ from = "camera.frame", to = "archive.frame" }]
)"};
  EXPECT_LT(run.largest_batch, history::batch_bytes_for_work + mib);
  EXPECT_THAT(run.quarantines,
              ElementsAre(Field(&history::Quarantine::reason, HasSubstr("it would be given"))));
}

}  // namespace
}  // namespace tw::recovery
