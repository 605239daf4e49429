// Work that must not grow with what merely waits. Each case compares two runs.

#include <gmock/gmock.h>

#include "os/system_clock.hpp"
#include "recovery/relay.hpp"

namespace tw::recovery {
namespace {

Duration cost_of(sim::Cluster& cluster, Duration span) {
  const Duration before = os::read_clock(CLOCK_THREAD_CPUTIME_ID);
  cluster.run_for(span);
  return os::read_clock(CLOCK_THREAD_CPUTIME_ID) - before;
}

/// A busy host only ever adds to a cost, so the least of several tries is the nearest to the truth.
constexpr int tries = 5;

/// Its output follows an action of which none is scheduled.
struct Agenda : Federate {
  struct Params {
    std::uint32_t orders = 0;
  };
  struct State {};
  Timer start{this, "start", {}};
  Timer tick{this, "tick", {.period = 1ms}};
  Action<bool> expire{this, "expire"};
  Action<bool> retry{this, "retry"};
  Output<bool> out{this, "out"};

  void declare(Reactions<State, Params>& react) const {
    react.on(start)
        .writes(expire, retry)
        .run([](const Params& params, Scheduler<bool> later, Scheduler<bool> /*retry*/) {
          for (std::uint32_t order = 0; order < params.orders; ++order) later.after(1h + order * 1ms, true);
        });
    react.on(tick).run([](State& /*state*/) {});
    react.on(expire).run([](State& /*state*/) {});
    react.on(retry).writes(out).run([](Writer<bool> writer) { writer.set(true); });
  }
};

TEST(NeedlessWork, AStepCostsNoMoreForActionsThatAreFarOff) {
  const auto cost_with = [](int orders) {
    sim::Cluster cluster{
        fmt::format(R"(federate.agenda = {{ type = "Agenda", params.orders = {} }})", orders),
        catalog_of<Agenda>(), 1, 1};
    cluster.options.snapshot_interval = 1h;
    cluster.start_all();
    cluster.run_until(100ms);
    Duration least = forever;
    for (int attempt = 0; attempt < tries; ++attempt) least = std::min(least, cost_of(cluster, 1s));
    return least;
  };
  EXPECT_LT(cost_with(200'000), 10 * cost_with(1));
}

std::vector<std::uint64_t> taken;  // By each printer.

struct Printer : Sink {
  struct Params {};
  Input<std::uint64_t> count{this, "count"};
  std::uint32_t index = 0;

  void open(const Params& /*params*/, const Self& self) { index = self.index; }

  void declare(Deliveries& deliver) {
    deliver.on(count, [this](const Delivery<std::uint64_t>& value) {
      // They fail at different places, and some fail again on their way back.
      const bool stumbles = *value == 20 + index % 50 && outside.sums.try_emplace(Tag{Time{index}}).second;
      if (stumbles || (outside.recorder_throws && *value > 5 + index % 7)) throw std::runtime_error("jammed");
      if (*value != ++taken.at(index)) ++outside.contradictions;
    });
  }
};

struct ReadCounter : sim::LogProbe {
  void appended(NodeId /*node*/, ShardId /*shard*/, const storage::Entry& /*entry*/,
                Term /*before*/) override {}
  void synced(NodeId /*node*/, ShardId /*shard*/, Index /*index*/, Term /*term*/) override {}
  void was_read(NodeId /*node*/, ShardId /*shard*/, const storage::Entry& /*entry*/) override { ++reads; }

  std::uint64_t reads = 0;
};

TEST(NeedlessWork, SinksThatHaveFailedShareOnePassOverTheLog) {
  constexpr std::size_t printers = 1000;
  taken.assign(printers, 0);
  outside = {};
  ReadCounter log;
  sim::Cluster cluster{fmt::format(R"(
    federate.counter = {{ type = "Counter", pin = 0 }}
    federate.printer = {{ type = "Printer", pin = 0, count = {} }}
    connect = [{{ from = "counter.count", to = "printer" }}])",
                                   printers),
                       catalog_of<Counter, Printer>(), 3, 1};
  cluster.options.snapshot_interval = 100ms;
  cluster.host(0).probe = &log;
  cluster.start_all();
  const auto reads_in = [&](Duration span) {
    log.reads = 0;
    cluster.run_for(span);
    return log.reads;
  };
  outside.recorder_throws = true;
  cluster.run_until(2s);
  outside.recorder_throws = false;
  const std::uint64_t catching_up = reads_in(2005ms);
  EXPECT_THAT(taken, testing::Each(401));
  EXPECT_EQ(outside.contradictions, 0U);
  const std::uint64_t calm = reads_in(2s);
  EXPECT_GT(catching_up, calm);
  EXPECT_LT(catching_up, 16 * calm);
}

}  // namespace
}  // namespace tw::recovery
