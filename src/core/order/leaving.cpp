#include "order/leaving.hpp"

namespace tw::order {
namespace {

bool is_from_seat_mate(const State& state, std::uint32_t federate, const Input& input) {
  return state.pools.is_seat_mate(state.channels[input.channel].writer, federate);
}

bool is_too_late_for_actions(const Member& member) {
  return member.seated && (member.vacant || (member.is_leaving() && member.first_stamp() >= member.last_tag));
}

}  // namespace

Tag earliest_last_tag(const Member& member) {
  if (member.timed_out_until <= member.first_tag) return member.floor;
  return Tag{member.first_stamp().time + Duration{1} + room_for_last_stamps};
}

bool owes_corrections(const State& state, const Member& member) {
  return member.is_leaving() && !member.latecomers.empty() && state.pace.has_room(member) &&
         member.first_stamp() < member.last_tag;
}

Tag before_last_step(const State& state, std::uint32_t federate, Tag stamp) {
  const Member& member = state.members[federate];
  const Tag last = member.last_tag;
  if (!member.is_leaving() || stamp < member.last_stamps_from() || member.first_stamp() >= last) return stamp;
  // No other federate of the seat has had that tag, since one may pass its message on to the other.
  stamp = std::max(member.first_stamp(), member.last_stamps_from());
  for (const std::uint32_t each : state.pools.seat_of(federate)->federates) {
    const Member& other = state.members[each];
    if (other.floor < last) stamp = std::max(stamp, other.floor);
    if (const auto later = other.actions.lower_bound(last); later != other.actions.begin())
      stamp = std::max(stamp, std::prev(later)->first.next());
  }
  return uncrowded(stamp) < last ? uncrowded(stamp) : stamp;
}

bool needs_epilogue(const State& state, std::uint32_t federate, const Input& input) {
  const Member& member = state.members[federate];
  return is_too_late_for_actions(member) && (member.type->handled_tardy & abi::bit(input.port)) != 0 &&
         is_from_seat_mate(state, federate, input);
}

bool awaits_epilogue(const State& state, std::uint32_t federate) {
  const Member& member = state.members[federate];
  if (member.latecomers.empty() || !is_too_late_for_actions(member)) return false;
  return std::ranges::any_of(member.inputs, [&](const Input& input) {
    return member.latecomers.holds(member.position_of(input)) && needs_epilogue(state, federate, input);
  });
}

bool has_reader(const State& state, std::uint32_t federate, const Input& input, Tag due) {
  const Member& member = state.members[federate];
  return !member.is_past_holders(due) || (!member.vacant && state.tenures.at(federate).is_epilogue &&
                                          is_from_seat_mate(state, federate, input));
}

}  // namespace tw::order
