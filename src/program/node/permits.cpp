#include "node/permits.hpp"

#include <fmt/core.h>

#include <algorithm>

#include "config/pattern.hpp"

namespace tw::node {
namespace {

constexpr std::size_t most_known = 4096;

bool names_all(const std::vector<std::string>& patterns) { return std::ranges::count(patterns, "*") > 0; }

bool names_some(const std::vector<std::string>& patterns) {
  return !patterns.empty() && !names_all(patterns);
}

protocol::Permit without_named_ports(const trust::Holder& holder) {
  return {.holder = holder.label(),
          .operates = holder.operates(),
          .ports = {.all = names_all(holder.grants.publish)},
          .channels = {.all = names_all(holder.grants.subscribe)},
          .sessions = holder.grants.sessions,
          .durables = holder.grants.durables,
          .publishes = !holder.grants.publish.empty(),
          .name = holder.name,
          .pools = holder.grants.pools};
}

}  // namespace

SharedPermit simple_permit(const trust::Peer* peer) {
  if (peer == nullptr) return std::make_shared<protocol::Permit>(protocol::Permit::unlimited());
  if (names_some(peer->grants.publish) || names_some(peer->grants.subscribe)) return nullptr;
  return std::make_shared<protocol::Permit>(without_named_ports(*peer));
}

PermitOf Permits::find(const trust::Peer& peer) {
  if (known_.size() > most_known) known_.clear();
  std::shared_ptr<const ByShard>& permits = known_[peer.fingerprint];
  if (!permits) permits = std::make_shared<ByShard>(resolve(peer));
  return
      [permits, blank = std::make_shared<const protocol::Permit>(without_named_ports(peer))](ShardId shard) {
        const auto found = permits->find(shard);
        return found == permits->end() ? blank : SharedPermit{permits, &found->second};
      };
}

Permits::ByShard Permits::resolve(const trust::Peer& peer) {
  ByShard permits;
  const protocol::Permit blank = without_named_ports(peer);
  const auto on = [&](ShardId shard) -> protocol::Permit& {
    return permits.try_emplace(shard, blank).first->second;
  };
  for (const protocol::PortEntry& port : ports_named(peer.grants.publish, peer)) {
    if (port.ingress != protocol::Ingress::no) on(port.shard).ports.add(port.federate);
  }
  for (const protocol::PortEntry& port : ports_named(peer.grants.subscribe, peer))
    on(port.shard).channels.add(port.channel);
  return permits;
}

std::vector<protocol::PortEntry> Permits::ports_named(const std::vector<std::string>& patterns,
                                                      const trust::Peer& peer) {
  std::vector<protocol::PortEntry> ports;
  if (!names_some(patterns)) return ports;
  // A member that has left takes nothing from the others in its list.
  std::vector<std::string> items;
  for (const std::string& pattern : patterns)
    std::ranges::move(config::one_for_each_item(pattern), std::back_inserter(items));
  for (const std::string& pattern : items) {
    protocol::Answer answer = directory_.answer(protocol::FindPorts{{pattern}});
    if (auto* found = std::get_if<protocol::Ports>(&answer)) {
      std::ranges::move(found->ports, std::back_inserter(ports));
    } else {
      warn_(fmt::format("the certificate of {} has the pattern \"{}\", which allows nothing: {}",
                        peer.label(), pattern, std::get<protocol::Unknown>(answer).reason));
    }
  }
  return ports;
}

}  // namespace tw::node
