#include "order/waits.hpp"

#include <algorithm>

#include "order/awaited.hpp"

namespace tw::order {
namespace {

/// How long past its maxwait a punctual federate waits for a sender in the same shard that can still run.
constexpr Duration wait_for_runnable = history::hold_tolerance / 2;
/// How often at most an input times out in runs.
constexpr Duration run_of_timeouts = history::hold_tolerance / 4;

}  // namespace

Waits::Waits(State& state, Recorder& recorder, Agenda& agenda, const Calendar& wakes, const Overdue& overdue,
             Frontiers& frontiers)
    : state_(state),
      recorder_(recorder),
      agenda_(agenda),
      wakes_(wakes),
      overdue_(overdue),
      frontiers_(frontiers),
      extensions_(state, recorder, frontiers),
      deadlines_(state.members.size()),
      urgent_(state.members.size()),
      is_urgent_(state.members.size()),
      behind_runnable_(state.members.size()),
      took_last_chance_(state.members.size()),
      seen_in_(state.members.size()),
      loop_seen_in_(state.spec.loops.size()) {}

Time Waits::deadline(const Member& member, const Input& input, Tag event) const {
  if (is_bound(member, input)) return forever;
  const Duration wait = std::min(member.patience(), input.absent_after);
  Time due = extensions_.deadline(member, input, event, later_by(event.time, wait));
  // Links must be resumed after a recovery, and senders on the same host were frozen too. The longer that
  // lasted, the more they have to catch up on, and the less is left of a budget that waiting could cost.
  for (const Outage& outage : {recovery_, freeze_}) {
    if (event.time < outage.ended && event.time >= outage.graces_from) [[unlikely]]
      due = std::max(due, later_by(outage.ended, std::min(wait, outage.length / 2)));
  }
  return due;
}

bool Waits::times_out_in_runs(const Member& member, const Input& input) const {
  if (!member.fan_in || member.type->reply_inputs != 0) return false;
  const Maxwait& range = state_.spec.federates[&member - state_.members.data()].maxwait;
  return range.least == range.most && input.loop == none && state_.channels[input.channel].writer == none;
}

Tag Waits::last_expired(const Member& member, Tag event, Time through) const {
  Tag last = event;
  member.fan_in->queued.each_through(earlier(Tag{through}, state_.stop.value_or(Tag::never())),
                                     [&](const Input& input) { last = later(last, input.queue.next_tag()); });
  return last;
}

bool Waits::satisfied(std::uint32_t federate, Tag event) {
  const Member& member = state_.members[federate];
  bool known = true;
  Time earliest = forever;
  member.each_input_open_at(event, [&](const Input& input) {
    if (input.settled_before(member.needed(input, event))) return;
    known = false;
    if (is_bound(member, input) && std::min(member.maxwait, input.absent_after) != forever)
      held_by_bound_ = std::max(held_by_bound_, event.time);
    Time due = deadline(member, input, event);
    if (input.has_timed_out && event.time < later_by(input.timed_out_until.time, run_of_timeouts) &&
        times_out_in_runs(member, input))
      due = later_by(due, run_of_timeouts - due % run_of_timeouts);
    earliest = std::min(earliest, due);
  });
  deadlines_.set(federate, earliest);
  return known;
}

void Waits::expire(Time heard) {
  const Time looked = std::exchange(expired_through_, heard);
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
    const Member& member = state_.members[federate];
    if (!takes_last_chance(federate, event, looked, heard) && awaits_runnable_sender(federate, event)) {
      // As a rule the sender wakes it. To look at every sweep would cost more than the sender's catching up.
      const Duration late = heard - std::min(heard, later_by(event.time, member.patience()));
      deadlines_.set(federate, late < wait_for_runnable ? heard : heard + late / 2);
      behind_runnable_[federate] = true;
    } else {
      time_out(federate, event, heard);
    }
    make_urgent(federate);
  }
  expired_.clear();
}

