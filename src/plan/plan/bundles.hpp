#pragma once

#include "model/cluster.hpp"
#include "plan/units.hpp"

namespace tw::plan {

/// Joins the units along budgets' paths, the highest stakes first, so that each bundle can be kept in one
/// shard. A bundle stays small enough for a thread. Bundles that only a few of their budgeted federates tie
/// together stay apart, so that they can be spread. The result's `of` is by UnitId.
Units form_bundles(const Units& units, const Cluster& cluster);

}  // namespace tw::plan
