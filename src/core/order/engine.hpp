#pragma once

// The ordering core. It does no I/O and reads no clock: it is told the time and what has arrived, and writes
// what happened into a batch. Nothing that it produces may leave the shard before that batch is committed.
//
// Work goes in sweeps over an agenda of federates in rank order, so the cost follows events. A visit runs all
// the tags that are ready, but only for a moment, so a long backlog at one federate cannot starve the others.

#include <functional>
#include <optional>
#include <string>

#include "order/backlog_front.hpp"
#include "order/binder.hpp"
#include "order/dispatch.hpp"
#include "order/distinct_times.hpp"
#include "order/expiry.hpp"
#include "order/scout.hpp"
#include "order/spinners.hpp"
#include "order/state_log.hpp"
#include "order/surges.hpp"
#include "order/waits.hpp"

namespace tw::order {

/// One sweep takes the ticks of this long at most.
inline constexpr Duration longest_cycle = std::chrono::milliseconds{5};
/// A shard that is this late meets no deadline anyway.
inline constexpr Duration far_behind = std::chrono::milliseconds{250};

class Engine {
 public:
  /// Goes on from `state`, which is new or replayed to the end of the log. One engine for each State.
  Engine(State& state, history::Writer& batch, Time now);
  Engine(const Engine&) = delete;
  Engine& operator=(const Engine&) = delete;

  void set_time(Time now) { recorder_.set_time(now); }
  [[nodiscard]] Time now() const { return recorder_.now(); }

  /// Does a little work, and returns whether there may be more. It returns before a step whose hold is timed,
  /// so that the caller can set the time afresh.
  ///
  /// All that reached this host by `heard` has been passed in. Only deadlines up to then can time out, so a
  /// host that was paused does not blame a sender for what sits in its own socket.
  ///
  /// Between two steps it asks `is_out_of_time`, if there is one, since any step may be slow.
  bool run(Time heard, const std::function<bool()>& is_out_of_time = {});
  /// Later tags wait for the next call, unless a timeout depends on one. Until the first call none waits.
  void begin_cycle() { cycle_began_ = now(); }
  /// About how many different times the steps since the last call have had.
  int take_tag_count() { return std::exchange(tags_, {}).count(); }
  /// Of the most pressing of the unsealed work.
  [[nodiscard]] LatestStarts latest_starts() const { return urgency_.starts(); }
  /// Call as the open batch is sealed.
  News take_news() {
    urgency_.clear();
    return frontiers_.take_news();
  }
  /// Ticks up to this time have been let through. It is behind the clock while the shard catches up.
  [[nodiscard]] Time horizon() const { return horizon_; }
  [[nodiscard]] bool is_far_behind() const { return horizon_ < now() - far_behind; }
  /// Some sources are too quick for the thread. They then run only as far as `let_surge_through` says.
  [[nodiscard]] bool holds_surge() const { return surges_.is_holding(); }
  void let_surge_through() { surges_.let_some_through(horizon_); }
  /// When the clock next lets a federate start a tag.
  [[nodiscard]] Time next_event() { return wakes_.next(); }
  /// How far it has got, if it is swamped with queued messages; otherwise `forever`.
  [[nodiscard]] Time backlog_front() const { return backlog_front_.position(); }
  /// When `run` next has work that no cycle holds back, such as a timeout, if nothing arrives.
  [[nodiscard]] Time next_deadline() { return std::min(waits_.next_deadline(), ports_.next_renewal()); }
  [[nodiscard]] Time next_wake() { return std::min(next_event(), next_deadline()); }

  /// A message from another shard. Each must come once, and in its channel's order unless it is sure to
  /// be tardy (see overtaking.hpp).
  void arrive(Channel channel, Tag tag, ByteView payload);
  /// What tardy messages have added to the log since the last answer, or 0 if that is little. They wait while
  /// too much of it is uncommitted, so pass it back when the open batch is committed.
  std::size_t claim_tardy_bytes() { return dispatch_.claim_logged(); }
  void commit_tardy_bytes(std::size_t bytes) { dispatch_.note_committed(bytes); }
  /// Such a channel has nothing more before `frontier`.
  void hear_frontier(Channel channel, Tag frontier);
  Frontiers& frontiers() { return frontiers_; }
  StateLog& states() { return states_; }
  Binder& binder() { return binder_; }
  [[nodiscard]] const Binder& binder() const { return binder_; }
  /// Whether the open batch can take more steps or snapshots.
  [[nodiscard]] bool has_room() const { return recorder_.has_room(); }
  /// It passed on its one message, or gave it to a sink, without logging the payload again.
  [[nodiscard]] bool last_step_shared_payload() const {
    return stepper_.present().size() == 1 &&
           state_.channels[stepper_.present().front()->channel].last_payload == history::Spot{};
  }
  [[nodiscard]] const State& state() const { return state_; }

