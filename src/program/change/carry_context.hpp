#pragma once

#include <set>

#include "change/carry.hpp"
#include "change/lineage.hpp"

namespace tw::change {

/// What the parts of `carry` work on.
struct CarryContext {
  const PlanLookup& before;
  const PlanLookup& after;
  Settled& settled;  // What has been carried is moved out of it.
  std::vector<NewShard>& new_shards;
  Review& review;
  const Lineage& lineage;
  std::set<std::string> may_shift;  // Federates, as they were, whose states do not depend on their slots.

  void lose_state(const std::string& name, std::string reason) const {
    review.losses.push_back({Saved::state, name, 0, std::move(reason)});
  }
  void lose_messages(const std::string& name, std::size_t count, std::string reason) const {
    if (count > 0) review.losses.push_back({Saved::messages, name, count, std::move(reason)});
  }
  /// The same federate after the change, or `none`.
  [[nodiscard]] FederateId successor(FederateId was) const { return lineage.successor(was); }
  [[nodiscard]] history::Snapshot& new_snapshot(FederateId is) const {
    const Placement place = after.plan().placements[is];
    return new_shards[place.shard].federates[place.federate];
  }
};

// In this order:

/// Each federate's state, timers, actions and quarantine.
void carry_federates(const CarryContext& context, const abi::Catalog& code, Shelf& shelf);
/// Queued messages, timeouts that are still ahead, and what sinks have not had.
void carry_inputs(const CarryContext& context);
/// Sessions and durable subscribers.
void carry_clients(const CarryContext& context);
/// Finds new connections that could bring a `complete` federate a tag that it has passed.
void guard_complete_federates(const CarryContext& context);

}  // namespace tw::change
