#include "change/lineage.hpp"

#include <fmt/core.h>

#include <map>

#include "change/shifted_slots.hpp"
#include "model/member_name.hpp"

namespace tw::change {

FederateId find_predecessor(const Atlas& before, std::string_view name, std::uint32_t index, bool keyed) {
  const FederateId namesake = before.find(name);
  if (!keyed || (namesake != none && before.federate(namesake).keyed())) return namesake;
  const FederateId counted = before.find(fmt::format("{}[{}]", bank_of(name), index));
  return counted != none && !before.federate(counted).keyed() ? counted : none;
}

Lineage::Lineage(const Atlas& old_atlas, const Atlas& new_atlas)
    : before(old_atlas), after(new_atlas), successors_(before.size(), none) {
  for (FederateId is = 0; is < after.size(); ++is) {
    const FederateSpec& spec = after.federate(is);
    const FederateId was =
        predecessors_.emplace_back(find_predecessor(before, spec.name, spec.index, spec.keyed()));
    if (was != none) successors_[was] = is;
  }
  for (FederateId is = 0; is < after.size(); ++is) old_inputs_.push_back(match_inputs(is));
  shifted_slots_ = count_shifted_slots(*this);
}

std::vector<std::uint32_t> Lineage::match_inputs(FederateId is) const {
  std::vector<std::uint32_t> matches(after.sources(is).size(), none);
  const FederateId was = predecessor(is);
  if (was == none) return matches;
  using Ends = std::tuple<FederateId, std::string_view, std::string_view>;
  std::multimap<Ends, std::uint32_t> unmatched;
  for (std::uint32_t input = 0; input < before.sources(was).size(); ++input) {
    const Outlet from = before.origin(was, input);
    unmatched.emplace(
        Ends{successor(from.federate), before.port(from).name, before.input_port(was, input).name}, input);
  }
  // Two connections may have the same ends. Those that keep their delay are paired first.
  for (const bool by_delay : {true, false}) {
    for (std::uint32_t input = 0; input < matches.size(); ++input) {
      if (matches[input] != none) continue;
      const Outlet from = after.origin(is, input);
      const auto [first, last] =
          unmatched.equal_range({from.federate, after.port(from).name, after.input_port(is, input).name});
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
