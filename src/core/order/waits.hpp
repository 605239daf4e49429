#pragma once

#include <deque>

#include "order/calendar.hpp"
#include "order/excuses.hpp"
#include "order/frontiers.hpp"
#include "order/grace.hpp"
#include "order/old_lease.hpp"
#include "order/recorder.hpp"

namespace tw::order {

/// Decides when a federate that holds an event stops waiting for its inputs, and accounts for holds that ran
/// over.
class Waits {
 public:
  Waits(State& state, Recorder& recorder, Agenda& agenda, const Calendar& wakes, const Frontiers& frontiers);

  /// Returns true if every input is known far enough for `event`. Otherwise it watches the federate's
  /// deadline.
  bool satisfied(std::uint32_t federate, Tag event);
  void cancel(std::uint32_t federate) { deadlines_.set(federate, forever); }
  [[nodiscard]] Time next_deadline() { return deadlines_.next(); }

  /// Times out the inputs whose deadline is at or before `heard`, and puts their federates on the agenda.
  void expire(Time heard);
  [[nodiscard]] bool is_expired(std::uint32_t federate, Time heard) const {
    return deadlines_.alarm(federate) <= heard;
  }
  /// As `expire`, for one such federate. Returns false if a sender in this shard has to go first.
  bool expire_alone(std::uint32_t federate, Time heard);
  /// Some deadline has passed since the last call of `expire`.
  [[nodiscard]] bool newly_expired(Time heard) {
    return heard > expired_through_ && next_deadline() > expired_through_ && next_deadline() <= heard;
  }
  /// The last call of `expire` left a deadline standing, since a sender in this shard can still run.
  [[nodiscard]] bool has_put_off_timeout() { return next_deadline() <= expired_through_; }
  /// A message for `event` has come from another shard. If it is a near thing, the federate becomes urgent.
  void note_arrival(std::uint32_t federate, Time event);
  /// A federate that is at or near its deadline, and so goes ahead of the sweep; or `none`.
  std::uint32_t take_urgent();

  // Each of these ends an outage. Overruns that it accounts for get its cause, and its tags get a Grace.
  void take_over();
  void end_stop();
  /// The tags up to now have been kept waiting for lack of room.
  void note_pause() { excuses_.cap(recorder_.now()); }
  /// Their senders may have been held back too.
  void end_pause() { note_pause(), grace_.end_stop(recorder_.now()); }
  /// The shard was frozen or capped for `outage`, until now. The part for which users' code `slept` gives a
  /// grace, but excuses no overrun.
  void excuse(history::OverrunCause cause, Duration outage, Duration slept);
  /// Since the takeover, senders could not be heard before this time.
  void listen_from(Time time);
  /// No input is timed out for a tag before the lease's bound.
  void bind(const history::Lease& lease) { old_lease_.emplace(state_, lease); }
  [[nodiscard]] bool has_passed_bound() const { return !old_lease_ || old_lease_->is_passed(); }
  /// Moves every maxwait that has leeway. The shift has just been logged.
  void shift(Duration shift);
  /// Nothing is left to run, so the last outage is made up for.
  void caught_up() { excuses_.rest(recorder_.now()); }
  /// Records an overrun if the step that is about to run was held too long.
  void account(std::uint32_t federate, Tag tag);
  /// The federates that are holding a tag now, and have held it for longer than that past their maxwait.
  std::vector<history::Hold> holds_over(Duration length);
  [[nodiscard]] const Calendar& deadlines() const { return deadlines_; }

 private:
  /// The federate need not wait for that input to make the next phase of `event`.
  [[nodiscard]] bool is_settled(std::uint32_t federate, const Input& input, Tag event) const;
  /// Some federate of its seat has work that waits only for the thread.
  bool has_busy_seat(std::uint32_t federate, Tag event, Time heard);
  /// Since the tag should have started.
  [[nodiscard]] Duration held_for(const Member& member, Tag tag) const;
  history::OverrunCause cause_of(std::uint32_t federate, Tag tag, Duration held);

  struct Expired {
    Tag event;
    std::uint32_t rank = 0;
    std::uint32_t federate = 0;
  };

  /// See `long_silence`.
  [[nodiscard]] bool is_long_silent(std::uint32_t federate, const Input& input, Tag event) const;
  Time deadline(std::uint32_t federate, const Input& input, Tag event);
  /// A sender whose own deadline is at or before `heard` is about to be runnable.
  bool awaits_runnable_sender(std::uint32_t federate, Tag event, Time heard);
  /// Looks at each sender once in a search, and leaves its own senders to be explored.
  bool is_runnable(std::uint32_t sender, Tag event, Time heard);
  void make_urgent(std::uint32_t federate);
  /// A message from `event` through that time, if the federate is wide and cannot raise its maxwait.
  [[nodiscard]] Tag last_event_through(std::uint32_t federate, Tag event, Time time) const;
  void time_out(std::uint32_t federate, Tag event, Time heard);
  void record_closed(std::uint32_t federate, Tag event, Tag overdue, Tag due);

  State& state_;
  Recorder& recorder_;
  Agenda& agenda_;
  const Calendar& wakes_;
  const Frontiers& frontiers_;
  Calendar deadlines_;
  std::vector<Expired> expired_;
  std::vector<TimedOut> closed_;  // These two are empty between timeouts, and only keep their memory.
  history::Timeouts alike_;
  Time expired_through_ = Time::min();
  std::deque<std::uint32_t> urgent_;
  Agenda is_urgent_;

  std::optional<OldLease> old_lease_;
  Time recovered_ = Time::min();
  Grace grace_;
  Excuses excuses_;

  // The search for a runnable sender.
  std::vector<std::uint64_t> seen_in_;
  std::vector<std::uint64_t> loop_seen_in_;
  std::uint64_t searches_ = 0;
  std::vector<std::uint32_t> unexplored_;
};

}  // namespace tw::order
