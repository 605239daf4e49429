#pragma once

#include <cstdint>

#include "simulation/outcome.hpp"

namespace tw::simulation {

/// A run in which a federate's microsteps or actions have no end, while a node may be killed. Its reader must
/// keep its deadlines, and the culprit must be quarantined at the tag that the limits give. Work takes time
/// here, which the checkers of other runs do not allow for.
Outcome run_endless(std::uint64_t seed);

}  // namespace tw::simulation
