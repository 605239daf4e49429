#include "order/dispatch.hpp"

namespace tw::order {
namespace {

constexpr std::size_t max_reason_bytes = 1000;

/// The tag of the event whose timeout or step closed the input up to `closed_until`.
Tag closing_event(Tag closed_until) {
  return closed_until.microstep == 0 ? closed_until : Tag{closed_until.time, closed_until.microstep - 1};
}

/// The first microstep from `earliest` that is past the actions at that time. They are in the log and in
/// snapshots, so any later leader finds the same.
Tag free_microstep(const Member& member, Tag earliest) {
  const auto later = member.actions.lower_bound(Tag{earliest.time + Duration{1}});
  return later == member.actions.begin() ? earliest : std::max(earliest, std::prev(later)->first.next());
}

}  // namespace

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
    } else if (!deliver_tardy(reader.federate, input, shipment.at(due))) {
      input.queue.insert(shipment.at(due), state_.shelf);
    }
  }
}

bool Dispatch::deliver_tardy(std::uint32_t federate, const Input& input, const Message& message) {
  Member& member = state_.members[federate];
  if (member.quarantined) return false;
  const Tag closed_until = member.closed_until(input);
  const abi::TardyEvent event{input.port, input.slot, message.tag, closing_event(closed_until),
                              message.payload};
  if (const auto failure = state_.attempt(federate, [&] { handlers_.handle_tardy(federate, event); })) {
    quarantine(federate, message.tag, "its tardy handler failed: " + failure->reason);
    return false;
  }
  const auto position = member.position_of(input);
  const Duration wait = std::min(member.maxwait, input.absent_after);
  recorder_.note_tardy({federate, position, event.intended, event.delivered}, wait,
                       std::min(member.patience(), input.absent_after) - wait,
                       state_.spec.federates[federate].maxwait.leeway);
  if (member.type->kind == abi::Kind::sink) {
    recorder_.timed().effect(federate, position, true, message.tag, message.payload);
  }
  // The outputs that this action can trigger have promised no more than the tag after `closed_until`.
  const Tag stamp =
      free_microstep(member, std::max({Tag{recorder_.now()}, closed_until.next(), member.floor.next()}));
  for (const abi::Effects::Write& write : handlers_.effects().writes) {
    Bytes payload = copy_of(handlers_.effects().payload(write));
    recorder_.note(history::Stamp{federate, write.port, stamp, payload});
    member.schedule(stamp, {write.port, recorder_.now(), std::move(payload)});
  }
  return true;
}

void Dispatch::deliver_postponed(std::uint32_t federate) {
  Member& member = state_.members[federate];
  for (Input& input : member.inputs) {
    if (input.queue.next_tag() >= member.closed_until(input)) continue;
    // Messages that came before the timeout are on time, however far the input was closed after them.
    const Tag first_open = input.reply && member.open ? member.open_tag.tag : member.floor;
    for (const auto& [tag, payload] : input.queue.before(member.closed_until(input))) {
      if (tag >= first_open && !member.timed_out(input, tag)) continue;
      if (!deliver_tardy(federate, input, {tag, recorder_.now(), payload})) return;
      input.queue.remove(tag);
    }
  }
}

void Dispatch::quarantine(std::uint32_t federate, Tag tag, std::string reason) {
  reason.resize(std::min(reason.size(), max_reason_bytes));
  const history::Quarantine note{federate, tag, reason};
  recorder_.note(note);
  state_.mark_broken(federate, tag, std::move(reason));
  state_.quarantine(note);
}

}  // namespace tw::order
