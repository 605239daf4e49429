#include "model/shard_spec.hpp"

#include "base/error.hpp"

namespace tw {
namespace {

bool covers(const OutputSpec& output, Channel channel) {
  return channel >= output.first_channel && channel - output.first_channel < output.width;
}

}  // namespace

Channel ShardSpec::own_channels() const {
  for (auto federate = federates.rbegin(); federate != federates.rend(); ++federate) {
    if (!federate->outputs.empty())
      return federate->outputs.back().first_channel + federate->outputs.back().width;
  }
  return 0;
}

Channel ShardSpec::all_channels() const {
  if (inbound.empty()) return own_channels();
  return inbound.back().first_channel + static_cast<Channel>(inbound.back().imports.size());
}

std::uint32_t ShardSpec::writer_of(Channel channel) const {
  for (std::uint32_t federate = 0; federate < federates.size(); ++federate) {
    for (const OutputSpec& output : federates[federate].outputs) {
      if (covers(output, channel)) return federate;
    }
  }
  throw Error("shard {} has no channel {}", id, channel);
}

std::string ShardSpec::channel_name(Channel channel) const {
  for (const InboundLinkSpec& link : inbound) {
    if (channel >= link.first_channel && channel - link.first_channel < link.imports.size()) {
      return link.imports[channel - link.first_channel].name;
    }
  }
  const FederateSpec& federate = federates[writer_of(channel)];
  std::size_t port = 0;
  while (!covers(federate.outputs[port], channel)) ++port;
  const abi::PortInfo& info = types[federate.type].outputs[port];
  if (!info.wide) return fmt::format("{}.{}", federate.name, info.name);
  return fmt::format("{}.{}[{}]", federate.name, info.name, channel - federate.outputs[port].first_channel);
}

}  // namespace tw
