#pragma once

// What a shard's own part of the plan says of when its federates owe work.

#include <map>

#include "model/shard_spec.hpp"

namespace tw::health {

/// The shortest period of its timers or, with none, of those that drive its inputs. Zero if there is none.
Duration period_of(const FederateSpec& federate);

/// For each budget of the shard, the releases that those periods call for in a second.
std::map<std::uint32_t, double> scheduled_per_second(const ShardSpec& shard);

}  // namespace tw::health
