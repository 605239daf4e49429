#include "os/governor.hpp"

#include <algorithm>

namespace tw::os {
namespace {

using namespace std::chrono_literals;

constexpr Duration between_reviews = 100ms;
/// A look at how the others fare costs a wake-up, so only a thread that may be starving them takes any.
constexpr Duration work_between_looks = 3ms;

/// Linux gives normal threads a twentieth of each processor in any case. If they have not had it within a
/// second they get it in one piece, and the real-time threads there stand for 50 ms. The gap gives a little
/// more, in pieces that deadlines can bear. A wider one makes them miss (journal/full-size.md).
constexpr Duration between_gaps = 40ms;
constexpr Duration gap = 3ms;
/// The gap itself relieves them, so one good review proves little.
constexpr Duration gaps_outlast_starving = 600ms;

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
  if (has_a_part_ && worked_since_look_ >= work_between_looks) {
    worked_since_look_ = {};
    sums_.normal_waited = host_.normal_waited();
  }
  if (now / between_reviews != sums_.at / between_reviews) review(now);
  owed_rest_ = std::clamp(owed_rest_ + working / work_per_rest - sleeping, -most_saved_rest, 2 * one_rest);
  if (const Duration left = between_gaps - now % between_gaps; left <= gap && now < gaps_until_) {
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
  const Duration kept_waiting = sums_.kept_waiting - at_review_.kept_waiting;
  const bool never_sleeps = sums_.sleeping - at_review_.sleeping < elapsed / 20;
  has_a_part_ = kept_waiting > elapsed / 64 || never_sleeps;
  // A thread that only wakes is served long before those that have work to do.
  const Duration bearable_wait = now < gaps_until_ ? elapsed / 16 : elapsed / 3;
  const bool do_others_wait = has_a_part_ && sums_.normal_waited - at_review_.normal_waited > bearable_wait;
  if (do_others_wait) sums_.idle = host_.idle_time();
  // If processors stand idle, they only wait for the next gap.
  if (do_others_wait && sums_.idle - at_review_.idle < elapsed / 32) {
    gaps_until_ = now + gaps_outlast_starving;
    if (kept_waiting > elapsed / 8 || never_sleeps) full_until_ = gaps_until_;
  }
  at_review_ = sums_;
}

}  // namespace tw::os
