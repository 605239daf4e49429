#pragma once

#include "simulation/chronicle.hpp"
#include "simulation/faults.hpp"

namespace tw::simulation {

/// For a federation at rest: the copies' disks list every timeout and tardy record of the shard's history,
/// with its time and evidence, and no other. Each copy does so alone, once it has had time to borrow.
void check_incidents(World& world, const Faults& faults, const ShardSpec& shard, const History& history);

}  // namespace tw::simulation
