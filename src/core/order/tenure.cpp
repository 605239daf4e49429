#include "order/tenure.hpp"

#include "order/code.hpp"
#include "order/settings.hpp"

namespace tw::order {
namespace {

/// From now on it reads what is sent at or after `first`.
void open_inputs(State& state, std::uint32_t federate, Tag first) {
  Member& member = state.members[federate];
  member.vacant = false;
  member.first_tag = first;
  for (Input& input : member.inputs) {
    const Delay delay = state.spec.federates[federate].inputs[member.position_of(input)].delay;
    input.known = delay.apply(std::max(first, state.channels[input.channel].frontier));
    if (member.fan_in) member.fan_in->known.fell(input, input.known);
  }
}

void start_afresh(State& state, std::uint32_t federate, Tag first) {
  Member& member = state.members[federate];
  const FederateSpec& spec = state.spec.federates[federate];
  open_inputs(state, federate, first);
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
  // Its initial state comes from the params of that tag, and the last holder's need not move to them.
  if (member.health == Health::sound) destroy(member.id, member.instance);
  take_due_params(state, federate, first.time);
  follow(state, {.federate = federate, .code = state.made_by[federate], .afresh = true});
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

void begin_or_end(State& state, const history::Tenure& tenure, Time now) {
  Member& member = state.members.at(tenure.federate);
  state.tenures[tenure.federate] = tenure;
  if (member.type->kind == abi::Kind::ingress) {
    member.vacant = !tenure.is_on();
    member.floor = std::max(member.floor, tenure.floor());
  } else if (tenure.is_on()) {
    start_afresh(state, tenure.federate, tenure.first);
  } else {
    member.last_tag = tenure.last;
    member.signed_off_at = now;
  }
}

void restore_tenure(State& state, const history::Snapshot& snapshot) {
  if (!snapshot.tenure) return;
  Member& member = state.members[snapshot.federate];
  const history::Tenure& tenure = state.tenures[snapshot.federate] = *snapshot.tenure;
  if (snapshot.is_vacant()) {
    vacate(state, snapshot.federate);
    return;
  }
  member.vacated_at = tenure.last_before;
  open_inputs(state, snapshot.federate, tenure.first);
  if (member.type->kind != abi::Kind::ingress) member.last_tag = tenure.last;
}

std::vector<history::Dropped> vacate(State& state, std::uint32_t federate) {
  Member& member = state.members[federate];
  member.vacant = true;
  member.vacated_at = state.tenures.at(federate).last;
  member.last_tag = Tag::never();
  for (Timer& timer : member.timers) timer.next = forever;
  member.timeouts.clear();

  std::vector<history::Dropped> dropped;
  const auto count = [&](std::uint32_t input, Tag due) {
    if (dropped.empty() || dropped.back().input != input)
      dropped.push_back(
          {.federate = federate, .input = input, .signed_off = member.vacated_at, .first = due});
    ++dropped.back().count;
    dropped.back().last = due;
  };
  for (const auto& [due, action] : member.actions) count(none, due);
  member.drop_actions_through(Tag::never());
  for (Input& input : member.inputs) {
    const Delay delay = state.spec.federates[federate].inputs[member.position_of(input)].delay;
    for (; !input.queue.empty(); input.queue.pop()) {
      const Tag due = input.queue.next_tag();
      member.passes_by({due.time - delay.after}, due);
      if (due <= delay.apply(member.vacated_at)) count(member.position_of(input), due);
    }
    input.known = Tag::never();
  }
  return dropped;
}

}  // namespace tw::order
