#pragma once

// Which nodes lead, and which hold their copies.

#include <array>
#include <span>

#include "model/cluster.hpp"

namespace tw::plan {

/// The `pinned` nodes, and others up to `count` in all, spread evenly over the cluster and its racks. Sorted.
std::vector<NodeId> spread_leaders(const Cluster& cluster, std::span<const NodeId> pinned, std::size_t count);

/// By NodeId, the two that hold its shards' copies: its neighbours, which costs it only two peers. The first
/// may lead. Where the cluster is too small, a node is repeated.
std::vector<std::array<NodeId, 2>> choose_followers(const Cluster& cluster);

/// Adds two nodes to those three, so that no rack has more than two. Nodes that may not lead come last.
/// `held` counts the nodes that it has added before. The cluster has room for five.
void widen_to_five(const Cluster& cluster, std::vector<NodeId>& homes, std::vector<std::uint32_t>& held);

}  // namespace tw::plan
