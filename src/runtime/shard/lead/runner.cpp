#include "shard/lead/runner.hpp"

#include "shard/lead/flush_timer.hpp"

namespace tw::shard {

Time Runner::read_clock() {
  const Time now = clock_.local();
  engine_.set_time(now);
  if (clock_.lost() != lost_) [[unlikely]] {
    engine_.excuse(history::OverrunCause::frozen, clock_.lost() - lost_, clock_.lost_until());
    lost_ = clock_.lost();
  }
  if (now >= stops_.planned_for()) [[unlikely]]
    stops_.make_planned_stop();
  return now;
}

bool Runner::run(Time heard, order::Scope scope, const Quantum& quantum) {
  clock_log_.update();
  if (admission_.has_due()) {
    const Quantum intake{clock_.source(), Scheduler::quantum};
    while (admission_.has_due() && !intake.is_over() && parts_.gate.batch().size() < full_batch_bytes)
      admission_.admit_next();
    read_clock();
  }
  const std::size_t full = parts_.gate.batch().size() + full_batch_bytes;
  // The local clock is read anyway, but it may be set back.
  const Time start = engine_.now();
  const Duration left = quantum.left();
  const Time end = start + left;
  bool is_cut_short = false;
  while (!is_cut_short && engine_.run(admission_.has_due() ? Time::min() : heard, scope)) {
    const Time now = read_clock();
    const bool may_be_over = now >= end || now <= start;
    is_cut_short = (may_be_over && quantum.is_over()) || parts_.gate.batch().size() >= full;
  }
  if (!parts_.gate.batch().empty()) worked_ += left - quantum.left();
  return is_cut_short || admission_.has_due();
}

bool Runner::run_overdue(Time heard, const Quantum& quantum, bool may_log) {
  const std::optional<Time> capped_since = std::exchange(overdue_capped_since_, std::nullopt);
  if (!engine_.has_overdue() || !may_log || held_since_) return false;
  const Time now = read_clock();
  if (capped_since) engine_.excuse_overdue(now - *capped_since);
  if (!credit_.allow_overdue()) {
    overdue_capped_since_ = now;
    return false;
  }
  const std::uint64_t before = engine_.activity();
  const std::size_t logged = parts_.gate.batch().size();
  has_overdue_work_ = run(heard, order::Scope::all, quantum);
  credit_.count_overdue(parts_.gate.batch().size() - logged);
  if (!has_overdue_work_ && engine_.waits_for_limits()) {
    credit_.renew_limits(clock_.monotonic());
    has_overdue_work_ = engine_.stop_waiting_for_limits(heard);
  }
  return has_overdue_work_ || engine_.activity() != before || !engine_.has_overdue();
}

void Runner::run_live(Time heard, const Quantum& quantum, bool may_log) {
  const Time start = engine_.now();
  if (may_log) {
    if (const auto since = std::exchange(held_since_, std::nullopt))
      engine_.excuse(history::OverrunCause::capped, start - *since);
    has_work_ = run(heard, order::Scope::live, quantum);
    admission_.set_idle(!has_work_ && !(has_overdue_work_ && engine_.has_overdue()));
    has_work_ = has_work_ || admission_.has_due();
  } else {
    hold();
  }
}

Time Runner::wake_at() {
  if (has_work_ || held_since_) return Time::min();
  const Time next = std::min(engine_.next_wake(), stops_.planned_for());
  const std::optional<Tag>& stop = parts_.state.stop;
  return stop && !engine_.is_after_stop() ? std::min(next, stop->time + Duration{1}) : next;
}

}  // namespace tw::shard
