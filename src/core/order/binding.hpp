#pragma once

// Which module and params a federate has, and how it comes by an instance of them. The engine and a replay
// make the same calls. See history/schedule.hpp.

#include "order/state.hpp"

namespace tw::order {

/// A driver, or a sink with a command period, holds a device open for as long as its node runs.
bool has_schedule(const ShardSpec& shard, const FederateSpec& federate);

inline const history::Binding& binding_at(const State& state, std::uint32_t federate, Time tag) {
  return state.schedules[federate].at(tag);
}

}  // namespace tw::order
