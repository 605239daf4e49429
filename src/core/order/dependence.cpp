#include "order/dependence.hpp"

#include "base/overloaded.hpp"
#include "history/batch.hpp"

namespace tw::order {
namespace {

/// Otherwise the verdict follows from the timeouts before it, and changes nothing.
bool handler_may_schedule(const Member& member, std::uint32_t input) {
  const abi::Mask port = abi::bit(member.inputs[input].port);
  return std::ranges::any_of(member.type->info->reactions, [port](const abi::ReactionInfo& reaction) {
    return (reaction.tardy_inputs & port) != 0 && reaction.actions != 0;
  });
}

}  // namespace

std::vector<std::uint32_t> Dependence::choosers_in(ByteView batch) const {
  using namespace history;
  const std::vector<Member>& members = state_.members;
  std::vector<std::uint32_t> choosers;
  const auto is_port = [&](std::uint32_t federate) {
    return members[federate].type->kind == abi::Kind::ingress;
  };
  scan_batch(batch, Overloaded{[&](const Step& step) {
                                 if (members[step.federate].at_edge || is_port(step.federate))
                                   choosers.push_back(step.federate);
                               },
                               // Even one with no Stamp: at another point among the steps it might have one.
                               [&](const Tardy& tardy) {
                                 if (handler_may_schedule(members[tardy.federate], tardy.input))
                                   choosers.push_back(tardy.federate);
                               },
                               [&](const Ceiling&) {
                                 for (std::uint32_t port = 0; port < members.size(); ++port) {
                                   if (is_port(port) && !state_.spec.federates[port].ingress.client_tags)
                                     choosers.push_back(port);
                                 }
                               },
                               [&](const Timeout& timeout) { choosers.push_back(timeout.federate); },
                               [&](const Skip& skip) { choosers.push_back(skip.federate); },
                               [&](const Progress& progress) { choosers.push_back(progress.federate); },
                               [&](const EndOfStream& end) { choosers.push_back(end.federate); }});
  return choosers;
}

void Dependence::add(Index index, std::vector<std::uint32_t> choosers) {
  if (!choosers.empty()) latest_ = index;
  std::erase_if(choosers,
                [&](std::uint32_t federate) { return std::exchange(rests_on_[federate], index) == index; });
  while (!choosers.empty()) {
    const Member& member = state_.members[choosers.back()];
    choosers.pop_back();
    for (const Output& output : member.outputs) {
      for (std::uint32_t slot = 0; slot < output.width; ++slot) {
        for (const Reader& reader : state_.channels[output.first_channel + slot].readers) {
          if (std::exchange(rests_on_[reader.federate], index) != index) choosers.push_back(reader.federate);
        }
      }
    }
  }
}

}  // namespace tw::order
