#pragma once

#include "model/cluster.hpp"
#include "plan/units.hpp"

namespace tw::plan {

/// For each federate, its node and the realtime worker there. Warns of `apart` groups that it could not
/// separate.
std::vector<WorkerAddress> place(const Topology& topology, Units units, const Cluster& cluster,
                                 Findings& findings);

}  // namespace tw::plan
