#pragma once

// A federate's params and maxwait, where `apply` has changed them. The engine and a replay make the same
// calls. New params wait for the first step that they are for. Just before it, the federate's state is saved,
// and loaded into an instance that is made with them.

#include "model/plan.hpp"
#include "order/state.hpp"

namespace tw::order {

/// Throws Error if they are too large.
Bytes pack_settings(const std::vector<history::NewSettings>& settings);
/// Throws DecodeError, also if a setting is one that the shard cannot take while it runs.
std::vector<history::NewSettings> unpack_settings(const ShardSpec& shard, ByteView packed);

/// A driver, or a sink with a command period, holds a device open for as long as its node runs.
bool has_live_params(const ShardSpec& shard, const FederateSpec& federate);
/// The planner chose threads, and what may be overtaken, by which federates can time out.
bool may_replace_live(const Maxwait& planned, const Maxwait& wanted);

history::SharedSettings shared_settings_of(const Plan& plan);
/// Makes the stored plan, or that of an earlier version, what this version has it be. Throws DecodeError.
void take_edition(Plan& plan, const history::Edition& edition);

void adopt(State& state, const history::NewSettings& note);
void set_latest_start(Member& member, Duration planned);

/// Whether new params are for the step at `tag`, which is the federate's next.
bool has_due_params(const State& state, std::uint32_t federate, Time tag);
const Bytes& latest_params(const State& state, std::uint32_t federate);
/// Those that its next step, at that time, will have.
const Bytes& params_at(const State& state, std::uint32_t federate, Time tag);

/// Moves the federate on to those params, if there are any. Returns why its code failed at that, if it did.
std::optional<Failure> take_due_params(State& state, std::uint32_t federate, Time tag);

}  // namespace tw::order
