#include "order/overtaking.hpp"

#include <algorithm>

namespace tw::order {

bool goes_on_without(const State& state, Channel channel) {
  const auto goes_on = [&](const Reader& reader) {
    const FederateSpec& spec = state.spec.federates[reader.federate];
    return std::min(spec.maxwait.initial, reader.input->absent_after) != forever &&
           std::ranges::any_of(spec.timers, [](const TimerSpec& timer) { return timer.period > Duration{}; });
  };
  return state.channels[channel].loop == none &&
         std::ranges::all_of(state.channels[channel].readers, goes_on);
}

Time closed_before(const State& state, Channel channel) {
  Time closed = forever;
  for (const Reader& reader : state.channels[channel].readers) {
    const Member& member = state.members[reader.federate];
    const Tag until = member.vacant ? Tag{state.ceiling} : member.closed_until(*reader.input);
    closed = std::min(closed, until.time - reader.delay.apply({}).time);
  }
  return closed;
}

}  // namespace tw::order
