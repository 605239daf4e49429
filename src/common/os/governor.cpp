#include "os/governor.hpp"

#include <algorithm>

namespace tw::os {
namespace {

using namespace std::chrono_literals;

constexpr Duration period = 200ms;
/// A thread that has little to do starves nobody, and seldom looks how the others fare.
constexpr Duration work_between_looks = 2ms;
/// On a busy host any normal thread waits for a period now and then.
constexpr int periods_to_step_down = 2;
/// Beside a batch job no processor is ever idle, and only trying shows that there is room again.
constexpr Duration between_returns = 25 * period;

/// A thread rests for one part in so many. Otherwise the kernel's own threads on that processor would starve,
/// or the kernel would stop it for 50 ms in each second.
constexpr int work_per_rest = 16;
constexpr Duration one_rest = 250us;
/// Sleep spares later rests up to this much, so that a burst of work needs none.
constexpr Duration most_saved_rest = 5ms;

}  // namespace

Governor::Verdict Governor::account(Duration working, Duration sleeping, Duration now) {
  sums_.sleeping += sleeping;
  if (realtime_ && (worked_since_look_ += working) >= work_between_looks) {
    worked_since_look_ = {};
    sums_.normal_waited = host_.normal_waited();
  }
  if (now / period != sums_.at / period) end_period(now);
  if (!realtime_) return {false};
  owed_rest_ = std::clamp(owed_rest_ + working / work_per_rest - sleeping, -most_saved_rest, 2 * one_rest);
  return {true, owed_rest_ >= one_rest ? std::exchange(owed_rest_, {}) : Duration{}};
}

void Governor::end_period(Duration now) {
  const Sums before = at_period_start_;
  const Duration elapsed = now - before.at;
  sums_.at = now;
  sums_.kept_waiting = host_.kept_waiting();
  if (realtime_) {
    // Only other real-time threads can keep it waiting. If they do not, normal threads wait for each other.
    const bool is_to_blame = sums_.kept_waiting - before.kept_waiting > elapsed / 8 ||
                             sums_.sleeping - before.sleeping < elapsed / 20;
    const bool is_starving = is_to_blame && sums_.normal_waited - before.normal_waited > elapsed / 2;
    starved_periods_ = is_starving ? starved_periods_ + 1 : 0;
    realtime_ = starved_periods_ < periods_to_step_down;
    if (!realtime_) sums_.idle = host_.idle_time();
  } else {
    sums_.idle = host_.idle_time();
    realtime_ =
        sums_.idle - before.idle > elapsed / 16 || now / between_returns != before.at / between_returns;
    starved_periods_ = 0;
    sums_.normal_waited = host_.normal_waited();
  }
  at_period_start_ = sums_;
}

}  // namespace tw::os
