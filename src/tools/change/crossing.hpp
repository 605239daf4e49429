#pragma once

#include <set>

#include "base/facts.hpp"
#include "change/carry.hpp"
#include "change/lineage.hpp"

namespace tw::change {

/// What the parts of `carry` work on.
struct Crossing {
  const Atlas& before;
  const Atlas& after;
  Standstill& still;  // What has been carried is moved out of it.
  std::vector<Inheritance>& heirs;
  Review& review;
  const Lineage& lineage;
  std::set<std::string> may_shift;  // Federates, as they were, whose states do not depend on their slots.

  /// A type may be renamed, but its fields may not, nor may their values mean anything else.
  [[nodiscard]] bool reads_alike(FederateId was, const abi::PortInfo& old_port, FederateId is,
                                 const abi::PortInfo& port) const {
    return old_port.schema.nodes == port.schema.nodes &&
           !contradiction(about(before.facts(was), old_port.name), about(after.facts(is), port.name));
  }

  void lose_state(const std::string& name, std::string reason) const {
    review.losses.push_back({Saved::state, name, 0, std::move(reason)});
  }
  void lose_messages(const std::string& name, std::size_t count, std::string reason) const {
    if (count > 0) review.losses.push_back({Saved::messages, name, count, std::move(reason)});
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
/// Sessions and durable subscribers.
void carry_clients(const Crossing& crossing);
/// Finds new ways that could bring a `complete` federate a tag that it has passed, or half of a later one.
void guard_complete_federates(const Crossing& crossing);
/// The params and code that earlier tags belong to, but for the federates whose `backlogs` get the new ones.
/// If the change brings `code_alone`, all tags up to the stop keep their code too, where that can still run.
void carry_common_tags(const Crossing& crossing, const abi::Catalog& code,
                       const std::set<std::string>& backlogs, const EarlierCode* code_alone);
/// Amid a rolling restart, backlogs belong to several versions of a module, and only one can be given. If it
/// is among them, the other backlogs keep their code up to the stop, where that can still run.
void finish_release(const Crossing& crossing, const abi::Catalog& code, const std::set<std::string>& backlogs,
                    const EarlierCode& earlier);
/// A client may yet send tags from before the stop. Where a `complete` federate can see those, new params and
/// code begin after the stop, in later stages too. It is an obstacle if the earlier ones cannot run any more.
void keep_tariffs_of_late_work(const Crossing& crossing, const abi::Catalog& code,
                               const std::set<std::string>& backlogs, const EarlierCode& earlier);
/// Finds federates that would do work from before the stop with other params or code. The user has `allowed`
/// that for some, which are named as they were.
void guard_backlogs(const Crossing& crossing, const abi::Catalog& code, const std::set<std::string>& allowed,
                    const EarlierCode& earlier);
/// For each federate after the change, whether it has work from before the stop, or may get some from a
/// sender that has.
std::vector<bool> find_backlogs(const Crossing& crossing);
/// Work from before the stop belongs to the code that was judged for it, whichever module the hosts have.
void name_code_of_earlier_work(const Crossing& crossing, const abi::Catalog& code);
/// Finds modules that would undo an `apply`.
void guard_applied_code(const Crossing& crossing, const abi::Catalog& code, const std::set<CodeId>& replaced);
/// Has the new logs say that `code` runs in place of those modules, whatever a node's folder knows.
void carry_replaced_code(const Crossing& crossing, const abi::Catalog& code, std::set<CodeId> replaced);

}  // namespace tw::change
