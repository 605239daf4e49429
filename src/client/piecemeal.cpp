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

}  // namespace tw::client
