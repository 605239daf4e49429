#include "change/atlas.hpp"

#include <fmt/core.h>

#include <map>

namespace tw::change {
namespace {

using Ends = std::array<std::string_view, 3>;

Ends ends_of(const Atlas& atlas, FederateId receiver, std::uint32_t input) {
  const audit::Source& source = atlas.sources(receiver)[input];
  return {atlas.federate(source.sender).name, atlas.type(source.sender).outputs[source.output].name,
          atlas.type(receiver).inputs[source.port].name};
}

}  // namespace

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
}

FederateId Atlas::find(std::string_view name) const {
  const auto found = ids_.find(name);
  return found == ids_.end() ? none : found->second;
}

std::string Atlas::connection_name(FederateId receiver, std::uint32_t input) const {
  const auto [sender, output, port] = ends_of(*this, receiver, input);
  return fmt::format("{}.{} -> {}.{}", sender, output, federate(receiver).name, port);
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

std::vector<std::uint32_t> match_inputs(const Atlas& before, FederateId was, const Atlas& after,
                                        FederateId is) {
  std::multimap<Ends, std::uint32_t> unmatched;
  for (std::uint32_t input = 0; input < before.sources(was).size(); ++input)
    unmatched.emplace(ends_of(before, was, input), input);
  std::vector<std::uint32_t> matches(after.sources(is).size(), none);
  // Two connections may have the same ends. Those that keep their delay are paired first.
  for (const bool by_delay : {true, false}) {
    for (std::uint32_t input = 0; input < matches.size(); ++input) {
      if (matches[input] != none) continue;
      const auto [first, last] = unmatched.equal_range(ends_of(after, is, input));
      const auto match = std::find_if(first, last, [&](const auto& old) {
        return !by_delay ||
               before.sources(was)[old.second].delay.apply({}) == after.sources(is)[input].delay.apply({});
      });
      if (match == last) continue;
      matches[input] = match->second;
      unmatched.erase(match);
    }
  }
  return matches;
}

}  // namespace tw::change
