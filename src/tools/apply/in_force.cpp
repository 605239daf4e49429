#include "apply/in_force.hpp"

#include "order/settings.hpp"

namespace tw::apply {

InForce in_force_of(const Plan& stored, history::Edition edition, const std::vector<TypeCode>& first,
                    const ToldBindings& told) {
  InForce in_force{std::move(edition)};
  std::vector<history::Binding>& bindings = in_force.bindings;
  for (FederateId id = 0; id < stored.placements.size(); ++id) {
    const CodeId confirmed = module_of(in_force.edition.shared.modules, type_of(stored, id).name);
    bindings.push_back({confirmed == unknown_code ? module_of(first, type_of(stored, id).name) : confirmed});
  }
  std::vector<std::uint64_t> bound_in(bindings.size());
  for (const history::EditionPart& part : in_force.edition.parts) {
    const ShardSpec& shard = stored.shards.at(part.shard);
    for (const history::NewSettings& each : order::unpack_settings(shard, part.packed)) {
      const FederateId id = shard.federates[each.federate].id;
      for (const history::Stretch& stretch : each.stretches) {
        if (!stretch.binding || stretch.until != forever) continue;
        bound_in[id] = stretch.version;
        bindings[id].params = stretch.binding->params;
        if (stretch.binding->module != unknown_code) bindings[id].module = stretch.binding->module;
      }
    }
  }
  // Only its shard knows of a mend, or of the code that a federate had before the folder was migrated.
  for (const auto& [shard, answer] : told) {
    const std::vector<FederateSpec>& federates = stored.shards.at(shard).federates;
    const auto has_heard = [&, version = answer.version](FederateId id) { return bound_in[id] <= version; };
    for (std::size_t federate = 0; federate < answer.modules.size(); ++federate) {
      const FederateId id = federates.at(federate).id;
      if (answer.modules[federate] != unknown_code && has_heard(id))
        bindings[id].module = answer.modules[federate];
    }
    for (const protocol::MendedFederate& mended : answer.mended) {
      if (const FederateId id = federates.at(mended.federate).id; has_heard(id)) bindings[id] = mended.last;
    }
    std::ranges::copy(answer.state_facts, std::back_inserter(in_force.state_facts));
  }
  return in_force;
}

}  // namespace tw::apply
