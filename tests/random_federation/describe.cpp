#include <fmt/core.h>

#include "base/text.hpp"
#include "random_federation/generator.hpp"

namespace tw::random_federation {
namespace {

std::string describe_reaction(const abi::ReactionInfo& reaction) {
  if (reaction.tardy_inputs != 0)
    return fmt::format("  tardy {:b} -> actions {:b}\n", reaction.tardy_inputs, reaction.actions);
  return fmt::format("  {}inputs {:b} timers {:b} actions {:b} -> outputs {:b} actions {:b}\n",
                     reaction.second_phase ? "after replies: " : "", reaction.triggers.inputs,
                     reaction.triggers.timers, reaction.triggers.actions, reaction.outputs, reaction.actions);
}

std::string describe_federate(const FederateDecl& federate, const abi::TypeInfo& type) {
  std::string text = federate.name;
  if (federate.pin != none) text += fmt::format(" on node {}", federate.pin);
  if (type.kind == abi::Kind::ingress)
    return text + (federate.ingress.client_tags ? " tagged\n" : " stamped\n");
  text += fmt::format("{} maxwait {} ({} to {})", type.kind == abi::Kind::sink ? " sink" : "",
                      to_text(federate.maxwait.initial), to_text(federate.maxwait.least),
                      to_text(federate.maxwait.most));
  for (const TimerSpec& timer : federate.timers)
    text += fmt::format(", timer {} every {}", to_text(timer.offset), to_text(timer.period));
  text += '\n';
  for (const abi::ReactionInfo& reaction : type.reactions) text += describe_reaction(reaction);
  return text;
}

}  // namespace

std::string describe(const Federation& federation) {
  std::string text;
  for (const FederateDecl& federate : federation.federates)
    text += describe_federate(federate, federation.types[federate.type]);
  for (const Connection& wire : federation.connections) {
    const FederateDecl& receiver = federation.federates[wire.to];
    text += fmt::format("{}.out{}[{}] -> {}.in{}", federation.federates[wire.from].name, wire.output,
                        wire.output_slot, receiver.name, wire.input);
    if (federation.types[receiver.type].inputs[wire.input].reply) text += " reply";
    if (!wire.delay.is_zero())
      text += wire.delay.microstep ? " microstep" : " after " + to_text(wire.delay.after);
    if (wire.absent_after != forever) text += " absent_after " + to_text(wire.absent_after);
    text += '\n';
  }
  return text;
}

}  // namespace tw::random_federation
