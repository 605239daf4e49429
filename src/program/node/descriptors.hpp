#pragma once

#include <span>

#include "model/node_map.hpp"
#include "model/shard_spec.hpp"
#include "model/stop_plan.hpp"
#include "net/seats.hpp"

namespace tw::node {

/// For the calls that a node makes as a stop's coordinator, and for its page.
std::size_t descriptors_for_own_calls(const Cluster& cluster, bool has_page);

/// All that a node with copies of these shards keeps for itself.
std::size_t own_descriptors(const NodeMap& nodes, NodeId self, std::span<const ShardSpec> shards,
                            const StopPlan& stops);

/// What the process's limit of open files leaves to callers, on a node with copies of these shards. Throws
/// Error if the limit is too low for the node itself.
net::CallerLimits room_for_callers(const NodeMap& nodes, NodeId self, std::span<const ShardSpec> shards,
                                   const StopPlan& stops);

}  // namespace tw::node
