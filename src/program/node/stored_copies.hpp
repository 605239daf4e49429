#pragma once

#include <map>

#include "node/incident_folder.hpp"
#include "node/surroundings.hpp"

namespace tw::node {

struct StoredCopy {
  const ShardSpec* spec = nullptr;
  folder::OpenedLog opened;
  std::unique_ptr<IncidentFolder> incidents;
  std::uint32_t copy = 0;  // Which of the shard's it is.
};

/// The logs of one worker's copies.
class StoredCopies {
 public:
  /// The disk threads call `wake` when they have finished something.
  StoredCopies(const Surroundings& around, std::function<void()> wake)
      : around_(around), wake_(std::move(wake)) {}

  /// Throws Error, and storage::Damaged if no other copy can refill a damaged log.
  void open(const ShardSpec& spec);
  /// For a copy that moves here: makes its empty logs. It waits for the disk, so it is for another thread.
  [[nodiscard]] StoredCopy make(const ShardSpec& spec, std::uint32_t copy) const;
  const StoredCopy& insert(StoredCopy copy) {
    StoredCopy& stored = copies_[copy.spec->id];
    return stored = std::move(copy);
  }
  StoredCopy extract(ShardId shard) { return std::move(copies_.extract(shard).mapped()); }
  /// Swaps a log that its mender has given up for an empty one. It waits for the disk.
  const StoredCopy& replace(ShardId shard);
  /// Opens its log again, as after a crash. If that fails, so has the new log. It waits for the disk.
  const StoredCopy& reopen(ShardId shard);
  /// Waits a moment at most, since a stalled disk must not keep the node from leaving.
  void let_settle();
  /// That copy is a full member, so a process that replaces this one need not doubt the same log.
  void hand_down(ShardId shard) const;
  [[nodiscard]] const std::map<ShardId, StoredCopy>& all() const { return copies_; }

 private:
  folder::OpenedLog open_log(const ShardSpec& spec) const;

  const Surroundings& around_;
  std::function<void()> wake_;
  std::map<ShardId, StoredCopy> copies_;
};

}  // namespace tw::node
