#pragma once

#include "simulation/faults.hpp"

namespace tw::simulation {

/// What a log's files hold, found by reading every entry.
struct Held {
  Index first = 1;
  std::uint64_t bytes = 0;
};
/// Nothing if an entry is damaged.
std::optional<Held> held_on(storage::SimDisk& disk);

/// For a federation at rest: each copy counts against its quota what its disk really holds.
void check_room(World& world, const Faults& faults);

}  // namespace tw::simulation
