#pragma once

#include "operate/drain.hpp"

namespace tw::operate {

struct MoveOptions {
  std::string node;
  std::vector<ShardId> shards;  // By default, all that it concerns.
  std::string to;               // By default, each shard's leader chooses.
  Duration limit{};             // For each copy.
  Progress progress;
};

struct MoveResult {
  struct Moved {
    ShardId shard = 0;
    std::string from;
    std::string to;
  };

  std::vector<Moved> moved;
  std::vector<std::string> obstacles;  // One for each copy that has not moved, or is not yet filled.
};

// Each moves one copy at a time, and waits until its new holder has caught up. They throw Error.

/// Moves the node's copies to other nodes.
MoveResult move_away(client::Operator& federation, const MoveOptions& options);
/// Gives the node back the copies that the plan has on it.
MoveResult move_back(client::Operator& federation, const MoveOptions& options);
/// As `move_away`, for a node that does not answer. With `vouch`, copies that have restarted first stop
/// waiting to hear from it.
MoveResult declare_lost(client::Operator& federation, const MoveOptions& options, bool vouch);

}  // namespace tw::operate