  /// The first tag that an ingress port can still take; Tag::never() once its stream has ended.
  [[nodiscard]] Tag next_ingress_tag(std::uint32_t federate) const { return ports_.next_tag(federate); }
  /// `tag` is at or after `next_ingress_tag`.
  void publish(std::uint32_t federate, Tag tag, ByteView payload);
  /// The port has nothing more before `tag`. Tag::never() ends its stream.
  void promise(std::uint32_t federate, Tag tag);
  /// Signs the port on or off, or its seat off. `signer` is its client, or the operator who forces it.
  void sign(std::uint32_t federate, Sign sign, const std::string& signer);
  Seating& seating() { return seating_; }
  Expiry& expiry() { return expiry_; }

  /// Runs no further than `tag`. Returns false if a federate has passed it.
  bool stop_at(Tag tag);
  /// The shard halts at its stop, or else at `tag`, until a stop has been made for that.
  void request_stop(Tag tag);
  /// Ends any stop, and leaves out the ticks in the gap.
  void resume(const history::Gap& gap);
  [[nodiscard]] Tag furthest() const { return furthest_; }
  /// The earliest tag that any federate has yet to run.
  [[nodiscard]] Tag oldest_event() const;
  /// The clock and every federate are past the stop.
  [[nodiscard]] bool reached_stop() const;
  [[nodiscard]] const Mishaps& mishaps() const { return recorder_.mishaps(); }
  /// Steps, arrivals and promises so far, leaving out those beyond a stop.
  [[nodiscard]] std::uint64_t activity() const { return activity_; }
  /// Steps so far of sinks, and of federates with a budget.
  [[nodiscard]] std::uint64_t results() const { return results_; }
  /// Messages so far on the channels that clients read.
  [[nodiscard]] std::uint64_t subscribed_messages() const { return dispatch_.subscribed_messages(); }

  /// An earlier leader may have run the tags before the lease's bound, with no timeout. They are to come out
  /// the same.
  void bind(const history::Lease& lease);
  [[nodiscard]] bool has_passed_bound() const { return waits_.has_passed_bound(); }

  /// Senders can reach this leader from that time on. Until it is told, it gives them a whole maxwait.
  void listen_from(Time time) { waits_.listen_from(time); }
  /// The shard was frozen or capped for `outage`, until now. The part for which users' code `slept` gives a
  /// grace, but excuses no overrun.
  void excuse(history::OverrunCause cause, Duration outage, Duration slept = {});
  /// The federates that are holding a tag now, and have held it for longer than that past their maxwait.
  std::vector<history::Hold> holds_over(Duration length);
  /// Starts no tag after that time, until this is raised. Returns whether there may be new work.
  bool pause_after(Time time);
  /// That keeps a federate from a tag that is due.
  [[nodiscard]] bool is_paused() const { return paused_since_ <= now(); }
  /// Where this host's clock stands from now on. A change of the shift is logged.
  void set_bearing(const history::Bearing& bearing);
  /// How the messages that arrive from now on got here. Unset it after the last.
  void set_passage(const std::optional<history::Passage>& passage) { recorder_.set_passage(passage); }
  /// The thread's latest stall that matters. What waited for it to end counts as held meanwhile.
  void set_stall(history::Stall stall) { recorder_.set_stall(stall); }
  /// By which tardy handlers are kept from holding up the thread.
  void set_stopwatch(std::function<Duration()> stopwatch) { dispatch_.set_stopwatch(std::move(stopwatch)); }
  void set_lag(std::uint32_t federate, Duration lag);
  void quarantine(std::uint32_t federate, Tag tag, const Failure& failure) {
    dispatch_.quarantine(federate, tag, failure);
  }

