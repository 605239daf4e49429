#include "order/dispatch.hpp"

#include "order/binding.hpp"
#include "order/scout.hpp"
#include "order/tenure.hpp"

namespace tw::order {
namespace {

constexpr std::size_t max_reason_bytes = 1000;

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

}  // namespace

Dispatch::Dispatch(State& state, Recorder& recorder, Agenda& agenda, Frontiers& frontiers, Prepare prepare)
    : state_(state),
      recorder_(recorder),
      agenda_(agenda),
      frontiers_(frontiers),
      prepare_(std::move(prepare)),
      in_line_(state.members.size()),
      handlers_(state) {
  for (Member& member : state.members) {
    member.sort_out_unknown_actions(recorder.now());
    if (!member.latecomers.empty()) member.last_stamp = std::max(member.last_stamp, Tag{state.ceiling});
  }
  for (const Member& member : state.members) cover_last_stamp(member);
}

// While messages wait, the federate's outputs promise silence up to there.
void Dispatch::cover_last_stamp(const Member& member) {
  if (member.latecomers.empty() || member.last_stamp <= Tag{state_.ceiling}) return;
  set_ceiling(state_, member.last_stamp.time + Duration{1});
  recorder_.note(history::Ceiling{state_.ceiling});
}

void Dispatch::route(Channel channel, Tag tag, ByteView payload) {
  ChannelState& state = state_.channels[channel];
  frontiers_.count_message(state, tag);
  subscribed_messages_ += state.subscribed ? 1 : 0;
  if (state.feeds_sink) state_.anchors.mark(channel, tag.time, recorder_.logged_time());
  const Unheard unheard = recorder_.unheard(tag.time);
  Shipment fresh{state_.pool, recorder_.logged_time(), payload};
  Shipment kept_waiting{state_.pool, recorder_.logged_time() - unheard.length(), payload};
  for (const Reader& reader : state.readers) {
    fetch_later_reader(state_, state.readers, reader, false);
    const Tag due = reader.delay.apply(tag);
    if (due < reader.input->known && passes_by(state_, reader, tag)) [[unlikely]] {
      const Member& member = state_.members[reader.federate];
      if (is_earlier_holders(state_, reader.federate, *reader.input, tag, due))
        recorder_.note(history::Dropped{reader.federate, member.position_of(*reader.input), member.vacated_at,
                                        1, due, due});
      continue;
    }
    // One that misses both the aftermath of an outage and its grace is late for a reason of its own.
    const bool was_held =
        unheard.length() > Duration{} && ((unheard.in_aftermath && due.time < unheard.until) ||
                                          recorder_.now() - unheard.until - history::hold_tolerance / 2 <=
                                              state_.members[reader.federate].patience());
    Shipment& shipment = was_held ? kept_waiting : fresh;
    Input& input = *reader.input;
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
  // A switch cannot be logged among the sender's messages.
  const bool must_switch =
      member.may_switch && !is_ready_for(state_, federate, handler_time(state_, federate, recorder_.now()));
  if (member.latecomers.empty() && state_.pace.has_room(member) && may_deliver() && !must_switch &&
      !needs_epilogue(state_, federate, input) && deliver_tardy(federate, input, tag, payload))
    return;
  member.latecomers.add(member.position_of(input), {tag, recorder_.passage(), payload}, state_.shelf);
  cover_last_stamp(member);
}

bool Dispatch::deliver_tardy(std::uint32_t federate, const Input& input, Tag tag, ByteView payload) {
  Member& member = state_.members[federate];
  const bool is_read = has_reader(state_, federate, input, tag);
  const Tag delivered =
      member.is_past_holders(tag) ? member.vacated_at : closing_event(member.closed_until(input));
  const abi::TardyEvent event{input.port, input.slot, tag, delivered, payload};
  if (is_read && !run_handler(federate, event)) return false;
  const std::size_t logged = recorder_.batch().size();
  const auto position = member.position_of(input);
  const Duration wait = std::min(member.maxwait, input.absent_after);
  recorder_.note_tardy({federate, position, event.intended, event.delivered}, wait,
                       std::min(member.patience(), input.absent_after) - wait,
                       state_.maxwait_of(federate).leeway);
  if (member.type->kind == abi::Kind::sink) recorder_.timed().effect(federate, position, true, tag, payload);
  if (is_read) stamp_actions(federate);
  unclaimed_bytes_ += recorder_.batch().size() - logged;
  return true;
}

bool Dispatch::run_handler(std::uint32_t federate, const abi::TardyEvent& event) {
  const Duration began = stopwatch_();
  const auto failure = state_.attempt(federate, [&] { handlers_.handle_tardy(federate, event); });
  spent_in_sweep_ += stopwatch_() - began;
  if (state_.voids(federate, failure)) return false;
  if (failure) quarantine(federate, event.intended, {"its tardy handler failed: " + failure->reason});
  return !failure;
}

void Dispatch::stamp_actions(std::uint32_t federate) {
  Member& member = state_.members[federate];
  // Nor does another federate of the shard get the same tag, since one may pass its message on to the other.
  free_stamp_ = std::max(free_stamp_, Tag{recorder_.now()});
  const Tag stamp =
      before_last_step(state_, federate, past_actions(member, std::max(free_stamp_, member.first_stamp())));
  if (!handlers_.effects().writes.empty()) free_stamp_ = uncrowded(free_stamp_.next());
  for (const abi::Effects::Write& write : handlers_.effects().writes) {
    Bytes value = copy_of(handlers_.effects().payload(write));
    recorder_.note(history::Stamp{federate, write.port, stamp, value});
    member.schedule(stamp,
                    {write.port, recorder_.now(), std::move(value), history::ScheduledBy::tardy_handler});
  }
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
  const auto goes_on = [&] { return served.is_under(state_.pace.portion) && may_deliver(); };
  for (; !line_.empty() && goes_on(); line_.pop_front()) {
    const std::uint32_t federate = line_.front();
    Member& member = state_.members[federate];
    in_line_[federate] = false;
    agenda_[federate] = true;
    if (member.may_switch && may_take_tardy(federate))
      prepare_(federate, Tag{handler_time(state_, federate, recorder_.now())});
    while (may_take_tardy(federate) && goes_on()) {
      const std::uint32_t input = member.latecomers.next_input();
      const Latecomers::Waiting message = member.latecomers.front(input);
      served = {served.count + 1, served.bytes + message.payload.size()};
      recorder_.set_passage(message.passage.value_or(recorder_.inherited_passage()));
      if (deliver_tardy(federate, member.inputs[input], message.tag, message.payload))
        member.latecomers.pop(input);
    }
    cover_last_stamp(member);
  }
  recorder_.set_passage(std::nullopt);
  return served.count > 0;
}

void Dispatch::quarantine(std::uint32_t federate, Tag tag, const Failure& failure) {
  quarantine({federate, tag, failure.describe(), failure.occasion});
}

void Dispatch::quarantine(history::Quarantine note) {
  note.reason.resize(std::min(note.reason.size(), max_reason_bytes));
  recorder_.note(note);
  state_.mark_broken(note);
  state_.quarantine(note);
}

}  // namespace tw::order
