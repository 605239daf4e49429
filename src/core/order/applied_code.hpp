#pragma once

// Code that `apply` has brought counts as a process's own, in place of the modules that it replaces.

#include "order/state.hpp"

namespace tw::order {

/// Finds the types that the shard needs. Devices and drivers keep the code that opened them.
Applied find_applied(const State& state, const history::AppliedCode& code);

/// For a replay that meets the shard's settings.
void follow_applied(State& state, const history::ShardSettings& settings);

/// Null if the federate's own code is what the process was started with.
const AppliedType* applied_to(const State& state, std::uint32_t federate);

}  // namespace tw::order
