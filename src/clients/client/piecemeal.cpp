#include "client/piecemeal.hpp"

#include "client/publisher.hpp"

namespace tw::client {
namespace {

std::vector<FoundPort> found_in(protocol::Ports answer) {
  const auto schemas = std::make_shared<const std::vector<Schema>>(std::move(answer.schemas));
  std::vector<FoundPort> ports;
  ports.reserve(answer.ports.size());
  for (protocol::PortEntry& entry : answer.ports) {
    ports.push_back({.port = {.name = std::move(entry.name),
                              .client_tags = entry.ingress == protocol::Ingress::client_tags,
                              .schema = {schemas, &(*schemas)[entry.schema]}},
                     .shard = entry.shard,
                     .federate = entry.federate,
                     .is_ingress = entry.ingress != protocol::Ingress::no,
                     .complete_reader = std::move(entry.complete_reader)});
  }
  return ports;
}

}  // namespace

std::unique_ptr<Relay> Piecemeal::relay(Client& client, ShardId shard, PublisherOptions options) {
  return make_relay(client.hub_, shard, std::move(options));
}

std::vector<FoundPort> Piecemeal::find_ports(Client& client, const std::string& pattern) {
  return found_in(client.hub_->find_ports(protocol::FindPorts{{pattern}}, nullptr, {}));
}

std::vector<FoundPort> Piecemeal::find_source(Client& client, const std::string& durable) {
  return found_in(client.hub_->find_ports(protocol::FindSubscriber{durable}, nullptr, {}));
}

}  // namespace tw::client
