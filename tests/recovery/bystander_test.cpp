// A backlog must not cost the punctual federates of its shard their inputs or their deadlines.

#include "recovery/relay.hpp"

namespace tw::recovery {
namespace {

struct SlowTracker : Federate {
  struct State {
    std::uint64_t seen = 0;
  };
  Input<std::uint64_t> count{this, "count"};

  void declare(Reactions<State>& react) const {
    react.on(count).run([](State& state) {
      ++state.seen;
      sim::Host::spend(30us);
    });
  }
};

/// Its tardy handler is slow.
struct Lookout : Federate {
  struct State {
    std::uint64_t seen = 0;
  };
  Timer tick{this, "tick", {.period = 10ms}};
  Input<std::uint64_t> count{this, "count"};

  void declare(Reactions<State>& react) const {
    react.on(tick).run([](State& /*state*/) {});
    react.on(count).run([](State& state) { ++state.seen; });
    react.on_tardy(count).run([](const State& /*state*/) { sim::Host::spend(500us); });
  }
};

struct SlowPrinter : Sink {
  Input<std::uint64_t> count{this, "count"};

  static inline std::vector<std::uint64_t> printed;

  void declare(Deliveries& deliver) const {
    deliver.on(count, [](const Delivery<std::uint64_t>& value) {
      printed.push_back(*value);
      sim::Host::spend(2ms);
    });
  }
};

class Bystander : public testing::Test {
 protected:
  /// A guard on node 0 reads a lidar that is always on time. The gateway's node is away for 10 s.
  void run_beside(std::string_view readers_of_gateway) {
    const std::string file = fmt::format(R"(
      federate.gateway = {{ type = "Counter", pin = 2 }}
      federate.reader = {{ {}, maxwait = "25ms", pin = 0 }}
      federate.lidar = {{ type = "Counter", pin = 1 }}
      federate.guard = {{ type = "Lookout", maxwait = "25ms", pin = 0 }}
      budget.brake = {{ federates = ["guard", "reader"], within = "40ms" }}
      connect = [{{ from = "gateway.count", to = "reader.count" }}, {{ from = "lidar.count", to = "guard.count" }}])",
                                         readers_of_gateway);
    sim::Cluster& cluster =
        cluster_.emplace(file, catalog_of<Counter, SlowTracker, Lookout, SlowPrinter>(), 3, 1);
    ASSERT_EQ(cluster.find("guard").shard, cluster.find("reader[0]").shard);
    cluster.start_all();
    cluster.run_until(1s);
    cluster.kill(2);
    cluster.run_for(10s);
    cluster.start(2);
    ASSERT_TRUE(cluster.stop_at({15s}, 20s));
    EXPECT_EQ(cluster.verify(true).violations.count, 0U);
  }

  template <class Record>
  std::ptrdiff_t count_of(std::string_view federate) {
    const Placement place = cluster_->find(federate);
    return std::ranges::count(cluster_->records<Record>(place.shard), place.federate, &Record::federate);
  }

  std::optional<sim::Cluster> cluster_;
};

TEST_F(Bystander, HearsItsSensorWhileOthersSwampTheShard) {
  run_beside(R"(type = "SlowTracker", count = 40)");
  EXPECT_EQ(count_of<history::Timeout>("guard"), 0);
}

TEST_F(Bystander, IsOnTimeWhileASlowHandlerTakesABacklogOfTardyMessages) {
  run_beside(R"(type = "Lookout", count = 1)");
  EXPECT_GT(count_of<history::Tardy>("reader[0]"), 990);
  EXPECT_EQ(count_of<history::Overrun>("guard"), 0);
}

TEST_F(Bystander, IsOnTimeWhileASlowSinkTakesABacklog) {
  SlowPrinter::printed.clear();
  run_beside(R"(type = "SlowPrinter", count = 1)");
  ASSERT_EQ(SlowPrinter::printed.size(), 1501U);
  for (std::uint64_t count = 0; const std::uint64_t printed : SlowPrinter::printed)
    ASSERT_EQ(printed, ++count);
  EXPECT_EQ(count_of<history::Overrun>("guard"), 0);
  EXPECT_EQ(count_of<history::Timeout>("guard"), 0);
}

TEST(SlowSink, ItsBacklogIsInTheStatusAndAHandoverRepeatsNothing) {
  SlowPrinter::printed.clear();
  sim::Cluster cluster{R"(
    federate.meter = { type = "Counter", timers.tick.period = "1ms" }
    federate.printer.type = "SlowPrinter"
    connect = [{ from = "meter.count", to = "printer.count", together = true }])",
                       catalog_of<Counter, SlowPrinter>(), 3, 3};
  const ShardId shard = cluster.find("printer").shard;
  cluster.start_all();
  cluster.run_until(1s);
  const auto status = std::get<protocol::ShardStatus>(cluster.ask(shard, protocol::GetStatus{}).value());
  ASSERT_EQ(status.backlogs.size(), 1U);
  EXPECT_EQ(status.backlogs[0].sink, "printer");
  EXPECT_TRUE(status.failing_sinks.empty());
  cluster.host(status.leader).post_to_all([](shard::Worker& worker) { worker.set_drained(true); });
  ASSERT_TRUE(cluster.stop_at({3s}, 20s));
  EXPECT_EQ(cluster.records<history::Resume>(shard).size(), 2U);
  ASSERT_EQ(SlowPrinter::printed.size(), 3001U);
  for (std::uint64_t count = 0; const std::uint64_t printed : SlowPrinter::printed)
    ASSERT_EQ(printed, ++count);
}

}  // namespace
}  // namespace tw::recovery
