#include "replication/habit.hpp"

#include <algorithm>
#include <array>

namespace tw::replication {
namespace {

constexpr Duration remembered_for = std::chrono::seconds{10};
constexpr std::size_t delays_that_make_a_habit = 3;

}  // namespace

void Habit::note(Duration delay, Duration now, Duration episode) {
  if (delays_.empty() || now - delays_.back().ended_at >= episode) delays_.push_back({delay, now});
  delays_.back().lasted = std::max(delays_.back().lasted, delay);
  if (delay > delay_) reconsider();
}

void Habit::forget_old_delays(Duration now) {
  while (!delays_.empty() && now - delays_.front().ended_at > remembered_for) {
    const Duration forgotten = delays_.front().lasted;
    delays_.pop_front();
    if (forgotten >= delay_) reconsider();
  }
}

void Habit::reconsider() {
  std::array<Delay, delays_that_make_a_habit> longest{};
  std::ranges::partial_sort_copy(delays_, longest, std::greater{}, &Delay::lasted, &Delay::lasted);
  delay_ = longest.back().lasted;
}

}  // namespace tw::replication
