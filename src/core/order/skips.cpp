#include "order/skips.hpp"

#include <bit>

namespace tw::order {
namespace {

/// A bound that is not passed by then is held by a sender that is away.
constexpr Duration longest_wait_for_bound = 2 * longest_catch_up;

/// A node that is restarted at once loses no tick by default, even on a slow host.
constexpr Duration longest_restart = std::chrono::seconds{5};

/// A timer catches up on this much. `forever` if it never skips.
Duration tolerance(const FederateSpec& federate, std::size_t timer) {
  const Duration period = federate.timers[timer].period;
  if (period == Duration{} || !federate.may_skip(timer)) return forever;
  return federate.timers[timer].skips ? period : std::max(period, longest_restart);
}

/// A tick is skipped only once the next one is due.
bool is_stale(const Timer& timer, Time now) { return later_by(timer.next, timer.period) <= now; }

}  // namespace

Skips::Skips(State& state, Recorder& recorder)
    : state_(state), recorder_(recorder), missed_(state.members.size()), left_to_skip_(state.members.size()) {
  for (std::uint32_t federate = 0; federate < state.members.size(); ++federate) {
    const FederateSpec& spec = state.spec.federates[federate];
    Duration least = forever;
    for (std::size_t timer = 0; timer < spec.timers.size(); ++timer)
      least = std::min(least, tolerance(spec, timer));
    if (least != forever) skippers_.push_back(federate);
    least_outage_ = std::min(least_outage_, least);
  }
}

bool Skips::note_outage(Duration outage, bool has_run) {
  if (outage <= least_outage_ || state_.stop) return false;
  outage_ended_ = recorder_.now();
  for (const std::uint32_t federate : skippers_) {
    const std::span<const Timer> timers = state_.members[federate].timers;
    for (std::size_t timer = 0; timer < timers.size(); ++timer) {
      const FederateSpec& spec = state_.spec.federates[federate];
      const Duration most = has_run || spec.timers[timer].skips ? tolerance(spec, timer) : forever;
      if (outage > most && later_by(timers[timer].next, most) <= recorder_.now())
        missed_[federate] |= abi::bit(timer);
    }
  }
  return std::ranges::any_of(skippers_, [this](std::uint32_t federate) { return awaits(federate); });
}

// Fresh ticks would take the thread from the bound work that their readers must do first, and pile up in
// queues.
bool Skips::others_are_short_of_bound() {
  const std::vector<Member>& members = state_.members;
  while (past_bound_ < members.size() &&
         (members[past_bound_].quarantined || members[past_bound_].next_event().time >= bound_))
    ++past_bound_;
  return past_bound_ < members.size() && recorder_.now() < outage_ended_ + longest_wait_for_bound;
}

void Skips::note_held(std::uint32_t federate, Time start) {
  const Member& member = state_.members[federate];
  if (start <= needed_through_ || member.maxwait == forever) return;
  const bool skips_all =
      std::popcount(missed_[federate]) == std::ssize(member.timers) &&
      std::ranges::all_of(member.timers,
                          [this](const Timer& timer) { return is_stale(timer, recorder_.now()); }) &&
      member.actions.next_tag() == Tag::never() && !member.open &&
      std::ranges::all_of(member.inputs, [](const Input& input) { return input.queue.empty(); });
  if (skips_all && start >= bound_) left_to_skip_[federate] = true;
  if (!skips_all) needed_through_ = start;
}

Time Skips::last_useful_tick() {
  const bool waits =
      bound_ != Time::min() && recorder_.now() < outage_ended_ + longest_wait_for_bound &&
      others_are_short_of_bound() &&
      std::ranges::any_of(skippers_, [this](std::uint32_t federate) { return awaits(federate); });
  return waits ? std::max(bound_, needed_through_) : forever;
}

void Skips::skip(std::uint32_t federate) {
  const Member& member = state_.members[federate];
  // A tick that has been left waiting to be skipped would overrun if it were let through after all.
  const bool is_let_through = left_to_skip_[federate] && member.next_event().time <= needed_through_;
  if (member.open || (!is_let_through && others_are_short_of_bound())) return;
  left_to_skip_[federate] = false;
  const Time until = std::min(recorder_.now(), state_.stop.value_or(Tag::never()).time);
  for (std::size_t position = 0; position < member.timers.size(); ++position) {
    Timer& timer = member.timers[position];
    if ((missed_[federate] & abi::bit(position)) == 0 || timer.next < bound_) continue;
    missed_[federate] &= ~abi::bit(position);
    if (!is_stale(timer, until)) continue;
    recorder_.timed().note(history::Skip{federate, static_cast<std::uint16_t>(position), until});
    state_.advance_timer(timer, until);
  }
}

}  // namespace tw::order
