#pragma once

#include "simulation/world.hpp"

namespace tw::simulation {

/// Call when every node has lost power, and all but one have been back for seconds. A federate may then be
/// holding a tag only while some shard waits for that node under the restart rule, and that must be on
/// record.
void check_absence(World& world);

}  // namespace tw::simulation
