#pragma once

#include "plan/units.hpp"

namespace tw::plan {

/// For each unit, its node. Warns of `apart` groups that it could not separate.
std::vector<NodeId> place(const Federation& federation, const Units& units, std::uint32_t nodes,
                          Findings& findings);

}  // namespace tw::plan
