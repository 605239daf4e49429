#include "model/shard_spec.hpp"

#include <bit>
#include <span>

#include "base/error.hpp"

namespace tw {
namespace {

Channel end_of(const OutputSpec& output) { return output.first_channel + output.width; }

/// One that has outputs, or null. It looks at ever closer places, so a long run of sinks costs little.
const FederateSpec* writer_near_middle(std::span<const FederateSpec> federates) {
  for (std::size_t stride = std::bit_floor(federates.size() / 2 | 1U); stride > 0; stride /= 2) {
    for (std::size_t place = stride - 1; place < federates.size(); place += stride) {
      if (!federates[place].outputs.empty()) return &federates[place];
    }
  }
  return nullptr;
}

}  // namespace

Channel ShardSpec::own_channels() const {
  for (auto federate = federates.rbegin(); federate != federates.rend(); ++federate) {
    if (!federate->outputs.empty()) return end_of(federate->outputs.back());
  }
  return 0;
}

Channel ShardSpec::all_channels() const {
  if (inbound.empty()) return own_channels();
  return inbound.back().first_channel + static_cast<Channel>(inbound.back().imports.size());
}

std::vector<FederateId> ShardSpec::senders_by_channel() const {
  std::vector<FederateId> senders(all_channels());
  for (const FederateSpec& federate : federates) {
    for (const OutputSpec& output : federate.outputs)
      std::fill_n(senders.begin() + output.first_channel, output.width, federate.id);
  }
  for (const InboundLinkSpec& link : inbound)
    std::ranges::transform(link.imports, senders.begin() + link.first_channel, &ImportSpec::sender);
  return senders;
}

std::uint32_t ShardSpec::writer_of(Channel channel) const {
  std::span<const FederateSpec> left = federates;
  while (const FederateSpec* found = writer_near_middle(left)) {
    const auto before = static_cast<std::size_t>(found - left.data());
    if (channel < found->outputs.front().first_channel) {
      left = left.first(before);
    } else if (channel >= end_of(found->outputs.back())) {
      left = left.subspan(before + 1);
    } else {
      return static_cast<std::uint32_t>(found - federates.data());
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
  while (channel >= end_of(federate.outputs[port])) ++port;
  const abi::PortInfo& info = types[federate.type].outputs[port];
  if (!info.wide) return fmt::format("{}.{}", federate.name, info.name);
  return fmt::format("{}.{}[{}]", federate.name, info.name, channel - federate.outputs[port].first_channel);
}

}  // namespace tw
