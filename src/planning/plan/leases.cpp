#include "plan/leases.hpp"

#include <algorithm>

#include "model/edges.hpp"
#include "plan/digraph.hpp"
#include "plan/loops.hpp"

namespace tw::plan {
namespace {

constexpr Duration lease = std::chrono::seconds{1};

/// The federates that can time out an input on a cycle that crosses shards, and whose delays are each shorter
/// than a round trip. Without timeouts such a cycle may go slower than the clock, so it would take many
/// seconds to pass a bound.
std::vector<FederateId> find_those_in_lockstep(const Plan& plan) {
  std::vector<Pair> connections;
  std::vector<Pair> timed;
  for (const ShardSpec& shard : plan.shards) {
    const std::vector<FederateId> senders = senders_of_channels(shard);
    for (const FederateSpec& federate : shard.federates) {
      for (const InputSpec& input : federate.inputs) {
        if (input.delay.after >= 2 * shard.hop) continue;
        connections.emplace_back(senders[input.channel], federate.id);
        if (std::min(federate.maxwait.least, input.absent_after) != forever)
          timed.push_back(connections.back());
      }
    }
  }
  const Components cycles = strong_components(plan.placements.size(), connections);
  std::vector<bool> crosses_shards(cycles.count);
  for (const auto& [from, to] : connections) {
    if (cycles.of[from] == cycles.of[to] && plan.placements[from].shard != plan.placements[to].shard)
      crosses_shards[cycles.of[to]] = true;
  }
  std::vector<FederateId> found;
  for (const auto& [from, to] : timed) {
    if (cycles.of[from] == cycles.of[to] && crosses_shards[cycles.of[to]]) found.push_back(to);
  }
  return found;
}

}  // namespace

void allow_leases(Plan& plan) {
  mark_edges(plan, find_those_in_lockstep(plan));
  const std::vector<bool> exposed_to_clients = find_exposed(plan, {.clients = true});
  const auto forbids_lease = [&](const FederateSpec& federate) { return exposed_to_clients[federate.id]; };
  for (ShardSpec& shard : plan.shards) {
    // A loop's shards go on when their counts of messages agree, which they would not after one lost some.
    if (shard.realtime && !shares_loop(shard) && shard.copies.size() > 1 &&
        std::ranges::none_of(shard.federates, forbids_lease))
      shard.lease = lease;
  }
}

}  // namespace tw::plan
