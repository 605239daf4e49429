#pragma once

#include "plan/findings.hpp"
#include "plan/lanes.hpp"
#include "plan/loops.hpp"
#include "plan/partition.hpp"
#include "plan/traffic.hpp"

namespace tw::plan {

using UnitId = std::uint32_t;

/// A node carries this many events a second without noticing, so up to here fewer packets beat an even load.
inline constexpr double light_load = 50'000;

/// Federates that go to one node as a whole: a `together` group, a loop, or a single federate.
struct Unit {
  double load = 0;
  NodeId pin = none;
  bool realtime = false;             // One of its federates is.
  std::vector<std::uint32_t> apart;  // In Federation::apart, in order.
};

/// A connection, with the packets a second that a link would cost if it carried no other.
struct Arc {
  UnitId from = 0;
  UnitId to = 0;
  double packets = 0;
};

/// The graph that is placed.
struct Units {
  std::vector<Unit> all;
  std::vector<UnitId> of;  // By FederateId.
  std::vector<Tie> ties;   // Between different units.
  std::vector<Arc> arcs;   // Likewise.

  [[nodiscard]] std::vector<double> loads() const;
};

/// Reports groups that contradict each other or their pins.
Units form_units(const Topology& topology, const Loops& loops, const Traffic& traffic,
                 std::span<const ShardLane> lanes, std::uint32_t nodes, Findings& findings);

}  // namespace tw::plan
