#include "client/source_list.hpp"

#include "client/address.hpp"
#include "tagwarden/client_error.hpp"

namespace tw::client {

void SourceList::add(const protocol::Ports& found) {
  const auto schemas = std::make_shared<const std::vector<Schema>>(found.schemas);
  std::vector<Source> sources = all();
  for (const protocol::PortEntry& port : found.ports) {
    const auto index = static_cast<std::uint32_t>(sources.size());
    if (indexes_.try_emplace(port.name, index).second)
      sources.push_back({port.name, index, {schemas, &(*schemas)[port.schema]}});
  }
  if (sources.size() > all().size()) versions_.push_back(std::move(sources));
}

SourceList::Places SourceList::places_of(const protocol::Ports& found) const {
  Places places;
  for (const protocol::PortEntry& port : found.ports) {
    const auto known = indexes_.find(port.name);
    if (known == indexes_.end()) continue;
    if (found.schemas.at(port.schema).nodes != all()[known->second].schema->nodes)
      throw ClientError(port.name + " has another type: " + outdated_client);
    places[port.shard][port.channel] = known->second;
  }
  return places;
}

}  // namespace tw::client
