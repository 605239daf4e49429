#pragma once

#include "simulation/run.hpp"

namespace tw::simulation {

/// Loses nodes of a random federation one after another, amid lesser faults, and brings them back at the end.
/// Each shard must get its three copies again with no operator, and every copy must go home.
Outcome run_with_lost_nodes(std::uint64_t seed, Detail detail);

}  // namespace tw::simulation
