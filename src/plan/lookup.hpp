#pragma once

#include "model/plan.hpp"

namespace tw::plan {

inline const ShardSpec& shard_of(const Plan& plan, FederateId id) {
  return plan.shards[plan.placements[id].shard];
}

inline const FederateSpec& spec_of(const Plan& plan, FederateId id) {
  return shard_of(plan, id).federates[plan.placements[id].federate];
}

/// The node that is planned to lead the federate's shard.
inline NodeId node_of(const Plan& plan, FederateId id) { return shard_of(plan, id).copies.front().node; }

}  // namespace tw::plan
