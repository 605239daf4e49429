#pragma once

#include "simulation/chronicle.hpp"
#include "simulation/faults.hpp"

namespace tw::simulation {

/// One log decides each stop. A gap follows only a stop that took place, and every shard has the same gaps. A
/// timer that feeds a `complete` federate ticks in one only if its shard was running out of reach. The
/// verifier sees to it that every other tick runs.
void check_stops(World& world, const Faults& faults, const std::vector<History>& histories, bool stopped);

}  // namespace tw::simulation
