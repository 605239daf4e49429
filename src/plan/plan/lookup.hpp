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

/// By FederateId.
inline std::vector<std::string> federate_names(const Plan& plan) {
  std::vector<std::string> names;
  names.reserve(plan.placements.size());
  for (FederateId id = 0; id < plan.placements.size(); ++id) names.push_back(spec_of(plan, id).name);
  return names;
}

}  // namespace tw::plan
