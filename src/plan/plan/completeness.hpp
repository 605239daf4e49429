#pragma once

#include "plan/findings.hpp"
#include "plan/topology.hpp"

namespace tw::plan {

/// Refuses each `complete` federate that might miss something: it or an ancestor can time out or skip ticks.
void check_completeness(const Topology& topology, Findings& findings);

}  // namespace tw::plan
