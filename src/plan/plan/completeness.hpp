#pragma once

#include "model/plan.hpp"
#include "plan/findings.hpp"
#include "plan/topology.hpp"

namespace tw::plan {

/// Refuses each `complete` federate that might miss something: it or an ancestor can time out or skip ticks.
void check_completeness(const Topology& topology, Findings& findings);

/// Refuses a gap in what a sink or a durable subscriber gets from a `complete` federate, at any remove.
void check_allowances(const Topology& topology, Findings& findings);

/// Sets `presence_waits` on the ports that have that output or a seat, if they or their seat have a
/// `complete` descendant.
void mark_awaited_presence(Plan& plan);

}  // namespace tw::plan
