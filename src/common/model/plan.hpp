#pragma once

#include <string>
#include <vector>

#include "model/cluster.hpp"
#include "model/federation.hpp"
#include "model/shard_spec.hpp"

namespace tw {

/// Where a federate runs.
struct Placement {
  ShardId shard = 0;
  std::uint32_t federate = 0;  // In ShardSpec::federates.
};

/// A pure function of the federation and the cluster. It is stored with the federation's data.
struct Plan {
  std::string name;
  Cluster cluster;
  std::vector<ShardSpec> shards;
  std::vector<Placement> placements;  // By FederateId.
  std::vector<Budget> budgets;
  /// See os/arithmetic.hpp. Under a plan without it, each host computes as its processor suggests.
  bool plain_math = false;
  std::vector<NodeId> auto_threaded{};  // The nodes whose threads the planner chose.

  static constexpr std::size_t format_1_fields = 5;
  static constexpr std::size_t format_3_fields = 6;

  [[nodiscard]] Cluster cluster_as_given() const {
    Cluster given = cluster;
    for (const NodeId node : auto_threaded) given.nodes.at(node).threads = auto_threads;
    return given;
  }
};

}  // namespace tw
