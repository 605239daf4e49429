#pragma once

#include "simulation/world.hpp"

namespace tw::simulation {

/// For each stage of getting back to health, in simulated time.
inline constexpr Duration patience = std::chrono::seconds{30};

/// How long a stop may take. A ring of federates across shards can be slower than real time, so while it
/// works off overdue tags it earns more time: for itself, for what it feeds, and for what its fence holds.
class StopPatience {
 public:
  /// The stop begins now.
  explicit StopPatience(World& world);

  /// Call often. Fails the run if a federate is still working after its own time is up.
  [[nodiscard]] bool lasts();
  /// The shards that a ring has been holding up for that long.
  [[nodiscard]] std::set<ShardId> held_up_for(Duration length) const;

 private:
  [[nodiscard]] bool may_be_fenced(FederateId id) const;

  World& world_;
  Time start_;
  std::map<FederateId, Tag> furthest_;
  std::vector<std::set<FederateId>> held_up_by_;  // Empty unless that federate is on such a ring.
  std::vector<std::set<FederateId>> fenced_by_;   // The same, while that ring is out of room.
  std::vector<Time> deadlines_;
};

}  // namespace tw::simulation
