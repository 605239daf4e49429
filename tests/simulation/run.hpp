#pragma once

#include "simulation/outcome.hpp"

namespace tw::simulation {

struct Detail {
  bool story = false;    // The federation, then each fault and takeover.
  bool history = false;  // Every committed record.
};

/// Lying disks call an entry synced before it is. That breaks the promises, and so tests the checkers.
enum class Disks : std::uint8_t { honest, lying };

/// The same for the checks of releases. See tampering.hpp.
enum class Applies : std::uint8_t { honest, tampered };

/// Runs a random federation under random faults, ends the faults, stops it, and checks every promise. All of
/// it follows from the seed. The details go to the standard output.
Outcome run_seed(std::uint64_t seed, Detail detail = {}, Disks disks = Disks::honest,
                 Applies applies = Applies::honest);

}  // namespace tw::simulation
