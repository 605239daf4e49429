#pragma once

// Which nodes lead, and which hold their copies.

#include <array>
#include <span>

#include "model/cluster.hpp"

namespace tw::plan {

/// The `pinned` nodes, and others up to `count` in all, spread evenly over the cluster and its racks. Sorted.
std::vector<NodeId> spread_leaders(const Cluster& cluster, std::span<const NodeId> pinned, std::size_t count);

/// By NodeId, the two nodes that hold a leader's copies. Where the cluster is too small, a node is repeated.
/// They lead nothing themselves as far as that leaves none with more than its share. The first may lead.
std::vector<std::array<NodeId, 2>> choose_followers(const Cluster& cluster,
                                                    const std::vector<bool>& is_leader);

/// Adds two nodes to those three, so that no rack has more than two. Nodes that may not lead come last.
/// `held` counts the nodes that it has added before. The cluster has room for five.
void widen_to_five(const Cluster& cluster, std::vector<NodeId>& homes, std::vector<std::uint32_t>& held);

}  // namespace tw::plan
