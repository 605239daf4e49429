#include "change/atlas.hpp"

#include <fmt/core.h>

namespace tw::change {

Atlas::Atlas(const Plan& plan) : Graph(plan), plan_(plan), outlets_(plan.shards.size()), receivers_(size()) {
  for (const ShardSpec& shard : plan.shards) {
    for (const FederateSpec& federate : shard.federates) {
      ids_.emplace(federate.name, federate.id);
      for (const audit::Source& source : sources(federate.id))
        receivers_[source.sender].push_back(federate.id);
      std::uint16_t port = 0;
      for (const OutputSpec& output : federate.outputs) {
        for (std::uint32_t slot = 0; slot < output.width; ++slot)
          outlets_[shard.id].push_back({federate.id, port, slot});
        ++port;
      }
    }
  }
  for (const ShardSpec& shard : plan.shards) {
    for (const InboundLinkSpec& link : shard.inbound) {
      for (const Channel channel : audit::exports(plan, link.from, shard.id))
        outlets_[shard.id].push_back(outlets_[link.from][channel]);
    }
  }
}

FederateId Atlas::find(std::string_view name) const {
  const auto found = ids_.find(name);
  return found == ids_.end() ? none : found->second;
}

std::string Atlas::connection_name(FederateId receiver, std::uint32_t input) const {
  const Outlet from = origin(receiver, input);
  return fmt::format("{}.{} -> {}.{}", federate(from.federate).name, port(from).name, federate(receiver).name,
                     input_port(receiver, input).name);
}

std::vector<bool> Atlas::descendants(std::vector<FederateId> roots) const {
  std::vector<bool> reached(size());
  while (!roots.empty()) {
    const FederateId id = roots.back();
    roots.pop_back();
    if (reached[id]) continue;
    reached[id] = true;
    roots.insert(roots.end(), receivers_[id].begin(), receivers_[id].end());
  }
  return reached;
}

}  // namespace tw::change
