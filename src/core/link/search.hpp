#pragma once

#include <algorithm>
#include <optional>
#include <span>

#include "model/link_timing.hpp"
#include "model/shard_spec.hpp"

namespace tw::link {

// The planner spaces parcels, or commits that far, only for a receiver that no deadline depends on.
inline bool calls_one_copy(const OutboundLinkSpec& link) { return link.spacing > Duration{}; }
inline bool calls_one_copy(const ShardSpec& receiver) {
  return receiver.commit_spacing > bulk_commit_spacing;
}

/// Which copies one end of a link calls, to find the other's leader. Calling all is quickest, but each call
/// costs a connection.
class Search {
 public:
  explicit Search(bool one_at_a_time) : one_at_a_time_(one_at_a_time) {}

  /// That worker has spoken as the leader.
  void point_at(WorkerAddress leader) { next_ = leader; }

  /// Whom to call now. `retry` is the wait until the next call, which goes to another copy once the waits
  /// have grown to their longest.
  std::span<const WorkerAddress> callees(std::span<const WorkerAddress> copies, Duration retry) {
    if (!one_at_a_time_) return copies;
    called_ = next_.value_or(copies.front());
    if (retry >= keepalive) {
      const std::size_t after = std::ranges::find(copies, called_) - copies.begin() + 1;
      next_ = copies[after < copies.size() ? after : 0];
    }
    return {&called_, 1};
  }

 private:
  bool one_at_a_time_;
  std::optional<WorkerAddress> next_;
  WorkerAddress called_;
};

}  // namespace tw::link
