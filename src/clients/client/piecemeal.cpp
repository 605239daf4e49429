#include "client/piecemeal.hpp"

#include "client/hub.hpp"

namespace tw::client {

std::set<std::string> Piecemeal::tagged_by_clients(Client& client, const std::string& pattern) {
  std::set<std::string> names;
  for (const protocol::PortEntry& port :
       client.hub_->find_ports(protocol::FindPorts{{pattern}}, nullptr, {}).ports) {
    if (port.ingress == protocol::Ingress::client_tags) names.insert(port.name);
  }
  return names;
}

std::vector<RawPort> Piecemeal::ingress_ports(Client& client, const std::string& pattern) {
  protocol::Ports found = client.hub_->find_ports(protocol::FindPorts{{pattern}}, nullptr, {});
  const auto schemas = std::make_shared<const std::vector<Schema>>(std::move(found.schemas));
  std::vector<RawPort> ports;
  for (protocol::PortEntry& entry : found.ports) {
    if (entry.ingress == protocol::Ingress::no) throw ClientError(entry.name + " is not an ingress port");
    ports.push_back({.name = std::move(entry.name),
                     .client_tags = entry.ingress == protocol::Ingress::client_tags,
                     .schema = {schemas, &(*schemas)[entry.schema]}});
  }
  return ports;
}

Time Piecemeal::earliest_time(Client& client) { return client.hub_->clock().earliest(); }

}  // namespace tw::client
