#pragma once

#include "simulation/chronicle.hpp"
#include "simulation/faults.hpp"
#include "simulation/shortages.hpp"

namespace tw::simulation {

/// The verifier shows that every long hold was recorded, by the clock readings in the log. This shows that
/// those readings are the host's true ones, and that each overrun has an injected cause and ended with it.
void check_holds(World& world, const Faults& faults, const Shortages& shortages, const ShardSpec& shard,
                 const History& history);

}  // namespace tw::simulation
