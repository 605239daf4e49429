#pragma once

#include <algorithm>

#include "plan/topology.hpp"

namespace tw::plan {

/// A guess at the work, from the timers' rates and the payloads' schemas. It assumes that each reaction
/// writes all that it may, so it overrates outputs that are mostly silent.
struct Traffic {
  struct Flow {
    double messages = 0;  // A second, on each slot.
    double bytes = 0;     // Of one message.

    /// Large payloads count as several events.
    [[nodiscard]] double events() const { return messages * (1 + bytes / 256); }
  };

  std::vector<Flow> flows;   // By PortId.
  std::vector<double> load;  // By FederateId, in events a second: turns, deliveries and writes.

  /// A second. The connection's frontier moves at each, whether or not its slot has a message.
  [[nodiscard]] double tags(const Topology& topology, const Connection& wire) const {
    return flows[topology.port(wire)].messages *
           std::max(1U, topology.federate(wire.from).output_widths[wire.output]);
  }
};

Traffic estimate_traffic(const Topology& topology);

}  // namespace tw::plan
