#include "client/source_list.hpp"

#include "base/ends.hpp"
#include "base/facts.hpp"

namespace tw::client {

SourceList::SourceList(const protocol::Ports& found, Facts declared) : declared_(std::move(declared)) {
  learn(found, true);
}

bool SourceList::needs_all_names(const protocol::Ports& later) const {
  const Facts own = with_short_names(declared_);
  return !later.has_all_names && std::ranges::any_of(later.facts, [&](const Facts& told) {
    return find_unknown_name(own, by_port(told)).has_value();
  });
}

void SourceList::follow(const protocol::Ports& later, bool grows) {
  for (const protocol::PortEntry& port : later.ports) {
    if (const auto known = indexes_.find(port.name); known != indexes_.end()) {
      types_[known->second]->require_alike(later, port);
    } else if (grows) {
      types_.front()->require_alike(later, port);
    }
  }
  learn(later, grows);
}

void SourceList::learn(const protocol::Ports& ports, bool grows) {
  const auto found = std::make_shared<const PortType::Found>(ports, declared_);
  std::vector<Source> sources = all();
  for (const protocol::PortEntry& port : ports.ports) {
    if (const auto known = indexes_.find(port.name); known != indexes_.end()) {
      types_[known->second]->learn(found, port.schema);
    } else if (grows) {
      const std::uint32_t index = indexes_[port.name] = sources.size();
      sources.push_back(
          {port.name, index, types_.emplace_back(std::make_shared<PortType>(found, port.schema))->schema()});
    }
  }
  if (sources.size() > all().size()) versions_.push_back(std::move(sources));
}

std::shared_ptr<Enumerators> SourceList::enumerators_of(const Source& source, std::uint32_t generation,
                                                        const std::shared_ptr<Hub>& hub) {
  if (std::exchange(enumerators_generation_, generation) != generation) enumerators_.clear();
  std::shared_ptr<Enumerators>& names = enumerators_[source.index];
  if (!names) names = make_enumerators(hub, source.name, types_.at(source.index), generation);
  return names;
}

SourceList::Places SourceList::places_of(const protocol::Ports& found) const {
  Places places;
  for (const protocol::PortEntry& port : found.ports) {
    const auto known = indexes_.find(port.name);
    if (known == indexes_.end()) continue;
    places[port.shard][port.channel] = known->second;
  }
  return places;
}

}  // namespace tw::client