void Waits::reconsider() {
  for (auto next = behind_runnable_.find_first(); next != Agenda::npos;
       next = behind_runnable_.find_next(next)) {
    const auto federate = static_cast<std::uint32_t>(next);
    if (deadlines_.alarm(federate) != forever) satisfied(federate, state_.members[federate].next_event());
  }
  behind_runnable_.reset();
}

bool Waits::takes_last_chance(std::uint32_t federate, Tag event, Time looked, Time heard) {
  const Time due = later_by(event.time, state_.members[federate].patience());
  // The tags close behind one that took it have used up their own time while they queued.
  const Duration window = took_last_chance_[federate] ? history::hold_tolerance : wait_for_runnable;
  return took_last_chance_[federate] =
             due <= looked && looked < due + window && due + wait_for_runnable <= heard;
}

bool Waits::has_dropped_behind(const Input& input, Tag event) const {
  const Time sender = state_.channels[input.channel].frontier.time;
  return input.has_timed_out && input.known == input.timed_out_until &&
         event.time - sender > recorder_.now() - event.time;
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

bool Waits::awaits_runnable_sender(std::uint32_t federate, Tag event) {
  // In a cycle the federate is its own sender, so it does not count as seen yet.
  ++searches_;
  unexplored_.assign(1, federate);
  const auto has_runnable_sender = [&](const Input& input) {
    if (input.known > event || has_dropped_behind(input, event)) return false;
    if (is_runnable(state_.channels[input.channel].writer, event)) return true;
    if (input.loop == none || std::exchange(loop_seen_in_[input.loop], searches_) == searches_) return false;
    // Any member of a loop can hold its bound back, and with it all the loop's frontiers.
    return std::ranges::any_of(frontiers_.loop(input.loop).ports(),
                               [&](const Loop::Port& port) { return is_runnable(port.federate, event); });
  };
  bool found = false;
  while (!found && !unexplored_.empty()) {
    const Member& member = state_.members[unexplored_.back()];
    unexplored_.pop_back();
    member.each_input_open_at(event,
                              [&](const Input& input) { found = found || has_runnable_sender(input); });
  }
  return found;
}

bool Waits::is_runnable(std::uint32_t sender, Tag event) {
  if (sender == none || std::exchange(seen_in_[sender], searches_) == searches_) return false;
  const Member& upstream = state_.members[sender];
  if (upstream.type->kind == abi::Kind::ingress) {
    // A stamped port announces its silence now and then, but can do so at any time.
    const bool stamped = !state_.spec.federates[sender].ingress.client_tags;
    if (stamped && upstream.outputs[0].frontier <= event) agenda_[sender] = true;
  }
  unexplored_.push_back(sender);
  return agenda_[sender] || wakes_.alarm(sender) <= recorder_.now() || overdue_.is_pending(sender);
}

void Waits::time_out(std::uint32_t federate, Tag event, Time heard) {
  Member& member = state_.members[federate];
  agenda_[federate] = true;
  if (member.quarantined || state_.is_past_stop(event)) return;
  std::optional<Tag> last;
  member.each_input_open_at(event, [&](Input& input) {
    if (input.settled_before(member.needed(input, event)) || deadline(member, input, event) > heard) return;
    extensions_.consider(federate, input, event);
    if (deadline(member, input, event) > heard) return;
    Tag held = event;
    if (times_out_in_runs(member, input)) {
      if (!last) last = last_expired(member, event, heard - std::min(member.patience(), input.absent_after));
      if (deadline(member, input, *last) <= heard) held = *last;
    }
    const std::uint32_t position = member.position_of(input);
    const Tag needed = member.needed(input, held);
    recorder_.note_late(history::Timeout{federate, position, held, input.known, needed});
    member.time_out({position, input.known, needed});
    input.known = needed;
  });
}

void Waits::excuse(history::OverrunCause cause, Duration outage, Time ended) {
  if (cause == history::OverrunCause::recovering) {
    recovery_ = {recorder_.now(), outage};
    return excuses_.recover(recovery_.ended);
  }
  excuses_.lose(cause, outage);
  Outage& last = cause == history::OverrunCause::frozen ? freeze_ : cap_;
  last.renew(std::min(ended, recorder_.now()), outage);
}

void Waits::shift(Duration shift) {
  for (std::uint32_t federate = 0; federate < state_.members.size(); ++federate) {
    Member& member = state_.members[federate];
    const Duration before =
        std::exchange(member.shift, state_.spec.federates[federate].maxwait.share_of(shift));
    if (member.shift < before && recorder_.now() > recovery_.ended)
      member.haste.lower(member.floor, shifted(member.maxwait, before), recorder_.logged_time());
    if (member.shift != before) agenda_[federate] = true;
  }
}

bool Waits::has_passed_bound() const {
  for (std::uint32_t federate = 0; federate < state_.members.size(); ++federate) {
    const Member& member = state_.members[federate];
    const Duration least = state_.spec.federates[federate].maxwait.least;
    const auto times_out = [least](const Input& input) {
      return std::min(least, input.absent_after) != forever;
    };
    // What a quarantined federate has scheduled is known only once it is released and replayed.
    if ((member.quarantined ? member.floor : member.next_event()).time < bound_of(member) ||
        (std::ranges::any_of(member.inputs, times_out) &&
         std::ranges::any_of(member.inputs, [&](const Input& input) { return is_bound(member, input); })))
      return false;
  }
  return true;
}

Duration Waits::held_for(const Member& member, Tag tag) const {
  // An earlier leader's clock may have been ahead of this one.
  const Time arrived = member.first_arrival(tag);
  return recorder_.now() - std::max({later_by(tag.time, member.patience()),
                                     arrived > recorder_.now() ? recovery_.ended : arrived,
                                     member.haste.excuses_until(tag), extensions_.until(member)});
}

history::OverrunCause Waits::cause_of(std::uint32_t federate, Tag tag, Duration held) {
  const Member& member = state_.members[federate];
  if (member.lag > Duration{}) return history::OverrunCause::frozen;
  // No bound is to blame for a hold that began in the cap which has just ended.
  if (followed_bound(member, tag) && recorder_.now() <= later_by(cap_.ended, history::hold_tolerance) &&
      held <= cap_.length + history::hold_tolerance)
    return history::OverrunCause::capped;
  // A tag that has gone on waiting since the bound let go may have been frozen as well, if it was due by
  // then.
  const bool just_freed = recorder_.now() <= later_by(last_bound_step_, history::hold_tolerance);
  if (was_bound(member, tag) || ((just_freed || tag.time > freeze_.ended) && followed_bound(member, tag)))
    return history::OverrunCause::recovering;
  return excuses_.cause_of(tag.time, held,
                           shifted(state_.spec.federates[federate].maxwait.most, member.shift),
                           overdue_.has(federate));
}

void Waits::account(std::uint32_t federate, Tag tag) {
  const Member& member = state_.members[federate];
  if (was_bound(member, tag)) last_bound_step_ = recorder_.now();
  const Duration held = held_for(member, tag);
  if (held <= history::hold_tolerance) return;
  excuses_.forget_rests_since(recorder_.now() - held);
  if (followed_bound(member, tag)) excuses_.charge_recovery(tag.time, held);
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
    if (member.quarantined || event.time >= due_by || state_.is_past_stop(event)) continue;
    const Duration held = held_for(member, event);
    if (held <= length) continue;
    const Input* awaited = awaited_input(member, event);
    holds.push_back({{federate, event, held, cause_of(federate, event, held)},
                     awaited != nullptr ? member.position_of(*awaited) : none});
  }
  return holds;
}

}  // namespace tw::order
