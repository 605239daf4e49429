#include "plan/leases.hpp"

#include <algorithm>

#include "plan/lookup.hpp"

namespace tw::plan {
namespace {

constexpr Duration lease = std::chrono::seconds{1};

}  // namespace

void allow_leases(const Topology& topology, std::span<const Maxwait> maxwaits, Plan& plan) {
  for (ShardSpec& shard : plan.shards) {
    // A loop's shards go on when their counts of messages agree, which they would not after one lost some.
    const bool shares_loop =
        std::ranges::any_of(shard.loops, [](const LoopSpec& loop) { return !loop.other_shards.empty(); });
    if (shard.realtime && !shares_loop && shard.copies.size() > 1) shard.lease = lease;
  }
  const auto refuse = [&](FederateId id) { plan.shards[plan.placements[id].shard].lease = {}; };

  // A client that tags its own messages holds back all that waits for it without limit.
  std::vector<bool> hangs_on_client(topology.size());
  std::vector<FederateId> unexplored;
  const auto hang = [&](FederateId id) {
    if (!hangs_on_client[id]) unexplored.push_back(id);
    hangs_on_client[id] = true;
  };
  for (FederateId id = 0; id < topology.size(); ++id) {
    const auto& federate = topology.federate(id);
    if (federate.ingress.client_tags) hang(id);
    if (std::ranges::any_of(federate.timers, &TimerSpec::skips)) refuse(id);
  }
  while (!unexplored.empty()) {
    const FederateId id = unexplored.back();
    unexplored.pop_back();
    for (const ConnectionId outgoing : topology.outgoing(id)) {
      const Connection& wire = topology.connection(outgoing);
      const Maxwait& maxwait = maxwaits[wire.to];
      if (std::min(maxwait.least, wire.absent_after) != forever) refuse(wire.to);
      // Only an event times an input out, so without ticks the silence is passed on.
      const bool ticks = std::ranges::any_of(topology.federate(wire.to).timers, [](const TimerSpec& timer) {
        return timer.period > Duration{} && timer.period <= lease && timer.offset <= lease;
      });
      if (!ticks || std::min(maxwait.most, wire.absent_after) == forever) hang(wire.to);
    }
  }
}

}  // namespace tw::plan
