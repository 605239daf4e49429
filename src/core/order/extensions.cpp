#include "order/extensions.hpp"

namespace tw::order {

bool Extensions::is_announced(const Member& member, const Input& input, Tag event) const {
  const Delay delay = state_.spec.federates[position_of(member)].inputs[member.position_of(input)].delay;
  return input.absent_after == forever && event.time - delay.after <= frontiers_.announced(input.channel);
}

void Extensions::consider(std::uint32_t federate, const Input& input, Tag event) {
  const Member& member = state_.members[federate];
  if (frontiers_.announced(input.channel) == Time::min()) return;
  const Duration grace = state_.spec.federates[federate].grace;
  const Time until = later_by(later_by(event.time, member.patience()), grace);
  history::Extension& last = last_[federate];
  if (until <= std::max(recorder_.now(), last.until) || !is_announced(member, input, event)) return;
  last = {federate, event, until};
  latest_ = std::max(latest_, until);
  recorder_.note(last);
  // Its later tags are held up as well.
  for (const Output& output : member.outputs) frontiers_.announce(output, Tag{event.time + grace});
}

}  // namespace tw::order
