#include "os/governor.hpp"

#include <algorithm>

namespace tw::os {
namespace {

using namespace std::chrono_literals;

constexpr Duration between_reviews = 200ms;
/// A look at how the others fare costs a wake-up, so only a thread that may be starving them takes any.
constexpr Duration work_between_looks = 2ms;

/// A gap must be longer than the turns that run on into it, and too short to pass for a leader's silence.
constexpr Duration between_gaps = 40ms;
constexpr Duration widest_gap = 12ms;
/// Normal threads can wait out a short surge better than deadlines can bear a wide gap.
constexpr Duration widening = 500us;
constexpr Duration narrowing = 2ms;

/// A thread that never sleeps also rests for one part in so many. Otherwise the kernel's own threads on that
/// processor would starve, or the kernel would stop it for 50 ms in each second.
constexpr int work_per_rest = 16;
constexpr Duration one_rest = 250us;
/// Sleep spares later rests up to this much, so that a burst of work needs none.
constexpr Duration most_saved_rest = 5ms;

}  // namespace

Duration Governor::account(Duration working, Duration sleeping, Duration now) {
  sums_.sleeping += sleeping;
  worked_since_look_ += working;
  if (is_to_blame_ && worked_since_look_ >= work_between_looks) {
    worked_since_look_ = {};
    sums_.normal_waited = host_.normal_waited();
  }
  if (now / between_reviews != sums_.at / between_reviews) review(now);
  owed_rest_ = std::clamp(owed_rest_ + working / work_per_rest - sleeping, -most_saved_rest, 2 * one_rest);
  if (const Duration left = between_gaps - now % between_gaps; left <= gap_) {
    owed_rest_ -= left;
    return left;
  }
  return owed_rest_ >= one_rest ? std::exchange(owed_rest_, {}) : Duration{};
}

void Governor::review(Duration now) {
  const Duration elapsed = now - at_review_.at;
  sums_.at = now;
  sums_.kept_waiting = host_.kept_waiting();
  // Only other real-time threads can keep it waiting. If they do not, normal threads wait for each other.
  is_to_blame_ = sums_.kept_waiting - at_review_.kept_waiting > elapsed / 8 ||
                 sums_.sleeping - at_review_.sleeping < elapsed / 20;
  // A thread that only wakes is served long before those that have work to do.
  const Duration bearable_wait = elapsed / (is_host_full() ? 16 : 2);
  const bool do_others_wait = is_to_blame_ && sums_.normal_waited - at_review_.normal_waited > bearable_wait;
  if (do_others_wait) sums_.idle = host_.idle_time();
  // If processors stand idle, they only wait for the next gap, which is wider than they need.
  const bool is_starving = do_others_wait && sums_.idle - at_review_.idle < elapsed / 32;
  gap_ = std::clamp(gap_ + (is_starving ? widening : -narrowing), Duration{}, widest_gap);
  at_review_ = sums_;
}

}  // namespace tw::os
