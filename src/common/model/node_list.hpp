#pragma once

// The stored plan never changes within a generation. The nodes that `apply` adds and retires are logged as
// differences from it, in the shard that decides stops. A node keeps its number, and no number is used twice.

#include <vector>

#include "model/cluster.hpp"

namespace tw {

/// Where one shard's copies may be, if that is no longer what the plan implies.
struct ShardHomes {
  ShardId shard = 0;
  std::vector<NodeId> homes;   // Each is to have one of the copies, and the first is to lead.
  std::vector<NodeId> spares;  // These stand in for a home that is silent.
  std::vector<NodeId> former;  // These get no copy, but may still have one.
  std::vector<NodeId> left;    // These had a copy when the homes changed, and are none of them.
  friend bool operator==(const ShardHomes&, const ShardHomes&) = default;

  [[nodiscard]] std::vector<NodeId> all() const {
    std::vector<NodeId> nodes = homes;
    nodes.insert(nodes.end(), spares.begin(), spares.end());
    nodes.insert(nodes.end(), former.begin(), former.end());
    return nodes;
  }
  [[nodiscard]] bool may_go_to(NodeId node) const {
    return std::ranges::count(homes, node) + std::ranges::count(spares, node) > 0;
  }
};

/// It replaces the record before it, so a node may skip versions.
struct NodeList {
  std::uint64_t version = 0;    // The plan is version 0.
  std::vector<NodeSpec> added;  // Their numbers follow those of the plan's nodes.
  std::vector<NodeId> retired;
  std::vector<ShardHomes> shards;  // By shard.
};

/// Every node that the federation has had since it was `planned`.
inline Cluster with_nodes(Cluster planned, const NodeList& list) {
  planned.nodes.insert(planned.nodes.end(), list.added.begin(), list.added.end());
  for (const NodeId node : list.retired) planned.nodes.at(node).retired = true;
  return planned;
}

}  // namespace tw
