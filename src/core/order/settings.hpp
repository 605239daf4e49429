#pragma once

// What `apply` has changed of the plan.

#include "model/plan.hpp"
#include "order/binding.hpp"

namespace tw::order {

/// Throws Error if they are too large.
Bytes pack_settings(const std::vector<history::NewSettings>& settings);
/// Throws DecodeError, also if a setting is one that the shard cannot take while it runs.
std::vector<history::NewSettings> unpack_settings(const ShardSpec& shard, ByteView packed);

/// The planner chose threads, and what may be overtaken, by which federates can time out.
bool may_replace_live(const Maxwait& planned, const Maxwait& wanted);

history::SharedSettings shared_settings_of(const Plan& plan);
/// Makes the stored plan what this version has confirmed. Throws DecodeError.
void take_edition(Plan& plan, const history::Edition& edition);

void adopt(State& state, const history::NewSettings& note);
void set_latest_start(Member& member, Duration planned);

}  // namespace tw::order
