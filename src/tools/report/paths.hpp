#pragma once

// The way by which work comes to the members of budgets.

#include <span>
#include <vector>

#include "audit/graph.hpp"

namespace tw::report {

/// A federate on the way to a member, or the member itself.
struct Lead {
  FederateId federate = 0;
  abi::Mask timers = 0;  // Those of its timers and inputs that can give the member work.
  abi::Mask inputs = 0;
  Duration delay{};  // From here to the member.
  friend auto operator<=>(const Lead&, const Lead&) = default;
};

/// Goes upstream from the members, as far as the nearest timers. It passes each output once.
std::vector<Lead> leads_to(const audit::Graph& graph, std::span<const FederateId> members);

/// Whether one of the federate's timers ticks at that time.
bool ticks_at(const FederateSpec& federate, Time time);

/// Whether the receiver may act on this connection's message at a later tag than the message's own. It does
/// not if every message falls on one of its ticks, or if nothing else makes it run.
bool is_held(const audit::Graph& graph, FederateId receiver, const audit::Source& source);

/// What a report must know of every tag, to tell what was owed and what was informed.
struct Paths {
  Paths(const Plan& plan, const audit::Graph& graph);

  std::vector<bool> federates;   // By id.
  std::vector<bool> every_step;  // By id. Of the other federates, only the steps at their ticks count.
  std::vector<std::vector<bool>> channels;  // By shard, and own channel.
  std::vector<std::vector<bool>> owing;     // Those of them that bear on what was owed.
  std::vector<bool> holders;                // By id: those upstream of a member that have a held input.
};

}  // namespace tw::report
