#pragma once

#include <set>

#include "simulation/world.hpp"

namespace tw::simulation {

/// Faults that make a copy forget, kept within what the design survives: one copy of a shard at a time, never
/// an only copy, and not before the others have taken part.
class DiskFaults {
 public:
  explicit DiskFaults(World& world)
      : world_(world), suspects_(world.shards().size()), backups_(world.nodes()) {}

  /// Asks the copies that forgot whether they have recovered. Time passes.
  void review();
  void back_up(NodeId node);
  /// These three are for a node that is not running.
  void wipe(NodeId node);
  void put_back(NodeId node);
  void vouch(NodeId node);
  void damage(NodeId node, ShardId shard);

  [[nodiscard]] bool was_damaged(NodeId node, ShardId shard) const {
    return suspects_[shard].node == node && suspects_[shard].damaged;
  }

  /// A log may be unwitnessed only if it is old, or if its only witness has forgotten.
  [[nodiscard]] bool explains_doubt(NodeId node, ShardId shard) const;
  /// Its log is set aside, so no other copy may forget until it has taken part again.
  void note_refill(NodeId node, ShardId shard);
  /// Replaces a log that was refused if it is old, and else vouches for it. Its node is not running.
  void answer_refusal(NodeId node, ShardId shard);

  /// How many of the shard's copies have had an empty, old or damaged disk.
  [[nodiscard]] std::size_t copies_lost(ShardId shard) const {
    return lost_.contains(shard) ? lost_.at(shard).size() : 0;
  }

 private:
  struct Suspect {
    NodeId node = none;
    bool damaged = false;  // Damage can lie unnoticed for good, so such a copy is never trusted again.
  };

  /// Returns whether that copy may forget, and if so suspects it.
  bool suspect(NodeId node, ShardId shard);

  World& world_;
  std::vector<Suspect> suspects_;  // By shard.
  std::vector<std::vector<sim::Volumes>> backups_;
  std::set<std::pair<NodeId, ShardId>> joined_;
  std::set<std::pair<NodeId, ShardId>> vouched_;
  std::set<std::pair<NodeId, ShardId>> restored_;
  std::map<ShardId, std::set<NodeId>> lost_;
};

}  // namespace tw::simulation
