#include "model/trace.hpp"

#include <fmt/format.h>

#include "base/text.hpp"

namespace tw::sequential {

std::string to_text(const Turn& turn) {
  std::string text = fmt::format("{}{} fired {:b}/{:b}/{:b} maxwait {}", tw::to_text(turn.tag),
                                 turn.second_phase ? " replies" : "", turn.fired.inputs, turn.fired.timers,
                                 turn.fired.actions, tw::to_text(turn.maxwait));
  for (const Turn::Input& input : turn.inputs) {
    text += fmt::format(" in{}[{}]={}{:02x}", input.port, input.slot, input.timed_out ? "timed-out" : "",
                        fmt::join(input.payload, ""));
  }
  for (const Turn::Action& action : turn.actions)
    text += fmt::format(" action{}={:02x}", action.action, fmt::join(action.payload, ""));
  return text;
}

}  // namespace tw::sequential
