#pragma once

#include "plan/units.hpp"

namespace tw::plan {

/// Moves units until each `apart` group is spread as evenly as the nodes allow, and warns where that fails.
///
/// The most attached unit stays and the others step to the next free node round the ring. So what a node
/// sends away goes to one neighbour, which holds its copies anyway, and it takes in about as much from the
/// other.
void separate(const Federation& federation, const Units& units, std::span<const double> attachment,
              std::uint32_t nodes, std::vector<NodeId>& node_of, Findings& findings);

}  // namespace tw::plan
