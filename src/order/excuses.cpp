#include "order/excuses.hpp"

#include <algorithm>
#include <numeric>

namespace tw::order {

using history::OverrunCause;

void Excuses::rest(Time now) {
  if (rests_.back().lost != lost_) rests_.push_back({now, lost_});
}

Excuses::Lost Excuses::lost_for(Time tag) const {
  const auto later = std::ranges::upper_bound(rests_.begin() + 1, rests_.end(), tag, {}, &Rest::at);
  Lost since;
  std::ranges::transform(lost_, std::prev(later)->lost, since.begin(), std::minus{});
  return since;
}

OverrunCause Excuses::cause_of(Time tag, Duration held, Duration maxwait) {
  const Lost lost = lost_for(tag);
  const Duration total = std::accumulate(lost.begin(), lost.end(), Duration{});
  if (tag <= recovered_) {
    lose(OverrunCause::recovering, std::max(held - total, Duration{}));
    return OverrunCause::recovering;
  }
  // After a freeze, inputs are given that much longer.
  const Duration grace = std::min(maxwait, lost.at(place_of(OverrunCause::frozen)) / 2);
  if (held > total + grace + history::hold_tolerance) return OverrunCause::busy;
  return static_cast<OverrunCause>(std::ranges::max_element(lost) - lost.begin());
}

}  // namespace tw::order
