#include "os/governor.hpp"

#include <algorithm>

namespace tw::os {
namespace {

using namespace std::chrono_literals;

constexpr Duration window = 40ms;
/// A normal thread waits for about one slice of another's, which takes this long with a fifth of a processor.
constexpr Duration starving_wait = 10ms;
/// A thread that works for less of its time has nothing to yield, and does not ask how the others fare.
constexpr int time_per_idle_work = 32;
/// Only real-time threads can keep one waiting, so a longer wait shows that they are what fills the host.
constexpr int time_per_lone_wait = 16;
constexpr double least_share = 0.05;
/// Normal threads also wait for each other, as beside a batch job, and that must not make this one late.
constexpr double least_share_if_alone = 0.75;

constexpr Duration least_rest = 250us;
/// A longer round earns no longer rest.
constexpr Duration longest_counted_work = 50ms;
/// Sleep spares later rests up to this much, so that a burst of work needs none.
constexpr Duration most_saved_rest = 5ms;

}  // namespace

Duration Governor::account(Duration working, Duration sleeping) {
  working_ += working;
  elapsed_ += working + sleeping;
  if (elapsed_ >= window) end_window();
  const auto rest_for = [this](Duration work) {
    return std::chrono::duration_cast<Duration>(work * (1 / share_ - 1));
  };
  owed_rest_ =
      std::clamp(owed_rest_ + rest_for(working) - sleeping, -most_saved_rest, rest_for(longest_counted_work));
  if (owed_rest_ < least_rest) return {};
  elapsed_ += owed_rest_;
  return std::exchange(owed_rest_, {});
}

void Governor::credit(Duration overslept) {
  owed_rest_ -= overslept;
  elapsed_ += overslept;
}

bool Governor::is_host_full() const { return share_ < least_share_if_alone; }

void Governor::end_window() {
  const Duration elapsed = std::exchange(elapsed_, {});
  const bool is_idle = std::exchange(working_, {}) < elapsed / time_per_idle_work;
  const Duration before = std::exchange(waited_, host_.kept_waiting());
  if (is_idle || host_.normal_wait() < starving_wait) {
    // The fixed step evens out the shares of different threads.
    const double windows = static_cast<double>(elapsed / window);
    share_ = std::min(whole_share, share_ + (share_ / 16 + 0.01) * windows);
    return;
  }
  const bool is_alone = waited_ - before < elapsed / time_per_lone_wait;
  share_ = std::max(share_ * 0.8, is_alone ? std::min(share_, least_share_if_alone) : least_share);
}

}  // namespace tw::os
