#include "order/spinners.hpp"

#include "order/stepper.hpp"

namespace tw::order {
namespace {

// A few rounds, or quick ones, are waited for even past a deadline, as when a shard catches up.
constexpr std::uint32_t few_rounds = 8;
constexpr Duration quick_rounds = history::hold_tolerance / 2;
/// A shard that is overloaded never settles.
constexpr int most_sweeps_aside = 16;

}  // namespace

bool Spinners::count_round(std::uint32_t federate, Time tag, Time now) {
  Streak& streak = streaks_[federate];
  if (streak.rounds == 0 || streak.rests_before != rests_ || tag - streak.last_tag >= instant)
    streak = {now, rests_};
  streak.last_tag = tag;
  streak.rounds = std::min(streak.rounds + 1, few_rounds);
  return streak.rounds == few_rounds && now - streak.since >= quick_rounds;
}

void Spinners::set_aside(std::uint32_t federate) { aside_[federate] = any_aside_ = true; }

void Spinners::begin_sweep(Agenda& agenda) {
  if (!any_aside_ || (agenda.any() && ++sweeps_aside_ < most_sweeps_aside)) return;
  agenda |= aside_;
  aside_.reset();
  any_aside_ = false;
  sweeps_aside_ = 0;
}

}  // namespace tw::order
