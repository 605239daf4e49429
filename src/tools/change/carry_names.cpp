#include "change/carry_names.hpp"

#include <fmt/core.h>

#include "model/name_table.hpp"
#include "model/stop_plan.hpp"

namespace tw::change {
namespace {

const abi::PortInfo* find_port_or_action(const abi::TypeInfo& type, const std::string& name) {
  for (const auto* ports : {&type.inputs, &type.outputs, &type.actions}) {
    if (const auto found = std::ranges::find(*ports, name, &abi::PortInfo::name); found != ports->end())
      return &*found;
  }
  return nullptr;
}

}  // namespace

Plan with_all_facts(Plan plan, const std::vector<SavedShard>& copies) {
  const ShardId keeper = decider_among(plan.shards);
  const SavedShard* best = nullptr;
  for (const SavedShard& copy : copies) {
    if (copy.id == keeper && copy.trouble.empty() &&
        (best == nullptr || std::tie(copy.term, copy.last) > std::tie(best->term, best->last)))
      best = &copy;
  }
  NameTable table{plan};
  if (best != nullptr) table.add(best->tables.claims);
  for (ShardSpec& shard : plan.shards) shard.facts.resize(shard.types.size());
  for (const SavedShard& copy : copies) {
    ShardSpec& shard = plan.shards.at(copy.id);
    for (std::size_t type = 0; type < copy.facts.size(); ++type) {
      table.add(std::array{TypeFacts{shard.types.at(type).name, copy.facts[type]}});
      if (!about_state(copy.facts[type]).empty()) shard.facts[type] = copy.facts[type];
    }
  }
  for (ShardSpec& shard : plan.shards) {
    for (std::size_t type = 0; type < shard.types.size(); ++type) {
      const std::span<const Fact> state = about_state(shard.facts[type]);
      shard.facts[type] = with_other_subjects({state.begin(), state.end()}, table.of(shard.types[type].name));
    }
  }
  return plan;
}

void carry_names(const Crossing& crossing) {
  std::vector<TypeFacts> earlier;
  std::set<std::pair<std::string_view, std::string_view>> seen;
  for (FederateId was = 0; was < crossing.before.size(); ++was) {
    const FederateId is = crossing.successor(was);
    if (is == none) continue;
    const abi::TypeInfo& old_type = crossing.before.type(was);
    const abi::TypeInfo& type = crossing.after.type(is);
    if (!seen.emplace(old_type.name, type.name).second) continue;
    for (const std::span<const Fact> facts : by_port(crossing.before.facts(was))) {
      const abi::PortInfo* old_port = find_port_or_action(old_type, facts.front().port);
      const abi::PortInfo* port = find_port_or_action(type, facts.front().port);
      if (old_port != nullptr && port != nullptr && crossing.reads_alike(was, *old_port, is, *port))
        earlier.push_back({type.name, {facts.begin(), facts.end()}});
    }
  }
  const Plan& plan = crossing.after.plan();
  NameTable table{plan};
  // Apart from the enumerators, since an objection to one of those does not free a field's place.
  const std::vector<TypeFacts> fields = claimed_fields(earlier);
  std::vector<TypeFacts> claims = table.add_fitting(fields);
  // Saved messages and clients may still have such a field, so it cannot be left out.
  for (const TypeFacts& port : fields) {
    for (const std::string& objection : table.objections({&port, 1})) {
      crossing.review.obstacles.push_back(
          fmt::format("ports would be connected whose messages have had other fields in one place, so put a "
                      "federate between them that converts: {}",
                      objection));
    }
  }
  for (const ShardSpec& shard : plan.shards)
    crossing.heirs[shard.id].tables.claims = fields_of(shard.types, claims);
  std::ranges::move(table.add_fitting(earlier), std::back_inserter(claims));
  crossing.heirs[decider_among(plan.shards)].tables.claims = std::move(claims);
}

}  // namespace tw::change
