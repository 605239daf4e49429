#include "order/overdue.hpp"

namespace tw::order {
namespace {

/// How far the horizon moves at a time.
constexpr Duration stride = history::hold_tolerance;
/// It waits so long for those who are within a stride of it. One that can never keep up must not hold the
/// rest.
constexpr int most_sweeps_at_horizon = 8;

}  // namespace

bool Overdue::add(std::uint32_t federate, Time start, bool has_maxwait) {
  members_[federate] = any_ = true;
  at_limit_[federate] = !has_maxwait && start > limits_[federate].last;
  if (at_limit_[federate]) {
    limits_[federate].wanted = start;
    held_.set(federate, forever);
    return false;
  }
  is_busy_at_horizon_ |= start <= horizon_ && later_by(start, stride) > horizon_;
  held_.set(federate, start <= horizon_ ? forever : start);
  return start <= horizon_;
}

void Overdue::set_limit(std::uint32_t federate, Time limit) {
  limits_[federate].last = limit;
  if (limit < limits_[federate].wanted || !at_limit_.test_set(federate, false)) return;
  put_off_[federate] = true;
  // The horizon went on without it. It goes back, so that those who were held still run in order.
  horizon_ = std::min(horizon_, limits_[federate].wanted);
}

void Overdue::put_off(Agenda& agenda) {
  put_off_ |= agenda;
  put_off_ &= members_;
  agenda -= members_;
}

void Overdue::bring_back(Agenda& agenda) {
  agenda |= put_off_;
  put_off_.reset();
}

void Overdue::follow(const Agenda& agenda, Time now, Time first_alarm) {
  any_ = any_ && members_.any();
  follows_ = !any_ || (!any_pending() && !agenda.intersects(members_));
  if (follows_) horizon_ = std::max(horizon_, std::min(now - after, first_alarm - Duration{1}));
}

void Overdue::begin_sweep(Agenda& agenda, Time limit, Time last_useful) {
  last_useful_ = last_useful;
  const bool waits = std::exchange(is_busy_at_horizon_, false) && agenda.any();
  if (!holds_any() || (waits && ++sweeps_at_horizon_ < most_sweeps_at_horizon)) return;
  sweeps_at_horizon_ = 0;
  let_through(agenda, std::min({held_.next() + stride, limit, last_useful}));
}

void Overdue::let_through(Agenda& agenda, Time time) {
  horizon_ = std::max(horizon_, time);
  held_.ring_until(horizon_, [&](std::uint32_t federate) { agenda[federate] = true; });
}

}  // namespace tw::order
