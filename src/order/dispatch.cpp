#include "order/dispatch.hpp"

namespace tw::order {
namespace {

constexpr std::size_t max_reason_bytes = 1000;

bool is_under(ActionLoad load, ActionLoad limit) {
  return load.count < limit.count && load.bytes < limit.bytes;
}

/// The tag of the event whose timeout or step closed the input up to `closed_until`.
Tag closing_event(Tag closed_until) {
  return closed_until.microstep == 0 ? closed_until : Tag{closed_until.time, closed_until.microstep - 1};
}

/// The first microstep from `earliest` that is past the actions at that time. They are in the log and in
/// snapshots, so any later leader finds the same.
Tag past_actions(const Member& member, Tag earliest) {
  for (Tag stamp = uncrowded(earliest);;) {
    const auto later = member.actions.lower_bound(Tag{stamp.time + Duration{1}});
    if (later == member.actions.begin() || std::prev(later)->first < stamp) return stamp;
    stamp = uncrowded(std::prev(later)->first.next());
  }
}

/// Waiting messages hold the federate's frontiers at `first_stamp`. In a cycle it could never get over a gap
/// between there and a portion's actions.
Tag first_free(const Member& member, Tag earliest) {
  Tag stamp = std::max(earliest, member.first_stamp());
  while (member.actions.contains(stamp)) stamp = uncrowded(stamp.next());
  return stamp;
}

}  // namespace

Dispatch::Dispatch(State& state, Recorder& recorder, Agenda& agenda, Frontiers& frontiers)
    : state_(state),
      recorder_(recorder),
      agenda_(agenda),
      frontiers_(frontiers),
      in_line_(state.members.size()),
      portion_ends_(state.members.size()),
      handlers_(state) {
  // A snapshot does not say which actions were stamped. Any that are due may have been.
  for (Member& member : state.members) member.count_as_stamped_through(recorder.now());
}

void Dispatch::route(Channel channel, Tag tag, ByteView payload) {
  ChannelState& state = state_.channels[channel];
  frontiers_.count_message(state);
  subscribed_messages_ += state.subscribed ? 1 : 0;
  Shipment shipment{state_.pool, recorder_.logged_time(), payload};
  for (const Reader& reader : state.readers) {
    Input& input = *reader.input;
    const Tag due = reader.delay.apply(tag);
    if (reader.fan_in != nullptr) reader.fan_in->queued.fell(input, due);
    agenda_[reader.federate] = true;
    if (due >= input.known) [[likely]] {
      input.known = due.next();
      input.queue.push(due, shipment, state_.shelf);
    } else if (due >= state_.members[reader.federate].closed_until(input)) {
      input.queue.push(due, shipment, state_.shelf);
    } else {
      route_tardy(reader.federate, input, due, payload);
    }
  }
}

void Dispatch::route_tardy(std::uint32_t federate, const Input& input, Tag tag, ByteView payload) {
  Member& member = state_.members[federate];
  if (!member.quarantined && member.latecomers.empty() &&
      is_under(member.stamped_actions, state_.pace.most_stamped) && log_has_room()) {
    const Tag stamp = past_actions(member, std::max(Tag{recorder_.now()}, member.first_stamp()));
    if (deliver_tardy(federate, input, tag, payload, stamp)) return;
  }
  member.latecomers.add(member.position_of(input), {tag, recorder_.passage(), payload}, state_.shelf);
}

bool Dispatch::deliver_tardy(std::uint32_t federate, const Input& input, Tag tag, ByteView payload,
                             Tag stamp) {
  Member& member = state_.members[federate];
  const Tag closed_until = member.closed_until(input);
  const abi::TardyEvent event{input.port, input.slot, tag, closing_event(closed_until), payload};
  if (const auto failure = state_.attempt(federate, [&] { handlers_.handle_tardy(federate, event); })) {
    quarantine(federate, tag, "its tardy handler failed: " + failure->reason);
    return false;
  }
  const std::size_t logged = recorder_.batch().size();
  const auto position = member.position_of(input);
  const Duration wait = std::min(member.maxwait, input.absent_after);
  recorder_.note_tardy({federate, position, event.intended, event.delivered}, wait,
                       std::min(member.patience(), input.absent_after) - wait,
                       state_.spec.federates[federate].maxwait.leeway);
  if (member.type->kind == abi::Kind::sink) recorder_.timed().effect(federate, position, true, tag, payload);
  for (const abi::Effects::Write& write : handlers_.effects().writes) {
    Bytes value = copy_of(handlers_.effects().payload(write));
    recorder_.note(history::Stamp{federate, write.port, stamp, value});
    member.schedule(stamp, {write.port, recorder_.now(), std::move(value), true});
  }
  unclaimed_bytes_ += recorder_.batch().size() - logged;
  return true;
}

std::size_t Dispatch::claim_logged() {
  if (unclaimed_bytes_ < most_uncommitted / 4) return 0;
  claimed_bytes_ += unclaimed_bytes_;
  return std::exchange(unclaimed_bytes_, 0);
}

void Dispatch::offer_tardy(std::uint32_t federate) {
  if (may_take_tardy(federate) && !in_line_.test_set(federate)) line_.push_back(federate);
}

bool Dispatch::serve_line() {
  ActionLoad served;
  const auto goes_on = [&] { return is_under(served, state_.pace.portion) && log_has_room(); };
  for (; !line_.empty() && goes_on(); line_.pop_front()) {
    const std::uint32_t federate = line_.front();
    Member& member = state_.members[federate];
    in_line_[federate] = false;
    agenda_[federate] = true;
    for (Tag stamp; !member.latecomers.empty() && !member.quarantined && goes_on();) {
      const std::uint32_t input = member.latecomers.next_input();
      const Latecomers::Waiting message = member.latecomers.front(input);
      served = {served.count + 1, served.bytes + message.payload.size()};
      recorder_.set_passage(message.passage.value_or(recorder_.inherited_passage()));
      // Stamped by the clock, each portion might wait for a whole maxwait, or lie past a stop.
      stamp = first_free(member, stamp);
      if (!deliver_tardy(federate, member.inputs[input], message.tag, message.payload, stamp)) break;
      member.latecomers.pop(input);
      if (!handlers_.effects().writes.empty()) portion_ends_[federate] = stamp.next();
    }
  }
  recorder_.set_passage(std::nullopt);
  return served.count > 0;
}

void Dispatch::quarantine(std::uint32_t federate, Tag tag, std::string reason) {
  reason.resize(std::min(reason.size(), max_reason_bytes));
  const history::Quarantine note{federate, tag, reason};
  recorder_.note(note);
  state_.mark_broken(federate, tag, std::move(reason));
  state_.quarantine(note);
}

}  // namespace tw::order
