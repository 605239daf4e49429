#pragma once

#include "simulation/wiretap.hpp"

namespace tw::simulation {

/// Watches the disks, to know when a shard with deadlines had a right to stand at its fence: while it, or a
/// receiver that could not hold its link, was at the limit of a disk, and until it could know that this was
/// over.
class Shortages {
 public:
  Shortages(World& world, const Wiretap& wiretap);

  /// By the clock of `leader`, the end of the last such spell that had begun at the true time `time`.
  [[nodiscard]] Time last_end(ShardId shard, NodeId leader, Time time) const;

 private:
  struct Spell {
    Time began{};
    Time ends{};
    Time local_end{};
  };

  void look();
  [[nodiscard]] bool is_out_of_disk(const ShardSpec& shard, NodeId node) const;
  void extend(ShardId shard, NodeId node, Duration by);

  World& world_;
  const Wiretap& wiretap_;
  std::map<ShardId, Time> leader_short_until_;
  std::map<std::pair<ShardId, NodeId>, std::vector<Spell>> spells_;
};

}  // namespace tw::simulation
