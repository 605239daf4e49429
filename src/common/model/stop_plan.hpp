#pragma once

// One shard's log decides whether each stop took place, and where its gap ends. The others only copy that.

#include <algorithm>
#include <tuple>
#include <vector>

#include "model/plan.hpp"

namespace tw {

struct StopPlan {
  ShardId decider = 0;
  std::vector<WorkerAddress> copies;  // The decider's.
  std::vector<FederateId> feeders;    // Only format 3 fills it in.
};

/// The first of the shards that are likeliest to have a leader, and soon. Logs depend on this choice.
template <class Shard>
ShardId decider_among(const std::vector<Shard>& shards) {
  const auto merit = [](const Shard& shard) {
    return std::tuple{shard.copies.size(), !shard.pinned, shard.realtime};
  };
  return static_cast<ShardId>(std::ranges::max_element(shards, {}, merit) - shards.begin());
}

/// It has a timer without `skip`, so no stop takes place unless it has agreed.
bool makes_every_tick(const ShardSpec& shard);

StopPlan plan_stops(const Plan& plan);

}  // namespace tw
