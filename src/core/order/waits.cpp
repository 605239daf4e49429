#include "order/waits.hpp"

#include <algorithm>

#include "order/leaving.hpp"

namespace tw::order {
namespace {

/// An overdue federate closes a silent input this far ahead at most, since its sender may be about to return.
constexpr Duration longest_closing = std::chrono::milliseconds{10};

}  // namespace

Waits::Waits(State& state, Recorder& recorder, Agenda& agenda, const Calendar& wakes,
             const Frontiers& frontiers)
    : state_(state),
      recorder_(recorder),
      agenda_(agenda),
      wakes_(wakes),
      frontiers_(frontiers),
      deadlines_(state.members.size()),
      is_urgent_(state.members.size()),
      grace_(state.spec.hop),
      seen_in_(state.members.size()),
      loop_seen_in_(state.spec.loops.size()) {}

bool Waits::is_long_silent(std::uint32_t federate, const Input& input, Tag event) const {
  const auto progress_of = [&](std::uint32_t port) { return state_.members[port].floor.time; };
  return state_.maxwait_of(federate).is_derived() &&
         state_.pools.is_long_silent(state_.spec, state_.channels[input.channel].writer, event.time,
                                     progress_of);
}

Time Waits::deadline(std::uint32_t federate, const Input& input, Tag event) {
  if (old_lease_ && old_lease_->binds(federate, input)) [[unlikely]]
    return forever;
  const Member& member = state_.members[federate];
  const Duration wait = std::min(member.patience(), input.absent_after);
  // It would take all the time of the other repliers, who have not been asked yet.
  if (input.reply && !member.open && input.is_silent_since_timeout() && wait != forever) return event.time;
  if (wait != forever && input.is_silent_since_timeout() && is_long_silent(federate, input, event))
    return event.time;
  return grace_.deadline(input, event.time, wait, recorder_.now(), member.latest_start);
}

bool Waits::is_settled(std::uint32_t federate, const Input& input, Tag event) const {
  const Member& member = state_.members[federate];
  const Tag needed = member.needed(input, event);
  if (input.known >= needed) return true;
  // A sender with no tick here may still have tardy messages of the holder's.
  return input.settled_before(needed) &&
         !(member.ends_at(event) &&
           state_.pools.seat_of(state_.channels[input.channel].writer) == state_.pools.seat_of(federate));
}

bool Waits::satisfied(std::uint32_t federate, Tag event) {
  const Member& member = state_.members[federate];
  bool known = true;
  Time earliest = forever;
  member.each_input_open_at(event, [&](const Input& input) {
    if (is_settled(federate, input, event)) return;
    known = false;
    if (old_lease_) [[unlikely]]
      old_lease_->note_wait(federate, input, event);
    earliest = std::min(earliest, deadline(federate, input, event));
  });
  deadlines_.set(federate, earliest);
  return known && !(member.ends_at(event) && owes_corrections(state_, member));
}

void Waits::expire(Time heard) {
  expired_through_ = heard;
  deadlines_.ring_until(heard, [&](std::uint32_t federate) {
    const Member& member = state_.members[federate];
    const FederateSpec& spec = state_.spec.federates[federate];
    expired_.push_back({member.next_event(), member.open ? spec.second_phase_rank : spec.rank, federate});
  });
  // Upstream first: a federate that times out can then run, which spares those that wait for it.
  std::sort(expired_.begin(), expired_.end(), [](const Expired& a, const Expired& b) {
    return std::tie(a.event, a.rank) < std::tie(b.event, b.rank);
  });
  for (const auto& [event, rank, federate] : expired_) {
    if (awaits_runnable_sender(federate, event, Time::min())) {
      deadlines_.set(federate, heard);
    } else {
      time_out(federate, event, heard);
    }
    make_urgent(federate);
  }
  expired_.clear();
}

bool Waits::expire_alone(std::uint32_t federate, Time heard) {
  const Tag event = state_.members[federate].next_event();
  if (awaits_runnable_sender(federate, event, heard)) return false;
  cancel(federate);
  time_out(federate, event, heard);
  return true;
}

void Waits::note_arrival(std::uint32_t federate, Time event) {
  const Duration patience = state_.members[federate].patience();
  // What is older than that is backlog, which must not get ahead of live work.
  if (recorder_.now() > later_by(event, patience / 2) && recorder_.now() <= later_by(event, patience))
    make_urgent(federate);
}

void Waits::make_urgent(std::uint32_t federate) {
  if (!is_urgent_.test_set(federate)) urgent_.push_back(federate);
}

std::uint32_t Waits::take_urgent() {
  while (!urgent_.empty()) {
    const std::uint32_t federate = urgent_.front();
    urgent_.pop_front();
    is_urgent_[federate] = false;
    if (agenda_[federate]) return federate;
  }
  return none;
}

bool Waits::awaits_runnable_sender(std::uint32_t federate, Tag event, Time heard) {
  // In a cycle the federate is its own sender, so it does not count as seen yet.
  ++searches_;
  unexplored_.assign(1, federate);
  const auto has_runnable_sender = [&](const Input& input) {
    // A sender that has yet to make up for the last timeout is on a backlog, however long that is.
    if (input.known > event || input.is_silent_since_timeout()) return false;
    if (is_runnable(state_.channels[input.channel].writer, event, heard)) return true;
    if (input.loop == none || std::exchange(loop_seen_in_[input.loop], searches_) == searches_) return false;
    // Any member of a loop can hold its bound back, and with it all the loop's frontiers.
    return std::ranges::any_of(frontiers_.loop(input.loop).ports(), [&](const Loop::Port& port) {
      return is_runnable(port.federate, event, heard);
    });
  };
  bool found = state_.members[federate].ends_at(event) && has_busy_seat(federate, event, heard);
  while (!found && !unexplored_.empty()) {
    const Member& member = state_.members[unexplored_.back()];
    unexplored_.pop_back();
    member.each_input_open_at(event,
                              [&](const Input& input) { found = found || has_runnable_sender(input); });
  }
  return found;
}

bool Waits::has_busy_seat(std::uint32_t federate, Tag event, Time heard) {
  return std::ranges::any_of(state_.pools.seat_of(federate)->all(), [&](std::uint32_t each) {
    return owes_corrections(state_, state_.members[each]) ||
           (each != federate && is_runnable(each, event, heard));
  });
}

bool Waits::is_runnable(std::uint32_t sender, Tag event, Time heard) {
  if (sender == none || std::exchange(seen_in_[sender], searches_) == searches_) return false;
  const Member& upstream = state_.members[sender];
  if (upstream.type->kind == abi::Kind::ingress) {
    // Such a port announces its silence now and then, but can do so at any time.
    const bool by_clock = upstream.vacant || !upstream.client_tags;
    if (by_clock && upstream.outputs[0].frontier <= event) agenda_[sender] = true;
  }
  unexplored_.push_back(sender);
  return agenda_[sender] || wakes_.alarm(sender) <= recorder_.now() || is_expired(sender, heard);
}

Tag Waits::last_event_through(std::uint32_t federate, Tag event, Time time) const {
  const Member& member = state_.members[federate];
  if (!member.fan_in || member.type->reply_inputs != 0 || member.seated || member.maxwait == forever ||
      member.maxwait < state_.maxwait_of(federate).most)
    return event;
  const Tag limit =
      std::min(Tag{std::min(time, event.time + longest_closing)}, state_.stop.value_or(Tag::never()));
  member.fan_in->queued.each_through(
      limit, [&](const Input& input) { event = later(event, input.queue.next_tag()); });
  return event;
}

void Waits::time_out(std::uint32_t federate, Tag event, Time heard) {
  Member& member = state_.members[federate];
  agenda_[federate] = true;
  if (member.quarantined || (state_.stop && event > *state_.stop)) return;
  const Tag overdue = last_event_through(federate, event, heard - member.patience());
  std::optional<Tag> due;  // Nobody waits for a seat that is long silent, so its range need not be overdue.
  member.each_input_open_at(event, [&](Input& input) {
    const std::uint32_t position = member.position_of(input);
    Tag needed = member.needed(input, event);
    if (is_settled(federate, input, event) || deadline(federate, input, event) > heard) return;
    // One timeout then does for many steps.
    if (input.is_silent_since_timeout() && input.rhythm->period == Duration{}) {
      const bool is_dropped = is_long_silent(federate, input, event);
      if (is_dropped && !due) due = last_event_through(federate, event, heard);
      const Tag last = is_dropped ? *due : overdue;
      if (last > event && deadline(federate, input, last) <= heard) needed = last.next();
    }
    member.time_out(closed_.emplace_back(TimedOut{position, input.known, needed}));
    input.known = needed;
    grace_.note_timeout(input);
  });
  record_closed(federate, event, overdue, due.value_or(overdue));
}

void Waits::record_closed(std::uint32_t federate, Tag event, Tag overdue, Tag due) {
  const auto timeout_of = [&](const TimedOut& range) {
    const Tag last = range.until > due ? due : overdue;
    return history::Timeout{federate, range.input, range.until > last ? last : event, range.from,
                            range.until};
  };
  const auto order = [](const TimedOut& range) { return std::tie(range.from, range.until, range.input); };
  if (!std::ranges::is_sorted(closed_, {}, order)) std::ranges::sort(closed_, {}, order);
  for (auto next = closed_.begin(); next != closed_.end(); alike_.inputs.clear()) {
    while (next != closed_.end() && alike_.add(timeout_of(*next))) ++next;
    alike_.is_single() ? recorder_.note_late(alike_.first) : recorder_.note_late(alike_);
  }
  closed_.clear();
}

void Waits::take_over() {
  excuses_.recover(recovered_ = recorder_.now());
  grace_.take_over(recovered_);
}

void Waits::listen_from(Time time) {
  grace_.listen_from(time);
  agenda_.set();
}

void Waits::end_stop() {
  excuses_.recover(recovered_ = recorder_.now());
  grace_.end_stop(recovered_);
}

void Waits::excuse(history::OverrunCause cause, Duration outage, Duration slept) {
  excuses_.lose(cause, outage - slept);
  if (cause == history::OverrunCause::frozen) grace_.thaw(recorder_.now(), outage);
}

void Waits::shift(Duration shift) {
  for (std::uint32_t federate = 0; federate < state_.members.size(); ++federate) {
    Member& member = state_.members[federate];
    const Duration before = std::exchange(member.shift, state_.maxwait_of(federate).share_of(shift));
    if (member.shift < before && recorder_.now() > recovered_)
      member.lowered.lower(member.floor, shifted(member.maxwait, before), recorder_.logged_time());
    if (member.shift != before) agenda_[federate] = true;
  }
}

Duration Waits::held_for(const Member& member, Tag tag) const {
  return recorder_.now() - std::max({later_by(tag.time, member.patience()), member.first_arrival(tag),
                                     member.lowered.excuses_until(tag)});
}

history::OverrunCause Waits::cause_of(std::uint32_t federate, Tag tag, Duration held) {
  const Member& member = state_.members[federate];
  if (member.lag > Duration{}) return history::OverrunCause::frozen;
  if ((old_lease_ && old_lease_->explains(federate, tag, recorder_.now())) ||
      excuses_.blames_recovery(tag.time, held))
    return history::OverrunCause::recovering;
  return excuses_.cause_of(tag.time, held, shifted(state_.maxwait_of(federate).most, member.shift));
}

void Waits::account(std::uint32_t federate, Tag tag) {
  const Member& member = state_.members[federate];
  // Every step of a shard that is behind comes here, in the order of the federates.
  if (const std::size_t ahead = federate + 8; ahead < state_.members.size()) {
    prefetch(&state_.members[ahead].lowered);
    prefetch(&state_.maxwait_of(ahead).most);
  }
  if (old_lease_) old_lease_->note_late_step(federate, tag, recorder_.now());
  const Duration held = held_for(member, tag);
  if (held <= history::hold_tolerance) return;
  if (old_lease_ && old_lease_->delayed(federate, tag)) excuses_.charge_recovery(tag.time, held);
  recorder_.note_late(history::Overrun{federate, tag, held, cause_of(federate, tag, held)});
}

std::vector<history::Hold> Waits::holds_over(Duration length) {
  std::vector<history::Hold> holds;
  const Time due_by = recorder_.now() - length;
  for (std::uint32_t federate = 0; federate < state_.members.size(); ++federate) {
    const Member& member = state_.members[federate];
    // This much is in one line of memory, and is all that a punctual federate costs.
    if (later_by(member.floor.time, member.patience()) >= due_by) continue;
    const Tag event = member.next_event();
    if (member.quarantined || event.time >= due_by || (state_.stop && event > *state_.stop)) continue;
    const Duration held = held_for(member, event);
    if (held <= length) continue;
    history::Hold& hold =
        holds.emplace_back(history::Hold{{federate, event, held, cause_of(federate, event, held)}});
    member.each_input_open_at(event, [&](const Input& input) {
      if (!input.settled_before(member.needed(input, event)) &&
          (hold.input == none || input.known < member.inputs[hold.input].known))
        hold.input = member.position_of(input);
    });
  }
  return holds;
}

}  // namespace tw::order
