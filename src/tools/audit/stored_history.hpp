#pragma once

#include <atomic>
#include <filesystem>
#include <functional>
#include <future>
#include <mutex>
#include <set>
#include <vector>

#include "audit/committed.hpp"
#include "model/plan.hpp"

namespace tw::audit {

/// A federation's history in its nodes' data folders. It is read once, from the oldest entries on.
class StoredHistory {
 public:
  /// Takes one shard's entries in order. Calls for different shards may overlap.
  using Consumer = std::function<void(ShardId, const storage::Entry&)>;

  /// Each path is a node's folder, or holds nodes' folders. Throws Error.
  StoredHistory(const std::vector<std::filesystem::path>& paths, bool compare_copies);
  ~StoredHistory() { stop_following(); }

  /// Its cluster has the nodes that were added too.
  [[nodiscard]] const Plan& plan() const { return plan_; }

  /// Leaves a shard unread.
  void pass_over(ShardId shard) { readers_[shard] = CommittedReader{shard, {}, 1, false}; }

  /// Reads entries as they are committed, on low-priority threads, until `finish`. It follows copies that
  /// move.
  void follow(Consumer consume);
  /// Returns once `follow` makes no more calls.
  void stop_following();
  /// Reads all that is left, several shards at a time. Returns what is wrong with the copies.
  Violations finish(const Consumer& consume);
  /// Reads all of one shard, on this thread. Throws Error if damage hides any of it.
  void read(ShardId shard, const Consumer& consume);
  /// What the reading so far has come upon, though other copies may have made up for it.
  [[nodiscard]] std::vector<std::string> damage() const;

 private:
  using Work = std::function<void(ShardId first, ShardId stride)>;
  [[nodiscard]] std::vector<std::future<void>> in_parallel(const Work& work) const;
  bool read_some(ShardId shard, const Consumer& consume);

  /// The folders, and which may have each shard. Both change when a node is added.
  struct Layout;
  [[nodiscard]] Layout read_layout() const;
  /// At most a second old. Null if it could not be read yet.
  std::shared_ptr<const Layout> layout();
  void add_spares(ShardId shard, const Layout& layout);

  std::vector<std::filesystem::path> paths_;
  Plan plan_;
  Cluster planned_;
  std::vector<std::set<std::filesystem::path>>
      read_in_;  // For each shard, the folders that it is looked for in.
  std::mutex layout_mutex_;
  std::shared_ptr<const Layout> layout_;
  std::chrono::steady_clock::time_point layout_due_;
  std::vector<CommittedReader> readers_;
  std::atomic<bool> following_ = false;
  std::vector<std::future<void>> followers_;
};

}  // namespace tw::audit
