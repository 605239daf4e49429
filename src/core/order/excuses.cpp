#include "order/excuses.hpp"

#include <algorithm>

namespace tw::order {

using history::OverrunCause;

void Excuses::lose(OverrunCause cause, Duration outage) {
  (cause == OverrunCause::frozen ? lost_.frozen : lost_.capped) += outage;
  lost_.freezes += cause == OverrunCause::frozen ? 1 : 0;
}

void Excuses::rest(Time now) {
  if (rests_.back().lost != lost_) rests_.push_back({now, lost_});
}

Excuses::Lost Excuses::lost_for(Time tag) const {
  const auto later = std::ranges::upper_bound(rests_.begin() + 1, rests_.end(), tag, {}, &Rest::at);
  const Lost& before = std::prev(later)->lost;
  return {lost_.recovering - before.recovering, lost_.frozen - before.frozen, lost_.capped - before.capped,
          lost_.freezes - before.freezes};
}

void Excuses::charge_recovery(Time tag, Duration held) {
  const Lost lost = lost_for(tag);
  lost_.recovering += std::max(held - lost.frozen - lost.capped - lost.recovering, Duration{});
}

bool Excuses::blames_recovery(Time tag, Duration held) {
  if (tag > recovered_ || capped_ >= recovered_) return false;
  charge_recovery(tag, held);
  return true;
}

OverrunCause Excuses::cause_of(Time tag, Duration held, Duration longest_wait) {
  const Lost lost = lost_for(tag);
  const Duration left = held - lost.frozen - lost.capped;
  if (tag <= capped_) {
    lost_.capped += std::max(left - lost.recovering, Duration{});
    return OverrunCause::capped;
  }
  // After each freeze, inputs are given half its length more, up to a maxwait.
  const Duration grace = std::min(lost.frozen / 2, std::min(longest_wait, lost.frozen) * lost.freezes);
  if (left <= grace + history::hold_tolerance)
    return lost.frozen > lost.capped ? OverrunCause::frozen : OverrunCause::capped;
  return left <= lost.recovering + grace + history::hold_tolerance ? OverrunCause::recovering
                                                                   : OverrunCause::busy;
}

}  // namespace tw::order
