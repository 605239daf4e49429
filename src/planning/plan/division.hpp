#pragma once

#include "plan/units.hpp"

namespace tw::plan {

/// Cuts each group of units into its number of `parts`, of about equal `weights`, and returns each unit's
/// part within its group. A unit may be in the group `none`. Each part becomes a shard, and a link between
/// two costs the same however little it carries, so it looks for a cut that needs few.
std::vector<std::uint32_t> divide(const Units& units, std::span<const double> weights,
                                  std::span<const std::uint32_t> group_of,
                                  std::span<const std::uint32_t> parts);

}  // namespace tw::plan
