#pragma once

#include <vector>

#include "report/tally.hpp"

namespace tw::report {

/// The smallest unit that is given to an incident: one slice of one feed into one shard.
struct Cell {
  ShardId receiver = 0;
  Feed feed;
  Time slice{};
  friend auto operator<=>(const Cell&, const Cell&) = default;
};

/// Lateness on one feed into one shard, with no calm in it.
struct Episode {
  ShardId receiver = 0;
  Feed feed;
  Lateness total;
  std::vector<std::pair<Cell, const Lateness*>> cells;

  void add(const Cell& cell, const Lateness& lateness) {
    total.add(lateness);
    cells.emplace_back(cell, &lateness);
  }
};

/// Of the slices from `first_slice` on. They point into `tallies`.
std::vector<Episode> find_episodes(const std::vector<Tally>& tallies, Time first_slice);

/// By shard: whether it is one of those, or is fed by one, however indirectly.
std::vector<bool> downstream_of(const Plan& plan, std::vector<ShardId> shards);

/// Which shards a node's trouble can make late.
class Fallout {
 public:
  explicit Fallout(const Plan& plan) : plan_(plan) {}

  /// Whether either end of the episode has a copy on the node, or its sender is downstream of one that has.
  /// A source waits for nothing, so no trouble upstream can make it late.
  bool reaches(NodeId node, const Episode& episode);

 private:
  const std::vector<bool>& downstream_of(NodeId node);

  const Plan& plan_;
  std::map<NodeId, std::vector<bool>> downstream_;
};

}  // namespace tw::report
