#include "order/engine.hpp"

#include <algorithm>

namespace tw::order {
namespace {

using namespace std::chrono_literals;

constexpr int visits_per_run = 32;
/// A visit starts no further tag after this long, or once its tags span a cycle. Visits to backlogs share
/// that time in each sweep.
constexpr Duration longest_visit = 250us;
/// But each gets this many steps first, so that a wide federate gains on senders that keep the usual pace.
constexpr std::size_t steps_per_input = 2;
/// A tick that is this late already waits for the work before it, for up to so many sweeps.
constexpr Duration late_tick = 20ms;
constexpr int most_draining_sweeps = 8;
/// A frontier that is further ahead than this is logged, since its sender may not be there to repeat it.
constexpr Duration forgettable_promise = 1s;

}  // namespace

Engine::Engine(State& state, history::Writer& batch, Time now)
    : state_(state),
      recorder_(batch, now),
      agenda_(state.members.size()),
      wakes_(state.members.size()),
      frontiers_(state, agenda_, urgency_),
      waits_(state, recorder_, agenda_, wakes_, frontiers_),
      dispatch_(state, recorder_, agenda_, frontiers_,
                [this](std::uint32_t federate, Tag tag) { binder_.prepare(federate, tag); }),
      stepper_(state),
      spinners_(state.members.size()),
      scout_(state, agenda_, wakes_, waits_.deadlines()) {
  binder_.take_over();
  for (const auto& [federate, failure] : state.broken) {
    const Member& member = state.members[federate];
    if (member.quarantined) continue;
    dispatch_.quarantine(
        {federate, failure.tag == Tag{} ? member.floor : failure.tag, failure.reason, failure.occasion});
  }
  for (std::uint32_t federate = 0; federate < state.members.size(); ++federate) {
    Member& member = state.members[federate];
    const FederateSpec& spec = state.spec.federates[federate];
    for (Input& input : member.inputs) input.known = std::max(input.known, member.closed_until(input));
    for (std::size_t timer = 0; timer < spec.timers.size(); ++timer) {
      if (!spec.timers[timer].skips) continue;
      skipping_timers_.emplace_back(federate, timer);
      sheds_after_ = std::min(sheds_after_, later_by(member.latest_start, member.latest_start));
    }
    if (member.type->kind == abi::Kind::ingress) continue;
    if (member.floor.microstep > 0)
      furthest_ = std::max(furthest_, Tag{member.floor.time, member.floor.microstep - 1});
    // Its floor may have been raised past its last holder's last step, and this clock may be behind that
    // step.
    if (member.seated && member.floor.microstep == 0 && state.tenures.at(federate).was_ever_held()) {
      const Tag reached = std::max(Tag{now}, member.vacated_at);
      furthest_ = std::max(furthest_, std::min({member.floor, reached, state.stop.value_or(Tag::never())}));
    }
    is_due(federate, member.next_event());
  }
  for (Channel channel = state.first_import(); const Tag frontier : state.logged_frontiers)
    frontiers_.advance(channel++, frontier);
  // With no alarm set, the first sweep would let every tick of the outage through at once. But it never
  // goes behind the last leader's, or one federate's backlog would hold up all the others.
  horizon_ = std::min(now, std::max(wakes_.next(), furthest_.time));
  agenda_.set();
  waits_.take_over();
  skip_missed_ticks(forever);
}

bool Engine::run(Time heard, const std::function<bool()>& is_out_of_time) {
  if (!recorder_.has_room() || run_urgent(heard)) return true;
  bool stepped = false;
  for (int visits = 0; visits < visits_per_run; ++visits) {
    const std::size_t next = stays_ ? cursor_ : move_on(heard);
    if (next == Agenda::npos) return dispatch_.can_serve_line();
    const auto federate = static_cast<std::uint32_t>(next);
    if (stepped && (state_.members[federate].maxwait != forever || (is_out_of_time && is_out_of_time()))) {
      if (cursor_ == Agenda::npos && federate > 0) cursor_ = federate - 1;
      return true;
    }
    const bool goes_on = std::exchange(stays_, false);
    if (!goes_on) {
      cursor_ = next;
      visit_began_ = now();
      scout_.step_on(next, backlog_front() != forever);
    }
    const bool ran =
        visit(federate, goes_on) || (gives_up_waiting(federate, heard) && visit(federate, goes_on));
    if (!ran && !dispatch_.has_time()) return true;  // The next sweep must not go by a stale clock.
    if (!ran) continue;
    // There may be no end to such steps, and a reader's deadline may pass in any of them.
    if (stepper_.feeds_back() || !recorder_.has_room()) return true;
    stepped = true;
    if (!agenda_[next]) continue;
    const Member& member = state_.members[federate];
    const Time reached = member.floor.time;
    if (!goes_on) visited_from_ = reached;
    steps_in_visit_ = goes_on ? steps_in_visit_ + 1 : 1;
    const bool shares_time =
        reached < horizon_ - late_tick && steps_in_visit_ >= steps_per_input * member.inputs.size();
    stays_ = reached - visited_from_ < longest_cycle &&
             now() < (shares_time ? sweep_began_ : visit_began_) + longest_visit;
  }
  return true;
}

std::size_t Engine::move_on(Time heard) {
  if (cursor_ != Agenda::npos) {
    if (const std::size_t next = agenda_.find_next(cursor_); next != Agenda::npos) return next;
  }
  cursor_ = Agenda::npos;
  if (!begin_sweep(heard)) return Agenda::npos;
  const std::size_t first = agenda_.find_first();
  scout_.begin_sweep(first);
  return first;
}

bool Engine::run_urgent(Time heard) {
  // A sweep over a large tick takes longer than a hold may run over.
  if (cursor_ != Agenda::npos && waits_.newly_expired(std::min(heard, now()))) {
    frontiers_.solve_loops();
    waits_.expire(std::min(heard, now()));
  }
  const std::uint32_t federate = waits_.take_urgent();
  if (federate == none) return false;
  visit(federate, false);
  return true;
}

bool Engine::gives_up_waiting(std::uint32_t federate, Time heard) {
  heard = std::min(heard, now());
  if (!waits_.is_expired(federate, heard)) [[likely]]
    return false;
  frontiers_.solve_loops();
  return waits_.expire_alone(federate, heard);
}

bool Engine::begin_sweep(Time heard) {
  backlog_front_.end_sweep(now());
  sweep_began_ = now();
  // A deadline that the last sweep left standing waits for a sender's tick.
  if (waits_.has_put_off_timeout()) cycle_began_ = std::max(cycle_began_, now());
  const Time first_alarm = wakes_.next();
  // A reader that needs several visits for a sweep's ticks would otherwise never gain on its sources.
  const bool drains =
      first_alarm < now() - late_tick && agenda_.any() && ++draining_sweeps_ < most_draining_sweeps;
  if (!drains) {
    draining_sweeps_ = 0;
    horizon_ = std::max(horizon_, std::min({now(), cycle_began_, later_by(first_alarm, longest_cycle)}));
  }
  surges_.note_lateness(now() - horizon_);
  shed_if_overloaded();
  wakes_.ring_until(horizon_, [&](std::uint32_t federate) { agenda_[federate] = true; });
  ports_.renew();
  expiry_.poll(now());
  dispatch_.begin_sweep();
  if (dispatch_.can_serve_line() && dispatch_.serve_line()) ++activity_;
  frontiers_.solve_loops();
  waits_.expire(std::min(heard, now()));
  spinners_.begin_sweep(agenda_);
  if (agenda_.any()) return true;
  restless_since_ = forever;
  backlog_front_.clear();
  surges_.note_rest();
  spinners_.note_rest();
  waits_.caught_up();
  return false;
}

bool Engine::visit(std::uint32_t federate, bool goes_on) {
  Member& member = state_.members[federate];
  agenda_[federate] = false;
  if (member.type->kind == abi::Kind::ingress) {
    ports_.visit(federate);
    return false;
  }
  const Tag event = member.next_event();
  const bool runs =
      is_due(federate, event) && waits_.satisfied(federate, event) && !spinners_.is_aside(federate);
  if (runs) {
    step(federate, event, goes_on);
    if (is_due(federate, member.next_event()) || dispatch_.may_take_tardy(federate)) agenda_[federate] = true;
  } else {
    dispatch_.offer_tardy(federate);
  }
  frontiers_.refresh(member);
  if (member.vacant) [[unlikely]] {
    if (const SeatMembers* seat = state_.pools.seat_of(federate)) seating_.begin_epilogue_if_due(*seat);
  }
  return runs;
}

bool Engine::is_due(std::uint32_t federate, Tag event) {
  const Member& member = state_.members[federate];
  bool held = member.quarantined || member.awaits_code || is_past_stop(event) ||
              (member.awaits_settings && event.time >= settings_hold_);
  if (event.time > paused_after_ && !held) [[unlikely]] {
    held = true;
    paused_since_ = std::min(paused_since_, std::max(now(), event.time));
  }
  const Time start = held ? forever : later_by(event.time, member.lag);
  bool due = start <= horizon_;
  wakes_.set(federate, due ? forever : start);
  if (due && Surges::may_surge(member)) due = !surges_.holds_back(federate, start, horizon_, now());
  if (!due) waits_.cancel(federate);
  return due;
}

void Engine::step(std::uint32_t federate, Tag tag, bool goes_on) {
  Member& member = state_.members[federate];
  if (member.may_switch && !binder_.prepare(federate, tag)) [[unlikely]]
    return;
  const std::uint32_t consumed = stepper_.gather(federate, tag);
  const auto failure = state_.attempt(federate, [&] {
    stepper_.react();
    stepper_.check_limits();
  });
  if (state_.voids(federate, failure)) return;
  if (failure) [[unlikely]]
    return quarantine(federate, tag, *failure);
  if (later_by(tag.time, member.patience()) < now() - history::hold_tolerance) [[unlikely]]
    waits_.account(federate, tag);
  history::Writer& batch = recorder_.timed(tag.time);
  batch.step(federate, tag, member.open, consumed);
  if (member.type->kind == abi::Kind::sink) {
    for (const Input* input : stepper_.present()) {
      batch.effect(federate, member.position_of(*input), false, tag, input->queue.front().payload,
                   &state_.channels[input->channel].last_payload);
    }
  }
  ++activity_;
  tags_.add(tag.time);
  if (stepper_.turn().fired.timers == 0 && Surges::may_surge(member))
    surges_.count_step(federate, tag.time, stepper_.effects().payloads.size());
  furthest_ = later(furthest_, tag);
  const Duration old_maxwait = member.maxwait;
  const bool had_ended = member.ended;
  if (member.type->logs_state) [[unlikely]]
    states_.add_step(federate, stepper_);
  stepper_.finish(recorder_.logged_time());
  if (consumed > 0 && !goes_on)
    backlog_front_.count_step(stepper_.present().front()->queue.next_tag(), now());
  record_effects(federate, tag, old_maxwait, had_ended);
  if (member.type->logs_state) [[unlikely]]
    states_.end_step(federate);
  if (stepper_.feeds_back()) [[unlikely]]
    count_round(federate, tag);
}

void Engine::count_round(std::uint32_t federate, Tag tag) {
  // One that works off a spinner's messages must be able to gain on it.
  const Member& member = state_.members[federate];
  const auto has_backlog = [&](const Input& input) {
    return input.queue.next_tag().time < later_by(tag.time, instant) && member.is_from_outside(input);
  };
  if (spinners_.count_round(federate, tag.time, now()) && std::ranges::none_of(member.inputs, has_backlog))
    spinners_.set_aside(federate);
}

void Engine::record_effects(std::uint32_t federate, Tag tag, Duration old_maxwait, bool had_ended) {
  Member& member = state_.members[federate];
  const abi::Effects& effects = stepper_.effects();
  results_ += member.gives_results ? 1 : 0;
  bool leaves = member.gives_results;
  if (member.vacant) [[unlikely]] {
    for (const history::Dropped& dropped : stepper_.dropped()) note(dropped);
  }
  // A router or a filter passes on what it was given.
  history::Spot* const given = stepper_.present().size() == 1
                                   ? &state_.channels[stepper_.present().front()->channel].last_payload
                                   : nullptr;
  for (const abi::Effects::Write& write : effects.writes) {
    if (effects.writes.size() > 1) fetch_for_later_writes(write);
    if (write.action) continue;
    const Channel channel = stepper_.channel_of(write);
    state_.channels[channel].last_payload =
        recorder_.timed().emit(channel, tag, effects.payload(write), given);
    dispatch_.route(channel, tag, effects.payload(write));
    leaves = leaves || state_.channels[channel].awaited || state_.channels[channel].subscribed;
  }
  if (leaves) {
    urgency_.add_step(tag.time, member.latest_start);
    // That may be long past, as with a short `absent_after`, while this limit can still be kept.
    urgency_.add_step(tag.time, shifted(old_maxwait, member.shift));
  }
  if (member.maxwait < old_maxwait) member.lowered.lower(tag, old_maxwait, recorder_.logged_time());
  if (member.maxwait != old_maxwait) note(history::MaxwaitChange{federate, member.maxwait});
  if (member.ended != had_ended) note(history::EndOfStream{federate});
  if (!effects.request_stop) return;
  note(history::StopRequest{federate});
  request_stop(furthest_);
}

// A zone writes to each of its members, and the sweep's scout has fetched only the first.
void Engine::fetch_for_later_writes(const abi::Effects::Write& write) const {
  constexpr std::ptrdiff_t writes_a_link = 3;
  const auto& writes = stepper_.effects().writes;
  fetch_for_messages(state_, [&](std::ptrdiff_t links) -> const ChannelState* {
    const std::ptrdiff_t later = &write - writes.data() + (3 - links) * writes_a_link;
    if (later >= std::ssize(writes) || writes[later].action) return nullptr;
    return &state_.channels[stepper_.channel_of(writes[later])];
  });
}

void Engine::arrive(Channel channel, Tag tag, ByteView payload) {
  count_activity(tag);
  state_.channels[channel].last_payload = recorder_.timed().arrive(channel, tag, payload);
  for (const Reader& reader : state_.channels[channel].readers)
    waits_.note_arrival(reader.federate, reader.delay.apply(tag).time);
  dispatch_.route(channel, tag, payload);
}

void Engine::hear_frontier(Channel channel, Tag frontier) {
  if (frontier.time > now() + forgettable_promise) [[unlikely]] {
    Tag& logged = state_.logged_frontier(channel);
    if (frontier.time > later_by(logged.time, forgettable_promise))
      note(history::FarFrontier{channel, logged = frontier});
  }
  frontiers_.advance(channel, frontier);
}

void Engine::publish(std::uint32_t federate, Tag tag, ByteView payload) {
  count_activity(tag);
  tags_.add(tag.time);
  ports_.emit(federate, 0, tag, payload);
}

void Engine::sign(std::uint32_t federate, Sign sign, const std::string& signer) {
  count_activity(ports_.next_tag(federate));
  if (const SeatMembers* seat = state_.pools.seat_of(federate))
    return seating_.sign_off(*seat, sign, sign == Sign::forced ? signer : "");
  sign == Sign::on ? ports_.sign_on(federate, signer) : ports_.sign_off(federate, sign, signer);
}

void Engine::promise(std::uint32_t federate, Tag tag) {
  Member& member = state_.members[federate];
  if (member.ended || tag <= member.floor) return;
  count_activity(member.floor);
  agenda_[federate] = true;
  if (tag == Tag::never()) {
    note(history::EndOfStream{federate});
    state_.end_stream(member);
  } else {
    note(history::Progress{federate, tag});
    member.floor = tag;
  }
}

bool Engine::stop_at(Tag tag) {
  if (tag < furthest_) return false;
  if (state_.stop != tag) set_stop(tag, state_.stop_requested);
  return true;
}

void Engine::request_stop(Tag tag) {
  // A stop that stands may have been agreed already, and is never far ahead.
  if (!state_.stop_requested) set_stop(state_.stop.value_or(tag), true);
}

void Engine::set_stop(Tag tag, bool requested) {
  if (state_.stop && state_.stop->time < now()) waits_.end_stop();
  const history::StopAt stop{tag, now(), requested};
  note(stop);
  state_.set_stop(stop);
  stop_checked_at_.reset();
  agenda_.set();
}

bool Engine::pause_after(Time time) {
  const Time before = std::exchange(paused_after_, time);
  if (time == before) return false;
  agenda_.set();
  if (time < before) return true;
  if (const Time since = std::exchange(paused_since_, forever); since <= now()) {
    skip_missed_ticks(now() - since);
    take_up_backlog(before);
    waits_.end_pause();
  }
  return true;
}

std::vector<history::Hold> Engine::holds_over(Duration length) {
  if (is_paused()) waits_.note_pause();
  return waits_.holds_over(length);
}

void Engine::resume(const history::Gap& gap) {
  const bool stood_still = state_.stop && state_.stop->time < now();
  note(gap);
  state_.add_gap(gap);
  skip_missed_ticks(forever);
  agenda_.set();
  if (!stood_still) return;
  take_up_backlog(furthest_.time);
  waits_.end_stop();
}

void Engine::take_up_backlog(Time earliest) {
  surges_.excuse(forever);
  const Time latest = std::exchange(horizon_, Time::min());
  for (std::uint32_t federate = 0; federate < state_.members.size(); ++federate) {
    const Member& member = state_.members[federate];
    if (member.type->kind != abi::Kind::ingress) is_due(federate, member.next_event());
  }
  horizon_ = std::min(latest, std::max(wakes_.next(), earliest));
}

void Engine::bind(const history::Lease& lease) {
  waits_.bind(lease);
  furthest_ = std::max(furthest_, Tag{lease.bound});
}

void Engine::excuse(history::OverrunCause cause, Duration outage, Duration slept) {
  waits_.excuse(cause, outage, slept);
  surges_.excuse(outage);
  skip_missed_ticks(outage);
}

// Running ticks that are sure to be late would make the next ones late too.
void Engine::shed_if_overloaded() {
  restless_since_ = std::min(restless_since_, now());
  if (now() - restless_since_ < sheds_after_ || now() < shed_at_ + longest_cycle) [[likely]]
    return;
  shed_at_ = now();
  skip_missed_ticks(now() - restless_since_);
}

void Engine::skip_missed_ticks(Duration outage) {
  const Time until = std::min(now(), state_.stop.value_or(Tag::never()).time);
  for (const auto& [federate, position] : skipping_timers_) {
    Timer& timer = state_.members[federate].timers[position];
    const bool missed =
        timer.period > 0ns && outage > timer.period && later_by(timer.next, timer.period) <= until;
    // A takeover can be over while the oldest tick may still meet its budget.
    const Duration slack = state_.members[federate].latest_start;
    if (!missed || (slack != forever && (now() - timer.next) / 2 < slack)) continue;
    note(history::Skip{federate, position, until});
    state_.advance_timer(timer, until);
    waits_.cancel(federate);
    agenda_[federate] = true;
  }
}

void Engine::set_bearing(const history::Bearing& bearing) {
  if (recorder_.set_bearing(bearing)) waits_.shift(bearing.shift);
}

void Engine::set_lag(std::uint32_t federate, Duration lag) {
  state_.members[federate].lag = lag;
  waits_.cancel(federate);
  agenda_[federate] = true;
}

Tag Engine::oldest_event() const {
  Tag oldest = Tag::never();
  for (const Member& member : state_.members) oldest = std::min(oldest, member.next_event());
  return oldest;
}

bool Engine::reached_stop() const {
  if (!state_.stop || now() <= state_.stop->time) return false;
  // A no is quickly found again, and can turn without any activity, as when ticks are skipped.
  if (std::exchange(stop_checked_at_, activity_) == activity_ && reached_stop_) return true;
  const auto all = static_cast<std::uint32_t>(state_.members.size());
  for (std::uint32_t left = all; left > 0; --left, short_of_stop_ = (short_of_stop_ + 1) % all) {
    if (!is_past_stop(state_.members[short_of_stop_].next_event()) ||
        dispatch_.may_take_tardy(short_of_stop_))
      return reached_stop_ = false;
  }
  return reached_stop_ = true;
}

}  // namespace tw::order
