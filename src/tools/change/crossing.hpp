#pragma once

#include <set>

#include "base/growth.hpp"
#include "change/carry.hpp"
#include "change/lineage.hpp"
#include "history/subscribers.hpp"

namespace tw::change {

/// What the parts of `carry` work on.
struct Crossing {
  const Plan& stored;  // `before` has the applied settings in it.
  const Atlas& before;
  const Atlas& after;
  Standstill& still;  // What has been carried is moved out of it.
  std::vector<Inheritance>& heirs;
  Review& review;
  const Lineage& lineage;
  std::set<std::string> may_shift;  // Federates, as they were, whose states do not depend on their slots.

  /// A type may be renamed, and gain or lose optional last fields. No field or value may mean anything else.
  [[nodiscard]] bool reads_alike(FederateId was, const abi::PortInfo& old_port, FederateId is,
                                 const abi::PortInfo& port) const {
    return are_versions(old_port.schema, port.schema) &&
           !contradiction(about(before.facts(was), old_port.name), about(after.facts(is), port.name));
  }

  void lose_state(const std::string& name, std::string reason) const {
    review.losses.push_back({Saved::state, name, 0, std::move(reason)});
  }
  void lose_messages(const std::string& name, std::size_t count, std::string reason) const {
    if (count > 0) review.losses.push_back({Saved::messages, name, count, std::move(reason)});
  }
  /// As that shard's log has them, which may be behind the last `apply`.
  [[nodiscard]] std::vector<SubscriberSpec> subscribers_of(ShardId was) const {
    return history::subscribers_in(stored.shards[was], still.shards[was].tables.settings);
  }
  /// The same federate after the change, or `none`.
  [[nodiscard]] FederateId successor(FederateId was) const { return lineage.successor(was); }
  [[nodiscard]] history::Snapshot& heir(FederateId is) const {
    const Placement place = after.plan().placements[is];
    return heirs[place.shard].federates[place.federate];
  }
};

/// Finds seats that would change under their holders.
void guard_seats(const Crossing& crossing);

// In this order:

/// Finds connections that would go before their senders have done their work from before the stop.
void list_unsent_backlogs(const Crossing& crossing);
/// Each federate's state, timers, actions and quarantine.
void carry_federates(const Crossing& crossing, const abi::Catalog& code, Shelf& shelf);
/// Queued messages, timeouts that are still ahead, and what sinks have not had.
void carry_inputs(const Crossing& crossing);
/// The anchors by which sinks and subscribers tell the ages of those messages.
void carry_anchors(const Crossing& crossing);
/// Sessions, durable subscribers, and the gaps that readers have yet to be told of.
void carry_clients(const Crossing& crossing);
/// Finds new ways that could bring a `complete` federate a tag that it has passed, or half of a later one.
void guard_complete_federates(const Crossing& crossing);
/// Each federate's schedule, with a span after the stop if the change alters it. It is an obstacle if earlier
/// work may come and the earlier bindings cannot do it, but for federates that the user has `named`, as they
/// were.
void carry_schedules(const Crossing& crossing, const Modules& modules, const std::set<std::string>& named);

/// For each federate after the change, whether it has work from before the stop, or may get some from a
/// sender that has.
std::vector<bool> find_backlogs(const Crossing& crossing);

}  // namespace tw::change
