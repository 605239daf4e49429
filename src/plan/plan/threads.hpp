#pragma once

#include "model/cluster.hpp"
#include "plan/units.hpp"

namespace tw::plan {

/// By UnitId, in events a second, with every port at its peak. Zero for those that are not on a realtime
/// thread. The units' `of` is by FederateId.
std::vector<double> estimate_work(const Topology& topology, const Units& units,
                                  std::span<const NodeId> node_of);

/// Warns of a realtime federate that no thread could keep on time.
void check_loads(const Topology& topology, const Traffic& traffic, std::span<const ShardLane> lanes,
                 Findings& findings);

/// A shard's commits cost about a fifth of a core however little it does, so few nodes should lead. This is
/// how many the work needs. The units' `of` is by FederateId.
std::size_t count_leaders(const Topology& topology, const Units& units, const Cluster& cluster);

/// Divides each node's realtime units among its threads, and returns each unit's worker. A node that does not
/// state its `threads` uses as many as its work needs. The units' `of` is by FederateId.
std::vector<WorkerAddress> assign_threads(const Topology& topology, const Units& units,
                                          std::span<const NodeId> node_of, const Cluster& cluster);

/// Gives each node that does not state its `threads` as many as any node uses, so that it can take over any
/// node's shards. It gets as many again for its followers if some thread could not lead three shards.
/// Returns those nodes. `homes` and `lanes` are by FederateId.
std::vector<NodeId> settle_threads(const Topology& topology, const Units& units,
                                   std::span<const WorkerAddress> homes, std::span<const ShardLane> lanes,
                                   Cluster& cluster);

}  // namespace tw::plan
