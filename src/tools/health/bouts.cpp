#include "health/bouts.hpp"

#include <algorithm>
#include <utility>

namespace tw::health {

void Bouts::add(Work second, Time now) {
  if (!second.is_under(tolerable_share)) {
    if (in_a_row_ == 0) return;
    open_.work.add(second);
    open_.let_up = std::chrono::abs(now - missed_at_);
    if (open_.let_up > longest_let_up_ + grace) recurring_ = false;
    if (open_.let_up > recent_span) *this = {};
    return;
  }
  if (in_a_row_ == 0 || open_.let_up > Duration{}) {
    Work both = last_.work;
    both.add(open_.work);
    recurring_ = ++in_a_row_ >= 3 && both.is_under(tolerable_share_in_bouts);
    longest_let_up_ = std::max(last_.let_up, open_.let_up);
    last_ = std::exchange(open_, {});
  }
  open_.work.add(second);
  missed_at_ = now;
}

}  // namespace tw::health
