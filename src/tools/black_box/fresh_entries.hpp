#pragma once

#include <atomic>
#include <deque>
#include <mutex>

#include "storage/log.hpp"

namespace tw::black_box {

/// What one log has lately been given, so that a recorder which keeps up need not read it back from the disk.
/// Any entry may be missing.
class FreshEntries {
 public:
  /// For the log's thread. It never waits, and does nothing before the first `take`.
  void offer(const storage::Entry& entry) {
    constexpr std::size_t most_bytes = std::size_t{16} << 20U;
    if (!is_wanted_) return;
    const std::unique_lock lock{mutex_, std::try_to_lock};
    if (!lock || offered_bytes_ >= most_bytes) return;
    offered_.push_back(entry);
    offered_bytes_ += sizeof entry + entry.payload->size();
  }

  /// For the recorder's thread. It lets go of all earlier ones.
  std::optional<storage::Entry> take(storage::Position wanted) {
    is_wanted_ = true;
    const auto is_earlier = [&](const storage::Entry& entry) {
      return storage::Position{entry.term, entry.index} < wanted;
    };
    if (taken_.empty() || is_earlier(taken_.back())) {
      taken_.clear();
      const std::scoped_lock lock{mutex_};
      taken_.swap(offered_);
      offered_bytes_ = 0;
    }
    while (!taken_.empty() && is_earlier(taken_.front())) taken_.pop_front();
    if (taken_.empty() || taken_.front().term != wanted.term || taken_.front().index != wanted.index)
      return std::nullopt;
    return taken_.front();
  }

 private:
  std::atomic<bool> is_wanted_ = false;
  std::mutex mutex_;  // For the next two.
  std::deque<storage::Entry> offered_;
  std::size_t offered_bytes_ = 0;
  std::deque<storage::Entry> taken_;
};

}  // namespace tw::black_box
