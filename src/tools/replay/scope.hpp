#pragma once

#include "order/replay.hpp"

namespace tw::replay {

/// The steps that were asked for. A replay runs earlier ones, and those of other holders, only to get to
/// them.
struct Scope {
  Time from = Time::min();  // When the leader made them.
  Time to = Time::max();
  std::string holder;

  [[nodiscard]] bool has_federate(const order::State& state, std::uint32_t federate) const {
    return holder.empty() || !state.members[federate].seated || state.tenures.at(federate).holder == holder;
  }
};

}  // namespace tw::replay
