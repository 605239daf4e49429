#pragma once

#include "plan/findings.hpp"
#include "plan/topology.hpp"

namespace tw::plan {

/// Each phase's place in a topological order of the zero-delay graph, in which a bank's members stand
/// together unless banks feed each other. If the graph has cycles, they are reported and the result is empty.
std::vector<std::uint32_t> rank_phases(const Topology& topology, Findings& findings);

}  // namespace tw::plan
