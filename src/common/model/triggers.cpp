#include "model/triggers.hpp"

namespace tw {
namespace {

void add(abi::Triggers& to, const abi::Triggers& more) {
  to.inputs |= more.inputs;
  to.timers |= more.timers;
  to.actions |= more.actions;
}

OutputTriggers triggers_of(const abi::TypeInfo& type, std::size_t output) {
  OutputTriggers found;
  for (const abi::ReactionInfo& reaction : type.reactions) {
    if ((reaction.outputs & abi::bit(output)) == 0) continue;
    add(found.direct, reaction.triggers);
    found.second_phase |= reaction.second_phase;
  }
  found.follows_replies = found.second_phase;
  for (abi::Mask followed = 0; followed != found.actions();) {
    followed = found.actions();
    for (const abi::ReactionInfo& reaction : type.reactions) {
      if ((reaction.actions & followed) == 0) continue;
      add(found.deferred, reaction.triggers);
      found.deferred.inputs |= reaction.tardy_inputs;
      found.tardy_inputs |= reaction.tardy_inputs;
      found.follows_replies |= reaction.second_phase;
    }
  }
  return found;
}

}  // namespace

std::vector<OutputTriggers> output_triggers(const abi::TypeInfo& type) {
  std::vector<OutputTriggers> all;
  all.reserve(type.outputs.size());
  for (std::size_t output = 0; output < type.outputs.size(); ++output)
    all.push_back(triggers_of(type, output));
  return all;
}

abi::Mask reply_inputs(const abi::TypeInfo& type) {
  abi::Mask replies = 0;
  for (std::size_t input = 0; input < type.inputs.size(); ++input) {
    if (type.inputs[input].reply) replies |= abi::bit(input);
  }
  return replies;
}

}  // namespace tw
