// A loop goes on without a member that is timed out.

#include <gmock/gmock.h>

#include "recovery/relay.hpp"

namespace tw::recovery {
namespace {

/// Gives one job at each tick, to each worker in turn. A worker that asked for more would get one at once.
struct Dispatcher : Federate {
  struct State {
    std::uint64_t jobs = 0;
  };
  WideInput<bool> done{this, "done"};
  WideOutput<std::uint64_t> jobs{this, "jobs"};
  Timer tick{this, "tick", {.period = 100ms}};

  void declare(Reactions<State>& react) const {
    react.on(done).writes(jobs).run([](Event<bool> more, WideWriter<std::uint64_t> out) {
      if (*more) out.set(more.slot, 0);
    });
    react.on(tick).writes(jobs).run([](State& state, WideWriter<std::uint64_t> out) {
      ++state.jobs;
      out.set(state.jobs % out.size(), state.jobs);
    });
  }
};

struct Hand : Federate {
  Input<std::uint64_t> job{this, "job"};
  Output<bool> done{this, "done"};

  void declare(Reactions<>& react) const {
    react.on(job).writes(done).run([](Event<std::uint64_t> number, Writer<bool> out) {
      if (*number == outside.adder_throws_at) throw std::runtime_error("unlucky number");
      out.set(false);
    });
  }
};

/// Only the vehicle may be timed out. The parameter is the delay of the answers.
class DeadMember : public testing::TestWithParam<std::string> {
 protected:
  static std::string file(NodeId vehicles_node) {
    return fmt::format(R"(
      federate.dispatcher = {{ type = "Dispatcher", pin = 0 }}
      federate.near = {{ type = "Hand", pin = 0 }}
      federate.far = {{ type = "Hand", pin = 2 }}
      federate.vehicle = {{ type = "Hand", pin = {0} }}
      connect = [
        {{ from = "dispatcher.jobs", to = "near.job" }},
        {{ from = "dispatcher.jobs", to = "far.job" }},
        {{ from = "dispatcher.jobs", to = "vehicle.job" }},
        {{ from = "near.done", to = "dispatcher.done", {1} }},
        {{ from = "far.done", to = "dispatcher.done", {1} }},
        {{ from = "vehicle.done", to = "dispatcher.done", {1}, absent_after = "30ms" }},
      ])",
                       vehicles_node, GetParam());
  }

  static Time last_step(Relay& cluster, std::string_view name) {
    const Placement place = cluster.find(name);
    Time last{};
    for (const history::Step& step : cluster.records<history::Step>(place.shard)) {
      if (step.federate == place.federate) last = step.tag.time;
    }
    return last;
  }

  static void expect_all_to_end_well(Relay& cluster) {
    cluster.run_until(5s);
    ASSERT_TRUE(cluster.stop_at({5050ms}));
    EXPECT_GT(last_step(cluster, "vehicle"), 4500ms);
    for (const audit::Violation& violation : cluster.verify(true).violations.first)
      ADD_FAILURE() << violation.text;
  }

  const abi::Catalog catalog_ = catalog_of<Dispatcher, Hand>();
};

TEST_P(DeadMember, WhoseNodeIsDownHoldsUpNobody) {
  Relay cluster{file(1), catalog_, 1};
  cluster.run_until(1s);
  cluster.kill(1);
  cluster.run_until(3s);
  for (const char* name : {"dispatcher", "near", "far"}) EXPECT_GT(last_step(cluster, name), 2500ms) << name;
  cluster.start(1);
  expect_all_to_end_well(cluster);
}

TEST_P(DeadMember, InQuarantineHoldsUpNobody) {
  for (const NodeId vehicles_node : {0U, 1U}) {
    Relay cluster{file(vehicles_node), catalog_, 1};
    outside.adder_throws_at = 11;
    cluster.run_until(3s);
    ASSERT_THAT(cluster.status_of("vehicle").quarantined, testing::SizeIs(1));
    for (const char* name : {"dispatcher", "near", "far"})
      EXPECT_GT(last_step(cluster, name), 2500ms) << name;
    outside.adder_throws_at = 0;
    const Placement vehicle = cluster.find("vehicle");
    cluster.ask(vehicle.shard, protocol::Release{vehicle.federate});
    expect_all_to_end_well(cluster);
  }
}

INSTANTIATE_TEST_SUITE_P(Loop, DeadMember, testing::Values("after = \"50ms\"", "microstep = true"));

}  // namespace
}  // namespace tw::recovery
