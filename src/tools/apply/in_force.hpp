#pragma once

#include <map>

#include "model/plan.hpp"
#include "protocol/settings.hpp"

namespace tw::apply {

/// What a federation runs once every shard has heard of every decision, and any trial is over.
struct InForce {
  history::Edition edition;
  std::vector<history::Binding> bindings;  // By federate. A device has its type's latest confirmed module.
  std::vector<TypeFacts> state_facts;      // Of the latest modules in the shards that were within reach.
};

inline const FederateSpec& spec_of(const Plan& plan, FederateId id) {
  return plan.shards[plan.placements[id].shard].federates[plan.placements[id].federate];
}

inline const abi::TypeInfo& type_of(const Plan& plan, FederateId id) {
  return plan.shards[plan.placements[id].shard].types[spec_of(plan, id).type];
}

/// By shard: its leader's answer to a request for its bindings.
using ToldBindings = std::map<ShardId, protocol::SettingsInForce>;

/// A shard that has `told` nothing is taken to have what the edition gives it, or else its `first` modules.
/// Throws DecodeError.
InForce in_force_of(const Plan& stored, history::Edition edition, const std::vector<TypeCode>& first,
                    const ToldBindings& told);

}  // namespace tw::apply
