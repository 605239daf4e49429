#pragma once

#include "plan/units.hpp"

namespace tw::plan {

/// A unit on a node that has no room for it under one of its groups.
struct Crowded {
  UnitId unit = 0;
  std::uint32_t group = 0;
};

/// Moves units until each `apart` group is spread as evenly as the nodes allow, and returns where that fails.
///
/// The most attached unit stays and the others step to the next free node round the ring. So what a node
/// sends away goes to one neighbour, which holds its copies anyway, and it takes in about as much from the
/// other.
std::vector<Crowded> separate(const Units& units, std::size_t groups, std::span<const double> attachment,
                              std::uint32_t nodes, std::vector<NodeId>& node_of);

/// Warns of each. The units' `of` is by FederateId.
void report(const Federation& federation, const Units& units, std::span<const Crowded> crowded,
            Findings& findings);

}  // namespace tw::plan
