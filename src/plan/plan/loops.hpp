#pragma once

#include "plan/topology.hpp"

namespace tw::plan {

struct Loop {
  Delay stride;
  std::vector<FederateId> federates;  // Those with a port in it, in order.
};

/// The loops of output ports; see LoopSpec.
struct Loops {
  std::vector<Loop> all;
  std::vector<std::uint32_t> of_port;  // By PortId; `none` for a port in no loop.
};

Loops find_loops(const Topology& topology);

}  // namespace tw::plan
