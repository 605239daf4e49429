#pragma once

#include <algorithm>
#include <chrono>

#include "tagwarden/time.hpp"

namespace tw::net {

/// The share of a thread's time that one client may take, over all its connections: half, and no more than a
/// millisecond at a stretch. A request is never cut short, so the time that it overruns is owed.
class Allowance {
 public:
  using Instant = std::chrono::steady_clock::time_point;

  void charge(Instant from, Instant to) { repaid_at_ = std::max(repaid_at_, from) + 2 * (to - from); }
  [[nodiscard]] bool is_spent(Instant now) const { return repaid_at_ - now > most_owed; }
  /// When a spent one is worth resuming.
  [[nodiscard]] Instant renewed_at() const { return repaid_at_ - most_owed / 4; }

 private:
  static constexpr Duration most_owed = std::chrono::milliseconds{1};

  Instant repaid_at_{};
};

}  // namespace tw::net
