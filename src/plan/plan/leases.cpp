#include "plan/leases.hpp"

#include <algorithm>

#include "model/edges.hpp"

namespace tw::plan {
namespace {

constexpr Duration lease = std::chrono::seconds{1};

}  // namespace

void allow_leases(Plan& plan) {
  mark_edges(plan);
  const std::vector<bool> exposed_to_clients = find_exposed(plan, {.clients = true});
  const auto forbids_lease = [&](const FederateSpec& federate) {
    return exposed_to_clients[federate.id] || std::ranges::any_of(federate.timers, &TimerSpec::skips);
  };
  for (ShardSpec& shard : plan.shards) {
    // A loop's shards go on when their counts of messages agree, which they would not after one lost some.
    const bool shares_loop =
        std::ranges::any_of(shard.loops, [](const LoopSpec& loop) { return !loop.other_shards.empty(); });
    if (shard.realtime && !shares_loop && shard.copies.size() > 1 &&
        std::ranges::none_of(shard.federates, forbids_lease))
      shard.lease = lease;
  }
}

}  // namespace tw::plan
