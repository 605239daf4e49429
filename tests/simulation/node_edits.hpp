#pragma once

#include "simulation/run.hpp"

namespace tw::simulation {

/// Adds and retires nodes, living and lost ones, with faults while the copies move.
Outcome run_with_node_edits(std::uint64_t seed, Detail detail);

}  // namespace tw::simulation
