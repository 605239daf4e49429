#pragma once

#include "simulation/chronicle.hpp"

namespace tw::simulation {

/// Runs the verifier, replays every federate from its first tag, and holds sinks and quarantines against the
/// history. `stopped`: the run ended in a complete stop.
void check_histories(World& world, const std::vector<History>& histories, bool stopped);

/// One line for each record.
void print_histories(const World& world, const std::vector<History>& histories);

}  // namespace tw::simulation
