#pragma once

#include <map>
#include <span>

#include "shard/move/atlas.hpp"
#include "shard/move/messages.hpp"

namespace tw::shard {

/// Keeps a worker's node informed of where copies are, with no keeper of the whole placement to ask. A leader
/// tells its neighbours of each move, and whoever gets a frame that was meant for a former holder answers
/// with the roster. If all that fails, copies are looked for where they move to: around their planned node.
class Locator {
 public:
  /// A shard that the worker has business with, and does not hear from.
  struct Missing {
    ShardId shard = 0;
    NodeId near = 0;
  };

  Locator(Atlas& atlas, WorkerAddress self, Network& network)
      : atlas_(atlas), self_(self), network_(network) {}

  /// Throws DecodeError.
  void on_roster(WorkerAddress from, ShardId shard, const Roster& roster);
  /// That worker takes this one for the shard's leader, or for a copy of it, and it is not.
  void on_stray_frame(WorkerAddress from, const Envelope& envelope);

  [[nodiscard]] Duration due_at() const { return due_at_; }
  /// Call when it is due. It asks one node about one of those shards at most.
  void search(std::vector<Missing> missing, Duration now);

 private:
  struct Search {
    Duration ask_at{};
    std::uint32_t asked = 0;
  };

  Atlas& atlas_;
  WorkerAddress self_;
  Network& network_;
  Duration due_at_ = Duration::min();
  std::map<ShardId, Search> searches_;
};

}  // namespace tw::shard
