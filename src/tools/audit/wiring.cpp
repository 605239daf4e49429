#include "audit/wiring.hpp"

#include <fmt/core.h>

#include "tagwarden/codec.hpp"

namespace tw::audit {

Wiring::Wiring(const ShardSpec& spec) : spec_(spec), routes_(spec.all_channels()) {
  for (std::uint32_t id = 0; id < spec.federates.size(); ++id) {
    const FederateSpec& federate = spec.federates[id];
    const abi::TypeInfo& type = spec.types[federate.type];
    kinds_.push_back(type.kind);
    first_input_.push_back(static_cast<std::uint32_t>(receivers_.size()));
    for (std::uint32_t input = 0; input < federate.inputs.size(); ++input) {
      const InputSpec& connection = federate.inputs[input];
      receivers_.push_back({id, input, first_input_.back() + input, connection.delay,
                            type.inputs[connection.port].reply, type.kind == abi::Kind::sink});
      routes_[connection.channel].receivers.push_back(receivers_.back());
    }
    for (const OutputSpec& output : federate.outputs) {
      for (std::uint32_t slot = 0; slot < output.width; ++slot)
        routes_[output.first_channel + slot].writer = id;
    }
  }
  for (std::uint32_t link = 0; link < spec.outbound.size(); ++link) {
    const std::vector<Channel>& channels = spec.outbound[link].channels;
    for (std::uint32_t position = 0; position < channels.size(); ++position)
      routes_[channels[position]].links.push_back({link, position});
  }
  for (std::uint32_t link = 0; link < spec.inbound.size(); ++link) {
    const InboundLinkSpec& inbound = spec.inbound[link];
    for (std::uint32_t position = 0; position < inbound.imports.size(); ++position)
      routes_[inbound.first_channel + position].links.push_back({link, position});
  }
}

std::string Wiring::input_name(std::uint32_t id, std::uint32_t input) const {
  const FederateSpec& owner = federate(id);
  const InputSpec& connection = owner.inputs[known(input, owner.inputs.size())];
  const abi::PortInfo& port = type(id).inputs[connection.port];
  if (!port.wide) return fmt::format("{}.{}", owner.name, port.name);
  return fmt::format("{}.{}[{}]", owner.name, port.name, connection.slot);
}

void Wiring::refuse(std::size_t id) {
  throw DecodeError(fmt::format("a record uses the id {}, which the shard does not have", id));
}

}  // namespace tw::audit
