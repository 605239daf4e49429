#pragma once

#include "plan/topology.hpp"

namespace tw::plan {

/// The events a second that one thread is trusted with; see journal/threads.md.
inline constexpr double thread_load = 1'600'000;

/// A guess at the work, from the timers' rates and the payloads' schemas. It assumes that each reaction
/// writes all that it may, so it overrates outputs that are mostly silent.
struct Traffic {
  struct Flow {
    double messages = 0;  // A second, on each slot.
    double tags = 0;      // A second. The frontier of each slot moves at every one, with a message or not.
    double bytes = 0;     // Of one message.

    /// Large payloads count as several events.
    [[nodiscard]] double events() const { return messages * (1 + bytes / 256); }
  };

  std::vector<Flow> flows;    // By PortId.
  std::vector<double> load;   // By FederateId, in events a second: turns, deliveries and writes.
  std::vector<double> cores;  // The same in cores, with a stated `cost` taken at its word.
};

/// It has no inputs, and an action that schedules itself again.
bool paces_itself(const abi::TypeInfo& type);

Traffic estimate_traffic(const Topology& topology);

}  // namespace tw::plan
