#pragma once

#include "plan/topology.hpp"

namespace tw::plan {

/// Federates in different lanes never share a shard.
enum class ShardLane : std::uint8_t {
  realtime,  // Has a deadline, or feeds one.
  slow,      // The same, but its reactions are long enough to make its neighbours late.
  bulk,
  python,  // Whatever its deadlines. It has a thread that no other lane uses.
};

/// By FederateId.
std::vector<ShardLane> assign_lanes(const Topology& topology);

}  // namespace tw::plan
