#include <gtest/gtest.h>

#include "recovery/relay.hpp"

namespace tw::recovery {
namespace {

struct Impatient : Federate {
  struct State {
    bool hurried = false;
  };
  Input<std::uint64_t> count{this, "count"};
  Timer tick{this, "tick", {.period = 10ms}};

  void declare(Reactions<State>& react) const {
    react.on(tick).run([](State& state, Context self) {
      if (!std::exchange(state.hurried, true)) self.set_maxwait(0ms);
    });
  }
};

TEST(Overrun, TagsThatALowerMaxwaitMakesOverdueAreNotOverruns) {
  sim::Cluster cluster{R"(
[federate.counter]
type = "Counter"
[federate.impatient]
type = "Impatient"
maxwait = "100ms"
maxwait_range = ["0ms", "100ms"]
[[connect]]
from = "counter.count"
to = "impatient.count"
[[apart]]
federates = ["counter", "impatient"]
)",
                       catalog_of<Counter, Impatient>(), 2, 1};
  cluster.isolate(0);
  cluster.start_all();
  cluster.run_until(205ms);
  const ShardId shard = cluster.find("impatient").shard;
  EXPECT_EQ(cluster.records<history::Step>(shard).size(), 21U);
  EXPECT_TRUE(cluster.records<history::Overrun>(shard).empty());
  EXPECT_EQ(cluster.verify(false).violations.count, 0U);
}

}  // namespace
}  // namespace tw::recovery
