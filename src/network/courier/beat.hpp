#pragma once

#include <algorithm>
#include <array>
#include <utility>

#include "tagwarden/time.hpp"

namespace tw::net {

/// Tells when something that has been coming at a steady rate is overdue.
class Beat {
 public:
  /// Returns when the next will be overdue, or `forever` if there is no beat that is worth watching.
  Duration hear(Duration now) {
    using namespace std::chrono_literals;
    constexpr Duration jitter = 3ms;
    if (const Duration gap = now - std::exchange(heard_at_, now); gap > jitter / 2)
      gaps_[count_++ % gaps_.size()] = gap;
    auto sorted = gaps_;
    std::ranges::sort(sorted);
    if (sorted[3] - sorted[1] <= jitter || sorted[2] - sorted[0] <= jitter) {
      // At a quicker one the next comes sooner than an answer could, so only its end is watched for.
      usual_ = sorted[2] >= 2 * jitter ? sorted[2] : 10ms;
      if (sorted[2] > 0ms) trusted_until_ = count_ + gaps_.size();
    }
    if (count_ >= trusted_until_ || usual_ > 100ms) return overdue_at_ = forever;
    // One that is late does not put off the next.
    overdue_at_ = now > overdue_at_ ? std::max(overdue_at_ + usual_, now + jitter) : now + usual_ + jitter;
    return overdue_at_;
  }

 private:
  Duration heard_at_{};
  Duration overdue_at_ = forever;
  std::array<Duration, 5> gaps_{};
  std::size_t count_ = 0;
  Duration usual_{};
  std::size_t trusted_until_ = 0;  // A count. A loss upsets the gaps, and the next may soon follow.
};

}  // namespace tw::net
