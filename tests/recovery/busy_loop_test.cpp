// A loop goes on though its messages are always in flight.

#include <gmock/gmock.h>

#include "recovery/relay.hpp"

namespace tw::recovery {
namespace {

/// Keeps its first worker busy, and has work for the second only if the first asks for help.
struct Foreman : Federate {
  WideInput<bool> needs_help{this, "needs_help"};
  Output<bool> work{this, "work"};
  Output<bool> help{this, "help"};
  Timer tick{this, "tick", {.period = 200us}};

  void declare(Reactions<>& react) const {
    react.on(tick).writes(work).run([](Writer<bool> out) { out.set(true); });
    react.on(needs_help).writes(work, help).run([](Event<bool> asked, Writer<bool> more, Writer<bool> out) {
      if (!*asked) return;
      more.set(true);
      out.set(true);
    });
  }
};

struct Labourer : Federate {
  Input<bool> work{this, "work"};
  Output<bool> needs_help{this, "needs_help"};

  void declare(Reactions<>& react) const {
    react.on(work).writes(needs_help).run([](Event<bool> /*job*/, Writer<bool> out) { out.set(false); });
  }
};

struct Timekeeper : Federate {
  Input<bool> worked{this, "worked"};
  Timer tick{this, "tick", {.period = 100ms}};

  void declare(Reactions<>& react) const {
    react.on(worked).run([](Event<bool> /*report*/) {});
    react.on(tick).run([] {});
  }
};

// The foreman waits for nobody, and the timekeeper waits for the idle worker for as long as it takes.
std::string file(NodeId idle_workers_node) {
  return fmt::format(R"(
      federate.foreman = {{ type = "Foreman", pin = 0, maxwait = "0s" }}
      federate.busy = {{ type = "Labourer", pin = 1, maxwait = "0s" }}
      federate.idle = {{ type = "Labourer", pin = {} }}
      federate.timekeeper = {{ type = "Timekeeper", pin = 2 }}
      connect = [
        {{ from = "foreman.work", to = "busy.work", after = "50ms" }},
        {{ from = "foreman.help", to = "idle.work", after = "50ms" }},
        {{ from = "busy.needs_help", to = "foreman.needs_help", after = "50ms" }},
        {{ from = "idle.needs_help", to = "foreman.needs_help", after = "50ms" }},
        {{ from = "idle.needs_help", to = "timekeeper.worked" }},
      ])",
                     idle_workers_node);
}

void expect_the_timekeeper_to_keep_up(Relay& cluster) {
  cluster.run_until(1s);
  const Placement timekeeper = cluster.find("timekeeper");
  Time last{};
  for (const history::Step& step : cluster.records<history::Step>(timekeeper.shard)) {
    if (step.federate == timekeeper.federate) last = step.tag.time;
  }
  EXPECT_GE(last, 900ms);
  ASSERT_TRUE(cluster.stop_at({1500ms}));
  for (const audit::Violation& violation : cluster.verify(true).violations.first)
    ADD_FAILURE() << violation.text;
}

TEST(BusyLoop, StillPromisesTheSilenceOfAnIdleMember) {
  Relay cluster{file(0), catalog_of<Foreman, Labourer, Timekeeper>(), 1};
  expect_the_timekeeper_to_keep_up(cluster);
  EXPECT_THAT(cluster.records<history::Timeout>(cluster.find("foreman").shard), testing::IsEmpty());
}

TEST(BusyLoop, DoesSoInAThirdShardThatHearsOneOfTheOthersLate) {
  Relay cluster{file(2), catalog_of<Foreman, Labourer, Timekeeper>(), 1};
  cluster.fabric.set_weather(1, 2, {.delay = 20ms});
  expect_the_timekeeper_to_keep_up(cluster);
}

}  // namespace
}  // namespace tw::recovery
