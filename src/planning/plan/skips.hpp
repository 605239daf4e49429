#pragma once

#include "model/plan.hpp"
#include "plan/topology.hpp"

namespace tw::plan {

/// Sets each federate's `urgent_timers`: the periodic ones on the path to a deadline, unless the file says
/// whether they skip, or a `complete` federate depends on them.
void mark_urgent_timers(const Topology& topology, Plan& plan);

}  // namespace tw::plan
