#include "order/grace.hpp"

#include <algorithm>

namespace tw::order {

void Grace::thaw(Time now, Duration frozen_for) {
  last_outage_ = now;
  thaws_.push_back({now, frozen_for});
}

Time Grace::extend(Time usual, const Input& input, Time event, Duration wait, Time now,
                   Duration latest_start) {
  Time end = usual;
  const auto allow = [&](Time from, Duration most, Time listening) {
    if (event >= from || later_by(from, most) <= end) return;
    // A backlog outlasts its grace by far, and need not look up each input for that long.
    const Time heard = later_by(from, most) < now - hearing_
                           ? forever
                           : later_by(std::max(listening, last_advance(input, now)), hearing_);
    end = std::max(end, std::min(later_by(from, most), heard));
  };
  // After a quick takeover a budget can still be met, unless all wait for one sender that has failed too.
  const bool has_budget_left =
      latest_start != forever && listening_from_ - hearing_ < later_by(event, latest_start);
  const Duration to_hear_most =
      has_budget_left ? listening_from_ - taken_over_ + hearing_ / hops_to_hear : wait;
  allow(taken_over_, std::min(wait, to_hear_most), listening_from_);
  // Senders on the same host were frozen too. Only the freezes on either side of the usual deadline count, or
  // each grace could end in the next freeze, for ever.
  const auto allow_after = [&](const Thaw& thaw) {
    allow(thaw.at, std::min(wait, thaw.frozen_for / 2), thaw.at);
  };
  const auto later = std::ranges::upper_bound(thaws_, usual, {}, &Thaw::at);
  if (later != thaws_.begin()) allow_after(*std::prev(later));
  if (later != thaws_.end() && (later != thaws_.begin() || !thaws_.full())) allow_after(*later);
  return end;
}

Time Grace::last_advance(const Input& input, Time now) {
  Sign& sign = signs_.try_emplace(&input, Sign{input.known, now}).first->second;
  if (sign.known != input.known) sign = {input.known, now};
  return sign.since;
}

void Grace::note_timeout(const Input& input) {
  if (const auto sign = signs_.find(&input); sign != signs_.end()) sign->second.known = input.known;
}

}  // namespace tw::order
