// A program of its own, since it replaces `operator new`.

#include <fmt/core.h>
#include <gtest/gtest.h>

#include <cstdlib>
#include <tagwarden/module.hpp>

#include "sim/cluster.hpp"

namespace {
std::uint64_t allocations = 0;
}

// NOLINTBEGIN(*-no-malloc)
[[gnu::noinline]] void* operator new(std::size_t bytes) {
  ++allocations;
  if (void* memory = std::malloc(bytes)) return memory;
  throw std::bad_alloc{};
}
void* operator new(std::size_t bytes, const std::nothrow_t& /*unused*/) noexcept {
  ++allocations;
  return std::malloc(bytes);
}
[[gnu::noinline]] void operator delete(void* memory) noexcept { std::free(memory); }
[[gnu::noinline]] void operator delete(void* memory, std::size_t /*bytes*/) noexcept { std::free(memory); }
// NOLINTEND(*-no-malloc)

namespace tw {
namespace {

using namespace std::chrono_literals;

struct Counts {
  std::uint64_t allocations = 0;
  std::uint64_t readings = 0;
  std::uint64_t timeouts = 0;
  std::uint64_t tardy = 0;
  std::uint64_t corrections = 0;
  std::uint64_t merged = 0;
  std::uint64_t delivered = 0;
};
Counts counts;

/// Each reading is an action, at a tag of its own.
struct Sensor : Federate {
  Timer tick{this, "tick", {.period = 4ms}};
  Action<std::uint64_t> read{this, "read"};
  Output<std::uint64_t> out{this, "out"};

  void declare(Reactions<>& react) const {
    react.on(tick).writes(read).run([](Tag now, Context self, Scheduler<std::uint64_t> later) {
      const std::uint64_t scatter = (now.time.count() + self.index() + 1) * 0x9E37'79B9'7F4A'7C15U >> 32U;
      later.after(1ns + Duration{scatter} % 4ms, scatter);
    });
    react.on(read).writes(out).run([](Event<std::uint64_t> reading, Writer<std::uint64_t> writer) {
      ++counts.readings;
      writer.set(*reading);
    });
  }
};

/// Waits for all its inputs.
struct Merger : Federate {
  WideInput<std::uint64_t> in{this, "in"};

  void declare(Reactions<>& react) const {
    react.on(in).run([](Event<std::uint64_t>) { ++counts.merged; });
  }
};

/// Waits for nothing.
struct Hasty : Federate {
  Timer tick{this, "tick", {.period = 2ms}};
  Input<std::uint64_t> in{this, "in"};
  Action<std::uint64_t> correct{this, "correct"};

  void declare(Reactions<>& react) const {
    react.on_any(tick, in).run(
        [](Reading<std::uint64_t> got) { counts.timeouts += got.timed_out() ? 1 : 0; });
    react.on_tardy(in).writes(correct).run([](Tardy<std::uint64_t> late, Writer<std::uint64_t> writer) {
      ++counts.tardy;
      writer.set(late.value);
    });
    react.on(correct).run([](Event<std::uint64_t>) { ++counts.corrections; });
  }
};

struct Drain : Sink {
  WideInput<std::uint64_t> in{this, "in"};

  void declare(Deliveries& deliver) const {
    deliver.on(in, [](const Delivery<std::uint64_t>&) { ++counts.delivered; });
  }
};

/// Of the whole cluster and the simulator under it, once the buffers have grown.
Counts count_steady_run(int sensors) {
  sim::Cluster cluster{fmt::format(R"(
    federate.sensor = {{ type = "Sensor", count = {0}, pin = 0 }}
    federate.merger = {{ type = "Merger", pin = 1 }}
    federate.hasty = {{ type = "Hasty", count = {0}, pin = 2, maxwait = "0ms" }}
    federate.drain = {{ type = "Drain", count = {0}, pin = 1 }}
    connect = [{{ from = "sensor", to = "merger" }}, {{ from = "sensor", to = "hasty" }},
               {{ from = "sensor", to = "drain" }}]
  )",
                                   sensors),
                       catalog_of<Sensor, Merger, Hasty, Drain>(), 3, 3};
  for (NodeId node = 0; node < 3; ++node) cluster.host(node).log_options = {};  // Segments as on a real node.
  cluster.start_all();
  cluster.run_until(500ms);
  counts = {};
  const std::uint64_t before = allocations;
  cluster.run_for(1s);
  counts.allocations = allocations - before;
  return counts;
}

// Batches, packets and snapshots do allocate, and so does the simulator. Their numbers follow the clock.
TEST(Allocations, DoNotFollowEventsTimeoutsOrTardyMessages) {
  const Counts few = count_steady_run(200);
  const Counts many = count_steady_run(1'000);
  std::uint64_t fewest_more = many.readings - few.readings;
  for (const auto kind :
       {&Counts::timeouts, &Counts::tardy, &Counts::corrections, &Counts::merged, &Counts::delivered}) {
    ASSERT_GT(many.*kind, few.*kind + 50'000);
    fewest_more = std::min(fewest_more, many.*kind - few.*kind);
  }
  EXPECT_LT(many.allocations, few.allocations + fewest_more / 10);
}

}  // namespace
}  // namespace tw
