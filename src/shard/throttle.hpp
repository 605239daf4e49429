#pragma once

#include <optional>

#include "link/exports.hpp"
#include "order/state.hpp"

namespace tw::shard {

/// Keeps a bulk shard that is at its quota from running further ahead of a receiver that is slow, or is full
/// itself. All tags up to the messages that wait are still run, and a receiver refuses messages only for the
/// sake of an earlier tag. So the federation's oldest tag is never held, and this cannot deadlock.
class Throttle {
 public:
  /// Call a few times a second. Returns the last tag that the shard may run.
  Tag review(bool full, const link::Exports& exports, const order::State& state, Index released);

 private:
  struct Mark {
    Index released = 0;
    Tag sent_before;  // No message up to that entry is for a later tag.
  };
  std::optional<Mark> mark_;
};

}  // namespace tw::shard
