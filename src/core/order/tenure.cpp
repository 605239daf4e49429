#include "order/tenure.hpp"

#include "history/seat_inbox.hpp"
#include "order/binding.hpp"

namespace tw::order {
namespace {

const InputSpec& connection_of(const State& state, std::uint32_t federate, const Input& input) {
  return state.spec.federates[federate].inputs[state.members[federate].position_of(input)];
}

Delay delay_of(const State& state, std::uint32_t federate, const Input& input) {
  return connection_of(state, federate, input).delay;
}

bool is_closed_for_epilogue(const State& state, std::uint32_t federate, const Input& input) {
  return state.members[federate].is_leaving() && state.members[federate].is_in_epilogue &&
         !state.pools.is_seat_mate(state.channels[input.channel].writer, federate);
}

/// An epilogue reads nothing from outside its seat, so for such an input the vacancy began before it.
Tag vacated_at(const State& state, std::uint32_t federate, const Input& input) {
  const Member& member = state.members[federate];
  const bool ended_early = member.is_in_epilogue && (member.vacant || member.is_leaving()) &&
                           !state.pools.is_seat_mate(state.channels[input.channel].writer, federate);
  return ended_early ? state.tenures.at(federate).last_held() : member.vacated_at;
}

history::SeatInbox inbox_of(const State& state, std::uint32_t federate, const Input& input) {
  const Member& member = state.members[federate];
  if (member.vacant)
    return history::SeatInbox::while_vacant(vacated_at(state, federate, input), member.floor, state.ceiling);
  const Tag left = vacated_at(state, federate, input);
  const history::SeatInbox inbox = is_closed_for_epilogue(state, federate, input)
                                       ? history::SeatInbox{left, left.next(), member.last_tag.next()}
                                       : history::SeatInbox{left, member.first_sent, member.first_tag};
  return inbox.of_input(connection_of(state, federate, input).brings_answers());
}

/// Each input's come together, in tag order.
void add_drop(std::vector<history::Dropped>& dropped, const State& state, std::uint32_t federate,
              std::uint32_t input, Tag due) {
  if (dropped.empty() || dropped.back().input != input)
    dropped.push_back({.federate = federate,
                       .input = input,
                       .signed_off = state.members[federate].vacated_at,
                       .first = due});
  ++dropped.back().count;
  dropped.back().last = due;
}

/// For a message that passes by.
void count_if_spare(State& state, std::uint32_t federate, Tag due) {
  if (state.members[federate].is_in_pool) return;
  history::Missed& missed = state.members[federate].missed;
  if (missed.count == 0) state.spares_that_miss.push_back(federate);
  missed.add(due);
}

/// Pops the messages that pass by, and adds those that need a record to `dropped`.
void sift(State& state, std::uint32_t federate, Input& input,
          std::vector<history::Dropped>* dropped = nullptr) {
  Member& member = state.members[federate];
  const history::SeatInbox inbox = inbox_of(state, federate, input);
  for (; !input.queue.empty(); input.queue.pop()) {
    const Tag due = input.queue.next_tag();
    const Tag sent = delay_of(state, federate, input).sent_at(due);
    if (!inbox.passes_by(sent, due)) {
      if (member.vacant) state.kept_for_holders.emplace(due, federate, member.position_of(input));
      return;
    }
    if (member.vacant) member.floor = inbox.floor_past(sent, member.floor);
    count_if_spare(state, federate, due);
    if (dropped != nullptr && is_earlier_holders(state, federate, input, sent, due))
      add_drop(*dropped, state, federate, member.position_of(input), due);
  }
}

std::vector<history::Dropped> open_inputs(State& state, const history::Tenure& tenure) {
  Member& member = state.members[tenure.federate];
  member.vacant = false;
  member.first_tag = tenure.first;
  member.first_sent = tenure.first_sent();
  if (member.type->kind != abi::Kind::ingress) member.last_tag = tenure.last;
  std::vector<history::Dropped> dropped;
  for (Input& input : member.inputs) {
    sift(state, tenure.federate, input, &dropped);
    if (is_closed_for_epilogue(state, tenure.federate, input)) {
      input.known = Tag::never();
      continue;
    }
    const Tag unsent =
        std::max(inbox_of(state, tenure.federate, input).first_sent, state.channels[input.channel].frontier);
    input.known = std::max(tenure.first, delay_of(state, tenure.federate, input).apply(unsent));
    if (!input.queue.empty()) input.known = std::max(input.known, input.queue.copies().back().first.next());
    if (member.fan_in) member.fan_in->known.fell(input, input.known);
  }
  return dropped;
}

void start_afresh(State& state, const history::Tenure& tenure) {
  const std::uint32_t federate = tenure.federate;
  const Tag first = tenure.first;
  Member& member = state.members[federate];
  const FederateSpec& spec = state.spec.federates[federate];
  member.floor = first;
  member.ended = false;
  member.maxwait = state.maxwait_of(federate).initial;
  member.spun = 0;
  member.beat = {};
  for (std::size_t place = 0; place < member.timers.size(); ++place) {
    // A periodic timer keeps to its grid, on which its readers rely. A single tick counts from the sign-on.
    const TimerSpec& timer = spec.timers[place];
    member.timers[place].next =
        timer.period == Duration{} ? later_by(first.time, timer.offset) : timer.offset;
    state.advance_timer(member.timers[place], first.time);
  }
  forget_state(state, federate);
}

}  // namespace

void set_up_seats(State& state) {
  for (std::uint32_t federate = 0; federate < state.members.size(); ++federate) {
    if (state.pools.seat_of(federate) == nullptr) continue;
    state.members[federate].seated = true;
    state.tenures[federate] = history::Tenure::never_held(federate);
    vacate(state, federate);
  }
}

std::vector<history::Dropped> begin_or_end(State& state, const history::Tenure& tenure, Time now) {
  Member& member = state.members.at(tenure.federate);
  history::Tenure& latest = state.tenures[tenure.federate];
  // By now the seat's federates have dropped all that they sent each other in the epilogue.
  if (latest.is_epilogue && tenure.is_on()) member.vacated_at = tenure.last_before;
  latest = tenure;
  member.is_in_epilogue = tenure.is_epilogue;
  if (member.type->kind == abi::Kind::ingress) {
    member.vacant = !tenure.is_on();
    member.floor = std::max(member.floor, tenure.floor());
  } else if (tenure.is_on()) {
    std::vector<history::Dropped> dropped = open_inputs(state, tenure);
    start_afresh(state, tenure);
    return dropped;
  } else {
    member.last_tag = tenure.last;
    member.signed_off_at = now;
    if (tenure.is_epilogue) {
      member.floor = tenure.first;
      return open_inputs(state, tenure);
    }
  }
  return {};
}

void restore_tenure(State& state, const history::Snapshot& snapshot) {
  if (!snapshot.tenure) return;
  Member& member = state.members[snapshot.federate];
  const history::Tenure& tenure = state.tenures[snapshot.federate] = *snapshot.tenure;
  member.is_in_epilogue = tenure.is_epilogue;
  if (snapshot.is_vacant()) {
    vacate(state, snapshot.federate);
    return;
  }
  member.vacated_at = tenure.last_before;
  open_inputs(state, tenure);
}

std::vector<history::Dropped> vacate(State& state, std::uint32_t federate) {
  Member& member = state.members[federate];
  member.vacant = true;
  member.vacated_at = state.tenures.at(federate).last;
  member.last_tag = Tag::never();
  for (Timer& timer : member.timers) timer.next = forever;
  member.timeouts.clear();

  std::vector<history::Dropped> dropped;
  const auto count = [&](std::uint32_t input, Tag due) { add_drop(dropped, state, federate, input, due); };
  for (const auto& [due, action] : member.actions) count(none, due);
  member.drop_actions_through(Tag::never());
  for (Input& input : member.inputs) {
    const Tag last_of_holder = delay_of(state, federate, input).apply(vacated_at(state, federate, input));
    for (; !input.queue.empty() && input.queue.next_tag() <= last_of_holder; input.queue.pop())
      count(member.position_of(input), input.queue.next_tag());
    input.known = Tag::never();
  }
  sift_kept(state, federate);
  return dropped;
}

bool passes_by(State& state, const Reader& reader, Tag sent) {
  Member& member = state.members[reader.federate];
  if (!member.seated && member.first_tag == Tag{}) return false;
  // A replay asks this of every message, and the rest reads the plan, which is far away in memory.
  if (!member.vacant && !member.is_leaving() && sent >= std::max(member.first_sent, member.first_tag))
    return false;
  const history::SeatInbox inbox = inbox_of(state, reader.federate, *reader.input);
  const Tag due = reader.delay.apply(sent);
  const bool passes = inbox.passes_by(sent, due);
  if (passes) count_if_spare(state, reader.federate, due);
  if (!member.vacant || member.is_past_holders(due)) return passes;
  if (passes) {
    member.floor = inbox.floor_past(sent, member.floor);
  } else if (reader.input->queue.empty()) {
    state.kept_for_holders.emplace(due, reader.federate, member.position_of(*reader.input));
  }
  return passes;
}

bool is_earlier_holders(const State& state, std::uint32_t federate, const Input& input, Tag sent, Tag due) {
  const Member& member = state.members[federate];
  return sent <= vacated_at(state, federate, input) ||
         (!member.vacant && sent >= member.first_sent && due >= member.first_tag);
}

void set_ceiling(State& state, Time ceiling) {
  state.ceiling = ceiling;
  auto& kept = state.kept_for_holders;
  while (!kept.empty() && std::get<Tag>(*kept.begin()) < Tag{ceiling}) {
    const auto [due, federate, input] = kept.extract(kept.begin()).value();
    if (state.members[federate].vacant) sift(state, federate, state.members[federate].inputs[input]);
  }
}

void sift_kept(State& state, std::uint32_t federate) {
  for (Input& input : state.members[federate].inputs) sift(state, federate, input);
}

void agree_with(State& state, const history::Snapshot& snapshot) {
  Member& member = state.members[snapshot.federate];
  member.missed = snapshot.missed.value_or(history::Missed{});
  if (!member.vacant || snapshot.keeps_for_next_holder()) return;
  member.floor = std::max(member.floor, snapshot.floor);
  for (Input& input : member.inputs) {
    while (!input.queue.empty()) input.queue.pop();
  }
}

}  // namespace tw::order
