#include <fmt/core.h>

#include <thread>

#include "client/hub.hpp"
#include "client/operator.hpp"

namespace tw::client {

protocol::Tenures Operator::force_off(ShardId shard, const protocol::ForceOff& order) {
  constexpr Duration between_tries = std::chrono::milliseconds{100};
  constexpr Duration patience_with_one = std::chrono::seconds{2};
  const Duration timeout = hub_->options().timeout;
  for (const Instant since = steady_now(); steady_now() - since <= timeout;
       std::this_thread::sleep_for(between_tries)) {
    for (auto& [leading, reply] : ask_leaders({{shard, order}}, std::min(timeout / 2, patience_with_one))) {
      if (auto* tenures = std::get_if<protocol::Tenures>(&reply)) return std::move(*tenures);
      const auto* refused = std::get_if<protocol::Refused>(&reply);
      if (refused != nullptr && !refused->temporary) throw ClientError(refused->reason);
    }
  }
  throw Unavailable(fmt::format("shard {} did not confirm the sign-off. It is safe to ask again", shard));
}

std::vector<protocol::NamedTenure> Operator::force_off(const std::vector<std::string>& patterns,
                                                       const std::string& holder) {
  std::map<ShardId, protocol::ForceOff> orders;
  for (const protocol::PortEntry& port : hub_->find_ports(protocol::FindPorts{patterns}, nullptr, {}).ports) {
    if (port.ingress == protocol::Ingress::no) throw ClientError(port.name + " is not an ingress port");
    orders[port.shard].federates.push_back(port.federate);
  }
  const std::vector<protocol::ShardEntry>& shards = hub_->topology().shards;
  for (ShardId shard = 0; shard < shards.size() && !holder.empty(); ++shard) {
    if (!shards[shard].pools.empty()) orders[shard].holder = holder;
  }
  std::vector<protocol::NamedTenure> all;
  for (const auto& [shard, order] : orders) {
    for (protocol::NamedTenure& each : force_off(shard, order).tenures) all.push_back(std::move(each));
  }
  return all;
}

}  // namespace tw::client
