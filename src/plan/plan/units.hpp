#pragma once

#include "model/cluster.hpp"
#include "plan/findings.hpp"
#include "plan/lanes.hpp"
#include "plan/loops.hpp"
#include "plan/partition.hpp"
#include "plan/stakes.hpp"
#include "plan/traffic.hpp"

namespace tw::plan {

using UnitId = std::uint32_t;

/// A node carries this many events a second without noticing, so up to here fewer packets beat an even load.
inline constexpr double light_load = 50'000;
/// A node may get this much to keep a group whole, or to spare another a shard, however little its share is.
inline constexpr double roomy_load = 3 * light_load;

/// Federates that go to one node as a whole: a `together` group, a loop, or a single federate.
struct Unit {
  double load = 0;
  double burst = 0;  // The seconds that it works at a tag for which all its federates have events.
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
  std::vector<UnitId> of;   // By FederateId.
  std::vector<Tie> ties;    // Between different units.
  std::vector<Arc> arcs;    // Likewise.
  std::vector<Tie> stakes;  // Likewise; see `avoidable_stakes`.

  [[nodiscard]] std::vector<double> loads() const;
};

/// Reports groups that contradict each other or their pins.
Units form_units(const Topology& topology, const Loops& loops, const Traffic& traffic,
                 std::span<const ShardLane> lanes, std::uint32_t nodes, Findings& findings);

/// The stake in each connection between two units that could be kept in one shard.
std::vector<Tie> avoidable_stakes(const Topology& topology, const Stakes& stakes, const Units& units,
                                  std::span<const ShardLane> lanes, const Cluster& cluster);

}  // namespace tw::plan
