// One timeout must not cause the next, also on threads that have much else to do.

#include "cases/lateness.hpp"

namespace tw::cases {
namespace {

using testing::ElementsAre;

class KnockOn : public Lateness {
 protected:
  /// The chain's source is late, each packet takes 1 ms, and other federates keep each thread 45% busy.
  void run_late_chain_beside(const std::string& placement) {
    const std::string others = fmt::format(R"(
      federate.other.type = "Monitor"
      federate.other.count = 6000
      federate.other.optional = ["in"]
      federate.other.maxwait = "1s"
      federate.other.timers.tick.period = "10ms"
      {})",
                                           placement);
    sim::Cluster& cluster = create(others + chain(), 4);
    for (NodeId node = 0; node < 4; ++node) {
      cluster.host(node).work_per_reading = 3us;
      cluster.host(node).log_options = {};  // With tiny segments, many commits would wait for a new file.
    }
    cluster.fabric.weather.delay = 1ms;
    cluster.start_all();
    cluster.run_until(550ms);
    cluster.set_lag("source", 80ms);
    finish(1500ms);
  }
};
INSTANTIATE_TEST_SUITE_P(Simulated, KnockOn, testing::Values(3U), name_by_copies);

TEST_P(KnockOn, ATimeoutsOutputDoesNotWaitForItsShardsOtherWork) {
  run_late_chain_beside("federate.other.pin = { cycle = [0, 1, 2, 3] }");
  EXPECT_THAT(values("timeout", "federate"), ElementsAre("stage[0]"));
}

// As when a neighbour of a failed node has taken over that node's shard.
TEST_P(KnockOn, NorForAnotherShardOnItsThread) {
  run_late_chain_beside("");
  std::map<WorkerAddress, int> shards_led;
  for (const ShardSpec& shard : cluster_->plan().shards) ++shards_led[shard.copies.front()];
  ASSERT_THAT(shards_led, testing::Each(testing::Pair(testing::_, 2)));
  // The first late tick takes the nodes further down by surprise.
  std::set<std::string> later;
  for (const Json& timeout : listed("timeout")) {
    if (Time{timeout["tag"]["time_ns"].get<Time::rep>()} > 600ms)
      later.insert(timeout["federate"].get<std::string>());
  }
  EXPECT_THAT(later, ElementsAre("stage[0]"));
}

}  // namespace
}  // namespace tw::cases
