#pragma once

#include "simulation/outcome.hpp"

namespace tw::simulation {

struct Detail {
  bool story = false;    // The federation, then each fault and takeover.
  bool history = false;  // Every committed record.
};

/// Runs a random federation under random faults, ends the faults, stops it, and checks every promise. All of
/// it follows from the seed. The details go to the standard output.
Outcome run_seed(std::uint64_t seed, Detail detail = {});

}  // namespace tw::simulation
