#pragma once

#include "plan/topology.hpp"

namespace tw::plan {

/// What the planner counts work in. A step, a delivery and a small write each take about this long.
inline constexpr Duration one_event = std::chrono::nanoseconds{100};

/// A guess at the work, from the timers' rates and phases and the payloads' schemas. It assumes that each
/// reaction writes all that it may, so it overrates outputs that are mostly silent, unless the file gives
/// their rates.
struct Traffic {
  struct Flow {
    double messages = 0;  // A second, on each slot.
    double tags = 0;   // A second, of the fastest trigger. A frontier moves at each, with a message or not.
    double bytes = 0;  // Of one message.

    /// Large payloads count as several events.
    [[nodiscard]] double events() const { return messages * (1 + bytes / 256); }
  };

  std::vector<Flow> flows;    // By PortId.
  std::vector<double> steps;  // By FederateId, a second.
  std::vector<double> load;   // Likewise, in events: steps, deliveries and writes.
};

Traffic estimate_traffic(const Topology& topology);

}  // namespace tw::plan