  // These three are in engine_settings.cpp. The caller logs the hold.
  void adopt(const history::NewSettings& settings);
  void hold_for_settings(const history::SettingsHold& hold);
  void end_hold(const history::SettingsHold& hold);

  /// Adds a record that is not the core's own.
  template <class Note>
  void note(const Note& note) {
    recorder_.timed().note(note);
  }
  void note_late(const history::Holding& holding) { recorder_.note_late(holding); }

 private:
  /// Returns whether there was a federate to visit ahead of the sweep.
  bool run_urgent(Time heard);
  /// Times out a federate that is past its deadline already, or it would make only one step in each sweep.
  bool gives_up_waiting(std::uint32_t federate, Time heard);
  bool begin_sweep(Time heard);
  /// The sweep's next federate, or Agenda::npos if there is no work.
  std::size_t move_on(Time heard);
  /// Runs one tag if it can, and returns whether it did. `goes_on`: it has run one already in this visit.
  bool visit(std::uint32_t federate, bool goes_on);
  /// Whether the clock and any stop let the federate start `event`. If not, it is woken when the clock does.
  bool is_due(std::uint32_t federate, Tag event);
  void step(std::uint32_t federate, Tag tag, bool goes_on);
  /// See Seating::MayBegin.
  bool may_begin(std::uint32_t federate, Tag first);
  void count_round(std::uint32_t federate, Tag tag);
  void record_effects(std::uint32_t federate, Tag tag, Duration old_maxwait, bool had_ended);
  void fetch_for_later_writes(const abi::Effects::Write& write) const;
  /// What was kept from running until now is let through in order from `earliest`, as after a takeover.
  void take_up_backlog(Time earliest);
  void set_stop(Tag tag, bool requested);
  void shed_if_overloaded();
  void skip_missed_ticks(Duration outage);
  [[nodiscard]] bool is_past_stop(Tag tag) const { return state_.stop && tag > *state_.stop; }
  void count_activity(Tag tag) { activity_ += is_past_stop(tag) ? 0 : 1; }

  State& state_;
  Recorder recorder_;
  Urgency urgency_{recorder_};
  Agenda agenda_;
  Calendar wakes_;
  Surges surges_{agenda_};
  Frontiers frontiers_;
  Waits waits_;
  Dispatch dispatch_;
  IngressPorts ports_{state_, recorder_, agenda_, wakes_, frontiers_, dispatch_};
  Stepper stepper_;
  StateLog states_{state_, recorder_, dispatch_};
  Binder binder_{state_, recorder_, agenda_, dispatch_, states_};
  Seating seating_{state_,
                   recorder_,
                   agenda_,
                   frontiers_.vacancies(),
                   dispatch_,
                   ports_,
                   states_,
                   binder_,
                   std::bind_front(&Engine::may_begin, this)};
  Expiry expiry_{state_, seating_, recorder_.now()};
  Spinners spinners_;
  Scout scout_;
  BacklogFront backlog_front_;
  std::size_t cursor_ = Agenda::npos;  // The federate visited last in this sweep.
  bool stays_ = false;                 // It has another tag due, and time left for it.
  Time sweep_began_{};
  Time visit_began_{};
  std::size_t steps_in_visit_ = 0;
  Time visited_from_{};  // The visit's first tag.
  Time cycle_began_ = forever;
  DistinctTimes tags_;
  Time horizon_ = Time::min();  // After an outage, ticks are let through in order rather than all at once.
  Time paused_after_ = forever;
  Time paused_since_ = forever;
  Time settings_hold_ = forever;
  int draining_sweeps_ = 0;
  Tag furthest_{Time::min()};
  std::uint64_t activity_ = 0;
  std::uint64_t results_ = 0;
  // `reached_stop` looks again only when its answer may have changed, and first where it last found work.
  mutable std::uint32_t short_of_stop_ = 0;
  mutable std::optional<std::uint64_t> stop_checked_at_;  // The activity then.
  mutable bool reached_stop_ = false;
  std::vector<std::pair<std::uint32_t, std::uint16_t>> skipping_timers_;
  Duration sheds_after_ = far_behind;  // Less time without a rest makes none of those too late.
  Time restless_since_ = forever;
  Time shed_at_ = Time::min();
};

}  // namespace tw::order
