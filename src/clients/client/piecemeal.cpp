#include "client/piecemeal.hpp"

#include "client/known_names.hpp"
#include "client/publisher.hpp"

namespace tw::client {
namespace {

std::vector<FoundPort> find_in_directory(const std::shared_ptr<Hub>& hub,
                                         const protocol::Question& question) {
  protocol::Ports answer = hub->find_ports(question, nullptr, {});
  std::vector<std::shared_ptr<Enumerators>> enumerators(answer.schemas.size());
  std::vector<std::shared_ptr<PortType>> types(answer.schemas.size());
  const auto found = std::make_shared<const PortType::Found>(answer, Facts{});
  std::vector<FoundPort> ports;
  ports.reserve(answer.ports.size());
  for (protocol::PortEntry& entry : answer.ports) {
    std::shared_ptr<PortType>& type = types[entry.schema];
    if (!type) {
      type = std::make_shared<PortType>(found, entry.schema);
      enumerators[entry.schema] = make_enumerators(hub, entry.name, type);
    }
    ports.push_back({.port = {.name = std::move(entry.name),
                              .client_tags = entry.ingress == protocol::Ingress::client_tags,
                              .schema = type->schema()},
                     .shard = entry.shard,
                     .federate = entry.federate,
                     .is_ingress = entry.ingress != protocol::Ingress::no,
                     .complete_reader = std::move(entry.complete_reader),
                     .type = type,
                     .enumerators = enumerators[entry.schema]});
  }
  return ports;
}

}  // namespace

Client Piecemeal::current(const Client& client) {
  Client copy = client;
  copy.hub_ = current_hub(client.hub_);
  return copy;
}

bool Piecemeal::is_outdated(const Client& client) { return client.hub_->is_outdated(); }

std::unique_ptr<Relay> Piecemeal::relay(Client& client, ShardId shard, PublisherOptions options) {
  return make_relay(client.hub_, shard, std::move(options));
}

std::vector<FoundPort> Piecemeal::find_ports(Client& client, const std::string& pattern) {
  return find_in_directory(client.hub_, protocol::FindPorts{{pattern}});
}

Facts Piecemeal::facts_of(Client& client, const std::string& pattern) {
  const protocol::FindPorts question{.patterns = {pattern}, .only_first = true};
  protocol::Ports found = client.hub_->find_ports(question, nullptr, {});
  if (!found.has_all_names) found = ask_for_all_names(*client.hub_, question).value_or(std::move(found));
  return found.facts.at(found.ports.at(0).schema);
}

std::vector<FoundPort> Piecemeal::find_source(Client& client, const std::string& durable) {
  return client.hub_->with_current([&](Hub& hub) {
    return find_in_directory({client.hub_, &hub}, protocol::FindSubscriber{durable});
  });
}

}  // namespace tw::client
