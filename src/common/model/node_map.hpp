#pragma once

// A copy moves only to its home or to one of a few spares. So nobody keeps the whole placement, a node knows
// what it may be asked to run, and a search for a shard is short at any size.

#include <span>
#include <vector>

#include "base/places.hpp"
#include "model/node_list.hpp"

namespace tw {

/// The nodes that may stand in for those homes. None if there are fewer than three.
std::vector<NodeId> spares_of(const Cluster& cluster, std::span<const NodeId> homes);

/// A shard's ShardHomes, with the worker that it has on each node.
struct Sites {
  std::vector<WorkerAddress> homes;
  std::vector<WorkerAddress> spares{};
  std::vector<WorkerAddress> former{};
  std::vector<NodeId> left{};

  /// By copy: the home that it is to go to from those `holders`. One that is in a home stays there, and one
  /// in the rack of a home stays in that, so the copies can go in any order.
  [[nodiscard]] std::vector<WorkerAddress> goals_from(std::span<const WorkerAddress> holders,
                                                      const Cluster& cluster) const;
  /// Every worker that may have a copy, the homes first.
  [[nodiscard]] std::vector<WorkerAddress> all() const;
};

/// The one place to look up a node, or where a shard belongs. `planned` is always the plan's list of that
/// shard's copies.
class NodeMap {
 public:
  NodeMap() = default;
  /// `all` is what `with_nodes` gives for that list, with any addresses.
  explicit NodeMap(Cluster all, NodeList list = {});

  [[nodiscard]] const Cluster& cluster() const { return all_; }
  /// Only the plan's nodes, and none of them retired.
  [[nodiscard]] const Cluster& planned_cluster() const { return planned_; }
  [[nodiscard]] const NodeList& list() const { return list_; }
  /// A peer with a later list may speak of a node that this one lacks.
  [[nodiscard]] bool has(WorkerAddress worker) const;
  [[nodiscard]] std::string name_of(NodeId node) const;

  [[nodiscard]] ShardHomes homes_of(ShardId shard, std::span<const WorkerAddress> planned) const;
  [[nodiscard]] Sites sites_of(ShardId shard, std::span<const WorkerAddress> planned) const;
  /// The thread that runs that shard's copy whenever the node has one.
  [[nodiscard]] WorkerAddress worker_on(NodeId node, std::span<const WorkerAddress> planned) const;

 private:
  Cluster all_;
  Cluster planned_;
  NodeList list_;
};

inline WorkerAddress holder_of(std::span<const WorkerAddress> planned, const Places& places,
                               std::size_t copy) {
  return places.at(copy).holder.value_or(planned[copy]);
}

/// Whether `node` may have a shard's copy beside all its `others`. No rack may have half of them.
bool fits_beside(const Cluster& cluster, NodeId node, std::span<const NodeId> others);

/// A rack may have two of five copies, since a shard goes on without any two.
bool has_room_for_five(const Cluster& cluster);

inline bool has_moved(const Places& places) { return !have_same_holders(places, {}); }

}  // namespace tw
