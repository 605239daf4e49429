#pragma once

#include <boost/circular_buffer.hpp>

#include "base/ids.hpp"
#include "tagwarden/time.hpp"

namespace tw::link {

/// When each of a leader's entries could first leave. The log says only when it was sealed, and the time that
/// its commit took is the sender's own delay.
class CommitTimes {
 public:
  /// Entries come in order.
  void add(Index index, Duration commit) {
    const Duration last = changes_.empty() ? Duration{} : changes_.back().commit;
    if (std::chrono::abs(commit - last) > std::max(grain, last / 8)) changes_.push_back({index, commit});
  }

  [[nodiscard]] Time ready(Index index, Time sealed) const {
    const auto later = std::ranges::upper_bound(changes_, index, {}, &Change::from);
    return later == changes_.begin() ? sealed : sealed + std::prev(later)->commit;
  }

 private:
  static constexpr Duration grain = std::chrono::milliseconds{1};
  static constexpr std::size_t most_changes = 8192;

  struct Change {
    Index from = 0;
    Duration commit{};
  };

  boost::circular_buffer_space_optimized<Change> changes_{most_changes};
};

}  // namespace tw::link
