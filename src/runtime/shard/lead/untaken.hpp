#pragma once

#include <vector>

#include "link/exports.hpp"
#include "shard/lead/leader_parts.hpp"

namespace tw::shard {

/// What a full shard has written for each reader outside it since that one last caught up. It counts bytes,
/// so that a nightly job which is owed one number does not keep the shard from draining.
class Untaken {
 public:
  /// It counts from the last released entry on, and up to `earlier_bytes` of the log before that.
  Untaken(const LeaderParts& parts, const link::Exports& exports, std::uint64_t earlier_bytes);

  /// It has yet to count some of those earlier entries.
  [[nodiscard]] bool looks_back() const { return looks_back_; }
  /// Counts a few of them. Returns whether it could.
  bool look_back(Duration now);

  /// Call with each entry that is released.
  void count(ByteView batch);
  /// The most that any has left. A receiver that holds its link back is left out: it may be waiting for this
  /// very shard, by way of another.
  std::uint64_t most(Duration now);

 private:
  /// An entry that the reader has yet to get past, and what had been counted for it by then.
  struct Mark {
    Index index = 0;
    std::uint64_t bytes = 0;
  };

  /// Returns whether the batch has a step.
  bool count_messages(ByteView batch);
  std::uint64_t left_since(Mark& mark, bool passed, std::uint64_t bytes) const;

  LeaderParts parts_;
  const link::Exports& exports_;
  Index counted_;  // The entry through which it has looked back.
  bool looks_back_;
  std::vector<std::uint64_t> emitted_;  // By channel.
  std::uint64_t for_sinks_ = 0;
  std::uint64_t headers_ = 0;  // Every reader is charged these.
  Mark sinks_;
  std::vector<Mark> links_;
  std::vector<Mark> subscribers_;
};

}  // namespace tw::shard
