#pragma once

#include <algorithm>
#include <array>
#include <utility>

#include "tagwarden/time.hpp"

namespace tw::net {

/// Finds the period of something that happens steadily, though some of it goes unheard.
class Beat {
 public:
  /// Returns how long until the next, or `forever` if there is no period that is worth watching.
  Duration hear(Duration time) {
    using namespace std::chrono_literals;
    // Those of a burst count as one.
    if (const Duration gap = time - std::exchange(last_, time); gap > 1ms) {
      std::shift_right(gaps_.begin(), gaps_.end(), 1);
      gaps_.front() = std::min(gap, longest_period);
    }
    auto sorted = gaps_;
    std::ranges::sort(sorted);
    const bool is_steady = sorted[3] - sorted[1] <= 3ms || sorted[2] - sorted[0] <= 3ms;
    // With a short one the next shows a loss sooner than a question could, so only its end is watched for.
    return is_steady && sorted[2] < longest_period ? std::max<Duration>(sorted[2], 6ms) : forever;
  }

 private:
  static constexpr Duration longest_period = std::chrono::milliseconds{100};

  Duration last_{};
  std::array<Duration, 5> gaps_{longest_period, longest_period, longest_period, longest_period,
                                longest_period};
};

}  // namespace tw::net
