#include "shard/lead/runner.hpp"

#include "shard/lead/sealer.hpp"

namespace tw::shard {
namespace {

using namespace std::chrono_literals;

// A slice ends at the first of these. On its way to a reader, a message waits for the slices of its leader,
// a follower and the reader about six times, and all of that must fit into a hop.
constexpr Duration usual_slice = 200us;
/// Overdue ticks get a turn only now and then, beside other backlogs with portions of this size.
constexpr Duration overdue_slice = 1ms;
/// A zone with silent inputs has a deadline every few microseconds, and a wake-up for each fills the thread.
constexpr Duration timeout_spacing = 500us;
constexpr int runs_per_slice = 4'096;

}  // namespace

Runner::Runner(const LeaderParts& parts, order::Engine& engine, Cycle& cycle, ClockLog& clock_log,
               Admission& admission, StopKeeper& stops)
    : parts_(parts),
      engine_(engine),
      cycle_(cycle),
      clock_(parts.copy.clock),
      clock_log_(clock_log),
      admission_(admission),
      stops_(stops),
      ticks_(parts),
      lost_(clock_.lost()),
      slept_(clock_.slept()) {
  engine_.set_stopwatch([&copy = parts.copy] { return copy.monotonic(); });
}

Runner::State Runner::state() const {
  if (blocked_since_) return State::blocked;
  if (is_far_behind() || gives_way()) return State::overdue;
  return has_work_ ? State::runnable : State::idle;
}

bool Runner::gives_way() const {
  return restless_since_ < engine_.now() - guest_allowance && !parts_.copy.is_first_home();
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

void Runner::block(Time start) {
  blocked_since_ = blocked_since_.value_or(start);
  end_cycle(true);
}

void Runner::begin_cycle_if_due() {
  const Duration now = parts_.copy.monotonic();
  if (cycle_.is_running() || now < cycle_.next_at(parts_.gate.uncommitted_entries())) return;
  cycle_.begin(now, engine_.now());
  engine_.begin_cycle();
}

void Runner::end_cycle(bool is_behind) {
  if (cycle_.is_running()) cycle_.end(engine_.take_tag_count(), is_behind);
}

bool Runner::run_overdue(Time heard, bool may_surge) {
  const bool has_surge = may_surge && !blocked_since_ && ticks_.has_room_for_surge();
  if (state() != State::overdue && !has_surge) return false;
  read_clock();
  if (is_far_behind() && !ticks_.commits_keep_up()) return false;
  if (has_surge) engine_.let_surge_through();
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
  Time next =
      std::min(std::max(engine_.next_deadline(), timed_out_at_ + timeout_spacing), stops_.planned_for());
  const std::optional<Tag>& stop = parts_.state.stop;
  if (stop && stop->time >= engine_.now()) next = std::min(next, stop->time + 1ns);
  const Time now = clock_.local();
  const Duration to_cycle =
      time_until(cycle_.next_at(parts_.gate.uncommitted_entries()), parts_.copy.monotonic());
  return std::min(time_until(next, now), std::max(time_until(engine_.next_event(), now), to_cycle));
}

Duration Runner::slice_length() const { return is_far_behind() ? overdue_slice : usual_slice; }

Runner::Slice Runner::slice_from(Time start) const {
  return {start + slice_length(), parts_.gate.batch().size() + full_batch_bytes};
}

bool Runner::is_over(Slice slice, Time now) const {
  return now >= slice.end || parts_.gate.batch().size() >= slice.full;
}

Time Runner::admit(Time start) {
  const Slice slice = slice_from(start);
  Time now = start;
  for (; admission_.has_due() && !is_over(slice, now); now = read_clock()) admission_.admit_some();
  return now;
}

void Runner::run_slice(Time heard, Time start) {
  clock_log_.update();
  begin_cycle_if_due();
  ticks_.begin_slice();
  const Slice slice = slice_from(admit(start));
  const std::function<bool()> is_out_of_time = [this, end = parts_.copy.monotonic() + slice_length()] {
    return parts_.copy.monotonic() >= end;
  };
  for (int runs = 1;
       (has_work_ = engine_.run(admission_.bars_timeouts() ? Time::min() : heard, is_out_of_time)); ++runs) {
    // After a crash no step counts, but those that are due may crash too, and this is the last slice.
    const bool is_last = order::memory_suspect;
    if (is_last) heard = Time::min();
    if ((!is_last && is_over(slice, read_clock())) || runs == runs_per_slice) break;
  }
  if (!has_work_) {
    admission_.pacer().note_rest();
    // So that this parcel's results are sealed before the next comes in.
    if (!admission_.pacer().empty()) end_cycle(false);
  }
  has_work_ = has_work_ || admission_.has_due();
  if (const std::uint64_t timeouts = engine_.mishaps().timeouts;
      std::exchange(timeouts_, timeouts) != timeouts)
    timed_out_at_ = start;
  ticks_.end_slice(has_work_);
  restless_since_ = has_work_ ? std::min(restless_since_, start) : forever;
  // Overdue ticks may get no further slice for long.
  if (!has_work_ || is_far_behind() || cycle_.is_overlong(parts_.copy.monotonic())) end_cycle(has_work_);
}

}  // namespace tw::shard
