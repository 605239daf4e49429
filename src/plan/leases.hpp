#pragma once

#include "model/plan.hpp"
#include "plan/topology.hpp"

namespace tw::plan {

/// Lets shards with deadlines release work before it is on disk, where a power loss could not then leave them
/// waiting for something that may never come back.
void allow_leases(const Topology& topology, std::span<const Maxwait> maxwaits, Plan& plan);

}  // namespace tw::plan
