#pragma once

// A federate that waited at the stop still owes the ticks from before it.

#include "change/crossing.hpp"

namespace tw::change {

/// How many ticks a timer has from `next` through `stop`, outside the gaps.
std::uint64_t count_ticks(Time next, Duration period, Time stop, std::vector<history::Gap> gaps);

/// Gives the new shards the earlier pauses that owed ticks have yet to pass. Old shards may disagree on
/// those, and a tick that this costs or adds is a loss. A backup was no stop, so a restore adds no pause.
void carry_gaps(const Crossing& crossing);

}  // namespace tw::change
