#include "plan/leases.hpp"

#include <algorithm>

#include "plan/lookup.hpp"

namespace tw::plan {
namespace {

constexpr Duration lease = std::chrono::seconds{1};
/// No stop can come before a bound, so this is shorter than a node takes to start again.
constexpr Duration sole_lease = std::chrono::milliseconds{200};

/// It takes an event to time an input out, and a federate's only input is known through its own events.
bool can_time_out(const Topology& topology, FederateId id, const Maxwait& maxwait) {
  const auto incoming = topology.incoming(id);
  const bool has_other_events = incoming.size() > 1 || !topology.federate(id).timers.empty() ||
                                !topology.type(id).actions.empty() || topology.last_phase(id) != id;
  return has_other_events && std::ranges::any_of(incoming, [&](ConnectionId wire) {
           return std::min(maxwait.least, topology.connection(wire).absent_after) != forever;
         });
}

}  // namespace

void allow_leases(const Topology& topology, std::span<const Maxwait> maxwaits, Plan& plan) {
  // After a crash under a lease, mended code could contradict what has left. One node has one copy unasked,
  // so it must not run that risk.
  if (plan.cluster.nodes.size() == 1) return;
  for (ShardSpec& shard : plan.shards) {
    // A loop's shards go on when their counts of messages agree, which they would not after one lost some.
    const bool shares_loop =
        std::ranges::any_of(shard.loops, [](const LoopSpec& loop) { return !loop.other_shards.empty(); });
    if (shard.realtime && !shares_loop) shard.lease = shard.copies.size() > 1 ? lease : sole_lease;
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
    // Every crash binds a sole copy, which costs nothing only where there is no timeout to put off.
    if (shard_of(plan, id).copies.size() == 1 && can_time_out(topology, id, maxwaits[id])) refuse(id);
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
