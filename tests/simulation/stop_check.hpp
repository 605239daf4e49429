#pragma once

#include "simulation/chronicle.hpp"
#include "simulation/world.hpp"

namespace tw::simulation {

bool is_tick_of(const TimerSpec& timer, Tag tag);

/// Two timers with one schedule and no `skip` make the same ticks: a gap follows only a stop that took place,
/// every shard has the same gaps, and no such timer ticks in one. The verifier sees that every other tick
/// runs.
void check_stops(World& world, const std::vector<History>& histories, bool stopped);

}  // namespace tw::simulation
