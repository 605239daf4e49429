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

/// What a report must know of every tag, to tell what was owed.
struct Paths {
  Paths(const Plan& plan, const audit::Graph& graph);

  std::vector<bool> federates;              // By id.
  std::vector<std::vector<bool>> channels;  // By shard, and own channel.
};

}  // namespace tw::report
