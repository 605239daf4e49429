#pragma once

// What a node's own part of the plan says of when its federates owe work.

#include <map>

#include "model/legend.hpp"

namespace tw::health {

/// The shortest period of its timers or, with none, of those that drive its inputs. Zero if there is none.
Duration period_of(const FederateSpec& federate);

/// For each budget of the shard, the releases that those periods, or else timers further upstream, call for
/// in a second.
std::map<std::uint32_t, double> scheduled_per_second(const Legend& legend, const ShardSpec& shard);

}  // namespace tw::health
