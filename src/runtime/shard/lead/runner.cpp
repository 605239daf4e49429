#include "shard/lead/runner.hpp"

#include "shard/lead/seal_pacer.hpp"

namespace tw::shard {
namespace {

using namespace std::chrono_literals;

// A slice ends at the first of these, so that sockets are read and heartbeats sent in time.
constexpr Duration usual_slice = 1ms;
constexpr Duration pressed_slice = 150us;
constexpr int runs_per_slice = 4'096;

}  // namespace

Runner::Runner(const LeaderParts& parts, order::Engine& engine, ClockLog& clock_log, Admission& admission,
               StopKeeper& stops)
    : parts_(parts),
      engine_(engine),
      clock_(parts.copy.clock),
      clock_log_(clock_log),
      admission_(admission),
      stops_(stops),
      ticks_(parts),
      lost_(clock_.lost()),
      slept_(clock_.slept()) {}

Runner::State Runner::state() const {
  if (blocked_since_) return State::blocked;
  if (is_far_behind()) return State::overdue;
  return has_work_ ? State::runnable : State::idle;
}

Time Runner::read_clock() {
  const Time now = clock_.local();
  engine_.set_time(now);
  if (clock_.lost() != lost_) [[unlikely]] {
    engine_.excuse(history::OverrunCause::frozen, clock_.lost() - lost_, clock_.slept() - slept_);
    lost_ = clock_.lost();
    slept_ = clock_.slept();
  }
  if (now >= stops_.planned_for()) [[unlikely]]
    stops_.make_planned_stop();
  return now;
}

void Runner::run_live(Time heard, Time start) {
  if (const auto since = std::exchange(blocked_since_, std::nullopt))
    engine_.excuse(history::OverrunCause::capped, start - *since);
  if (state() != State::overdue) run_slice(heard, start);
}

bool Runner::run_overdue(Time heard) {
  if (state() != State::overdue) return false;
  read_clock();
  if (!ticks_.commits_keep_up()) return false;
  run_slice(heard, read_clock());
  return true;
}

Duration Runner::time_to_next_turn() {
  switch (state()) {
    case State::runnable:
    case State::blocked:
      return {};
    case State::overdue:
      return forever;
    case State::idle:
      break;
  }
  Time next = std::min(engine_.next_wake(), stops_.planned_for());
  const std::optional<Tag>& stop = parts_.state.stop;
  if (stop && stop->time >= engine_.now()) next = std::min(next, stop->time + 1ns);
  return time_until(next, clock_.local());
}

Runner::Slice Runner::slice_from(Time start) const {
  return {start + usual_slice, start + pressed_slice, parts_.gate.batch().size() + full_batch_bytes};
}

bool Runner::is_over(Slice slice, Time now) {
  Pressure& pressure = parts_.copy.pressure;
  if (std::exchange(close_calls_, engine_.close_calls()) != engine_.close_calls())
    pressure.note_close_call(now);
  return now >= (pressure.is_on(now) ? slice.pressed_end : slice.end) ||
         parts_.gate.batch().size() >= slice.full;
}

Time Runner::admit(Time start) {
  const Slice slice = slice_from(start);
  Time now = start;
  for (; admission_.has_due() && !is_over(slice, now); now = read_clock()) admission_.admit_some();
  return now;
}

void Runner::run_slice(Time heard, Time start) {
  clock_log_.update();
  ticks_.begin_slice();
  const Slice slice = slice_from(admit(start));
  const std::function<bool()> is_out_of_time = [this, end = parts_.copy.monotonic() + usual_slice] {
    return parts_.copy.monotonic() >= end;
  };
  for (int runs = 1; (has_work_ = engine_.run(admission_.has_due() ? Time::min() : heard, is_out_of_time));
       ++runs) {
    // After a crash no step counts, but those that are due may crash too, and this is the last slice.
    const bool is_last = order::memory_suspect;
    if (is_last) heard = Time::min();
    if ((!is_last && is_over(slice, read_clock())) || runs == runs_per_slice) break;
  }
  has_work_ = has_work_ || admission_.has_due();
  ticks_.end_slice(has_work_);
}

}  // namespace tw::shard
