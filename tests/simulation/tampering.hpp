#pragma once

#include "apply/leaders.hpp"
#include "simulation/world.hpp"

namespace tw::simulation {

/// May plant a fault in what `apply` sends, so that the checks of releases can be seen to fail.
void tamper(World& world, apply::Leaders::Requests& requests);

}  // namespace tw::simulation
