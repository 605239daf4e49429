#pragma once

#include "model/cluster.hpp"
#include "plan/units.hpp"

namespace tw::plan {

/// Cuts each node's realtime units among its threads, and returns each unit's worker. Where `cluster` leaves
/// the number of threads open, it is set to what the work needs and the cores allow. Those that lead nothing
/// come last.
std::vector<WorkerAddress> assign_threads(const Topology& topology, const Traffic& traffic,
                                          const Units& units, std::span<const NodeId> node_of,
                                          Cluster& cluster);

}  // namespace tw::plan
