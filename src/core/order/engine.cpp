#include "order/engine.hpp"

#include <algorithm>

namespace tw::order {
namespace {

using namespace std::chrono_literals;

constexpr int visits_per_run = 32;
/// How far ahead an idle shard logs its ceiling: fewer commits, against a later first stamp after a failover.
constexpr Duration longest_ceiling = 50ms;
/// While the clock is behind a port's floor, its messages must not use up their readers' microsteps.
constexpr std::uint32_t most_stamps_at_one_time = 100;

}  // namespace

Engine::Engine(State& state, history::Writer& batch, Time now)
    : state_(state),
      recorder_(batch, now),
      agenda_(state.members.size()),
      wakes_(state.members.size()),
      overdue_(state.members.size()),
      frontiers_(state, agenda_),
      waits_(state, recorder_, agenda_, wakes_, overdue_, frontiers_),
      dispatch_(state, recorder_, agenda_, frontiers_),
      stepper_(state),
      spinners_(state.members.size()),
      skips_(state, recorder_),
      prefetcher_(state, agenda_, wakes_, waits_.deadlines()) {
  for (const std::uint32_t federate : state.spec.edges.value_or(std::vector<std::uint32_t>{}))
    state.members[federate].at_edge = true;
  for (const auto& [federate, failure] : state.broken) {
    const Member& member = state.members[federate];
    if (!member.quarantined)
      quarantine(federate, failure.tag == Tag{} ? member.floor : failure.tag, failure.reason);
  }
  for (std::uint32_t federate = 0; federate < state.members.size(); ++federate) {
    Member& member = state.members[federate];
    const FederateSpec& spec = state.spec.federates[federate];
    for (Input& input : member.inputs) input.known = std::max(input.known, member.closed_until(input));
    if (member.type->kind == abi::Kind::ingress) {
      if (!spec.ingress.client_tags) member.floor = std::max(member.floor, Tag{state.ceiling});
    } else if (member.floor.microstep > 0) {
      furthest_ = std::max(furthest_, Tag{member.floor.time, member.floor.microstep - 1});
    }
    member.actions.backdate_to(now);
    dispatch_.deliver_postponed(federate);
    if (member.type->kind != abi::Kind::ingress) is_due(federate, member.next_event());
  }
  // No further back than the last leader was, or one federate's backlog would hold up all the others.
  overdue_.let_through(agenda_, std::min(now, furthest_.time));
  agenda_.set();
  waits_.excuse(history::OverrunCause::recovering,
                furthest_.time == Time::min() ? forever : std::max(now - furthest_.time, Duration{}));
  skip_missed_ticks(forever);
}

bool Engine::run(Time heard, Scope scope) {
  if (scope != scope_) enter(scope);
  if (run_urgent(heard)) return true;
  bool stepped = false;
  for (int visits = 0; visits < visits_per_run; ++visits) {
    if (sweep_.steps_left == 0 || !agenda_[sweep_.at]) {
      sweep_ = {next_in_sweep()};
      if (sweep_.at == Agenda::npos) {
        if (!begin_sweep(heard)) return false;
        sweep_.at = agenda_.find_first();
        prefetcher_.begin_sweep(sweep_.at);
      }
      prefetcher_.step_on(scope == Scope::all);
      // So many tags can have come to it while each of its senders had a turn.
      const Member& member = state_.members[sweep_.at];
      sweep_.steps_left = member.inputs.size() + member.timers.size() + 1;
    }
    const auto federate = static_cast<std::uint32_t>(sweep_.at);
    if (stepped && state_.members[federate].maxwait != forever) return true;
    --sweep_.steps_left;
    agenda_[federate] = false;
    if (!visit(federate)) continue;
    // There may be no end to such steps, and a reader's deadline may pass in any of them.
    if (stepper_.feeds_back()) return true;
    stepped = true;
  }
  return true;
}

Time Engine::next_wake() {
  // A deadline that has passed may be waiting for an overdue sender. If that counted as live work, the sender
  // would get only its least share of an idle thread.
  const Time earliest = has_overdue() ? now() + history::clock_grain : Time::min();
  return std::min(std::max(wakes_.next(), ring_pace_.next()), std::max(waits_.next_deadline(), earliest));
}

bool Engine::stop_waiting_for_limits(Time heard) {
  if (!overdue_.is_stopped_by_limits()) return true;
  overdue_.set_limits_final(true);
  waits_.reconsider();
  waits_.expire(std::min(heard, now()));
  overdue_.set_limits_final(false);
  return agenda_.any();
}

void Engine::enter(Scope scope) {
  scope_ = scope;
  std::swap(sweep_, other_sweep_);
  scope == Scope::live ? overdue_.put_off(agenda_) : overdue_.bring_back(agenda_);
  if (sweep_.at != Agenda::npos) prefetcher_.begin_sweep(sweep_.at);
}

std::size_t Engine::next_in_sweep() {
  std::size_t next = sweep_.at;
  do {
    next = next == Agenda::npos ? next : agenda_.find_next(next);
  } while (scope_ == Scope::live && next != Agenda::npos && overdue_.has(next));
  return next;
}

bool Engine::run_urgent(Time heard) {
  // A sweep over a large tick takes longer than a hold may run over.
  if (sweep_.at != Agenda::npos && waits_.newly_expired(std::min(heard, now()))) {
    frontiers_.solve_loops();
    waits_.expire(std::min(heard, now()));
  }
  const std::uint32_t federate = waits_.take_urgent();
  if (federate == none) return false;
  agenda_[federate] = false;
  visit(federate);
  return true;
}

void Engine::ring_alarms() {
  // A federate that is about to time out may be waiting for one of them.
  if (wakes_.next() > now() || (now() < ring_pace_.next() && waits_.next_deadline() > now())) return;
  wakes_.ring_until(now(), [&](std::uint32_t federate) { agenda_[federate] = true; });
  ring_pace_.count(now());
}

bool Engine::begin_sweep(Time heard) {
  overdue_.follow(agenda_, now(), wakes_.next());
  ring_alarms();
  if (scope_ == Scope::all) {
    overdue_.bring_back(agenda_);
    overdue_.begin_sweep(agenda_, std::min(now(), last_tick_), skips_.last_useful_tick());
  }
  frontiers_.solve_loops();
  if (scope_ == Scope::live) overdue_.put_off(agenda_);
  // Each costs a search, so it waits for as many steps while there are any to make.
  if (activity_ >= reconsidered_at_ + waits_.behind_runnable() || spinners_.any_aside() ||
      (agenda_.none() && (scope_ == Scope::all || !has_overdue()))) {
    reconsidered_at_ = activity_;
    waits_.reconsider();
  }
  waits_.expire(std::min(heard, now()));
  spinners_.begin_sweep(agenda_);
  if (agenda_.any()) return true;
  if (has_overdue()) return false;
  waits_.caught_up();
  return false;
}

bool Engine::visit(std::uint32_t federate) {
  Member& member = state_.members[federate];
  if (member.type->kind == abi::Kind::ingress) {
    visit_ingress(federate);
    return false;
  }
  skips_.visit(federate);
  const Tag event = member.next_event();
  const bool runs =
      is_due(federate, event) && waits_.satisfied(federate, event) && !spinners_.is_aside(federate);
  if (runs) {
    step(federate, event);
    skips_.visit(federate);
    if (is_due(federate, member.next_event())) agenda_[federate] = true;
  }
  frontiers_.refresh(member);
  if (runs && is_pressed(member, event, now())) [[unlikely]] {
    for (const Output& output : member.outputs) frontiers_.announce(output, output.frontier);
  }
  return runs;
}

bool Engine::is_due(std::uint32_t federate, Tag event) {
  const Member& member = state_.members[federate];
  const bool held = member.quarantined || event > paused_after_ || state_.is_past_stop(event);
  const Time start = held ? forever : later_by(event.time, member.lag);
  bool due = start <= now();
  wakes_.set(federate, due ? forever : start);
  if ((due && overdue_.has_any() && stays_behind(federate)) ||
      (start < now() - Overdue::after && is_overdue(member, event))) [[unlikely]] {
    due = overdue_.add(federate, start, member.maxwait != forever);
    if (!due) skips_.note_held(federate, start);
  } else {
    overdue_.remove(federate);
  }
  if (!due) waits_.cancel(federate);
  return due;
}

bool Engine::stays_behind(std::uint32_t federate) const {
  const Member& member = state_.members[federate];
  // The end of a source's backlog would otherwise come all at once, as live work for it and its readers.
  if (overdue_.has(federate) && member.inputs.empty() && member.maxwait == forever) return true;
  // Others wait until all have caught up, so that their ticks keep their place.
  return overdue_.is_catching_up(now()) && (overdue_.has(federate) || feeds_only_overdue(member));
}

bool Engine::feeds_only_overdue(const Member& member) const {
  if (!member.inputs.empty() || member.maxwait != forever || member.gives_results) return false;
  const auto is_overdue = [this](const Reader& reader) { return overdue_.has(reader.federate); };
  const auto waits = [&](const ChannelState& channel) {
    return !channel.exported && !channel.subscribed && !channel.readers.empty() &&
           std::ranges::all_of(channel.readers, is_overdue);
  };
  return !member.outputs.empty() && std::ranges::all_of(member.outputs, [&](const Output& output) {
    return std::ranges::all_of(std::span{state_.channels}.subspan(output.first_channel, output.width), waits);
  });
}

bool Engine::is_overdue(const Member& member, Tag event) const {
  const Time due = member.maxwait == forever ? event.time : later_by(event.time, member.patience());
  return std::max(due, member.first_arrival(event)) < now() - Overdue::after;
}

void Engine::step(std::uint32_t federate, Tag tag) {
  Member& member = state_.members[federate];
  if (prepare_) [[unlikely]] {
    prepare_(federate, tag);
    if (member.quarantined) return;
  }
  const std::uint32_t consumed = stepper_.gather(federate, tag);
  const auto failure = state_.attempt(federate, [&] {
    stepper_.react();
    stepper_.check_limits();
  });
  if (failure) [[unlikely]]
    return quarantine(federate, tag, failure->reason);
  if (later_by(tag.time, member.patience()) < now() - history::hold_tolerance) [[unlikely]]
    waits_.account(federate, tag);
  history::Writer& batch = recorder_.timed(tag.time);
  if (member.at_edge) batch.weigh(history::Weight::choice);
  batch.step(federate, tag, member.open, consumed);
  if (member.type->kind == abi::Kind::sink) {
    for (const Input* input : stepper_.present()) {
      batch.effect(federate, member.position_of(*input), false, tag, input->queue.front().payload);
    }
  }
  ++activity_;
  furthest_ = later(furthest_, tag);
  const Duration old_maxwait = member.maxwait;
  const bool had_ended = member.ended;
  stepper_.finish(recorder_.logged_time());
  record_effects(federate, tag, old_maxwait, had_ended);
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
  for (const abi::Effects::Write& write : effects.writes) {
    if (write.action) continue;
    const Channel channel = stepper_.channel_of(write);
    recorder_.timed().emit(channel, tag, effects.payload(write));
    dispatch_.route(channel, tag, effects.payload(write));
  }
  if (member.maxwait < old_maxwait) member.haste.lower(tag, old_maxwait, recorder_.logged_time());
  if (member.maxwait != old_maxwait) note(history::MaxwaitChange{federate, member.maxwait});
  if (member.ended != had_ended) note(history::EndOfStream{federate});
  if (effects.request_stop) request_stop(federate);
}

void Engine::arrive(Channel channel, Tag tag, ByteView payload) {
  count_activity(tag);
  recorder_.timed().arrive(channel, tag, payload);
  for (const Reader& reader : state_.channels[channel].readers)
    waits_.note_arrival(reader.federate, reader.delay.apply(tag).time);
  dispatch_.route(channel, tag, payload);
}

// A shard at work commits anyway. Its ceiling has then passed by the time that its heir takes over.
void Engine::raise_ceiling(Time floor) {
  const bool idle = std::exchange(ceiling_.activity, activity_) == activity_;
  ceiling_.ahead =
      std::min(std::max(idle ? 2 * ceiling_.ahead : Duration{}, state_.spec.heartbeat()), longest_ceiling);
  state_.ceiling = floor + ceiling_.ahead;
  note(history::Ceiling{state_.ceiling});
}

void Engine::visit_ingress(std::uint32_t federate) {
  Member& member = state_.members[federate];
  const IngressSpec& ingress = state_.spec.federates[federate].ingress;
  if (!ingress.client_tags && !member.ended) {
    member.floor = std::max(member.floor, Tag{now() + 1ns});
    if (member.floor > Tag{state_.ceiling}) raise_ceiling(member.floor.time);
    // On a grid, so that a timer on the same grid finds the port known as soon as it is due.
    const Duration period = ingress.progress_every;
    wakes_.set(federate, std::max(now(), Time{}) / period * period + (now() < Time{} ? 0ns : period));
  }
  frontiers_.promise(member.outputs[0], member.ended ? Tag::never() : member.floor);
}

Tag Engine::next_ingress_tag(std::uint32_t federate) const {
  const Member& member = state_.members[federate];
  if (member.ended) return Tag::never();
  if (state_.spec.federates[federate].ingress.client_tags) return member.floor;
  const bool crowded = member.floor.microstep >= most_stamps_at_one_time;
  return std::max(crowded ? Tag{member.floor.time + 1ns} : member.floor, Tag{now()});
}

void Engine::publish(std::uint32_t federate, Tag tag, ByteView payload) {
  Member& member = state_.members[federate];
  const Channel channel = member.outputs[0].first_channel;
  count_activity(tag);
  history::Writer& batch = recorder_.timed(tag.time);
  batch.weigh(history::Weight::choice);
  batch.step(federate, tag, false, 0);
  batch.emit(channel, tag, payload);
  member.floor = tag.next();
  agenda_[federate] = true;
  dispatch_.route(channel, tag, payload);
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

void Engine::request_stop(std::uint32_t federate) {
  note(history::StopRequest{federate});
  if (state_.stop_requested) return;
  // A stop that is due may have been agreed already.
  set_stop(state_.stop && state_.stop->time <= now() ? *state_.stop : furthest_, true);
}

void Engine::set_stop(Tag tag, bool requested) {
  if (is_after_stop()) waits_.excuse(history::OverrunCause::recovering, forever);
  const history::StopAt stop{tag, now(), requested};
  note(stop);
  state_.set_stop(stop);
  stop_checked_at_.reset();
  agenda_.set();
}

bool Engine::pause_after(Tag tag) {
  if (std::exchange(paused_after_, tag) >= tag) return false;
  agenda_.set();
  return true;
}

void Engine::resume(Time time) {
  const history::Gap gap{state_.stop->time, std::max(time, state_.stop->time)};
  note(gap);
  if (gap.stopped < now()) waits_.excuse(history::OverrunCause::recovering, forever);
  state_.add_gap(gap);
  skip_missed_ticks(forever);
  agenda_.set();
}

void Engine::bind(const history::Lease& lease) {
  waits_.bind(lease);
  skips_.bind(lease.bound);
  // A lease that covers a stop's tag ends just after it, and that stop must still be possible.
  if (lease.bound != Time::min()) furthest_ = std::max(furthest_, Tag{lease.bound - 1ns});
}

void Engine::excuse(history::OverrunCause cause, Duration outage, Time ended) {
  waits_.excuse(cause, outage, ended);
  skip_missed_ticks(outage);
}

void Engine::skip_missed_ticks(Duration outage) {
  if (!skips_.note_outage(outage, furthest_.time != Time::min())) return;
  for (std::uint32_t federate = 0; federate < state_.members.size(); ++federate) {
    if (!skips_.awaits(federate)) continue;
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
  if (!is_after_stop()) return false;
  // A skip can take the last event past the stop with no activity, so only a yes is kept.
  if (std::exchange(stop_checked_at_, activity_) == activity_ && reached_stop_) return true;
  const std::size_t all = state_.members.size();
  for (std::size_t left = all; left > 0; --left, short_of_stop_ = (short_of_stop_ + 1) % all) {
    if (!state_.is_past_stop(state_.members[short_of_stop_].next_event())) return reached_stop_ = false;
  }
  return reached_stop_ = true;
}

}  // namespace tw::order
