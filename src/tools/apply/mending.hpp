#pragma once

// `mend` gives other code to federates that are stuck. It goes straight to their shards, and needs no
// decision.

#include "apply/leaders.hpp"
#include "client/operator.hpp"
#include "model/plan.hpp"

namespace tw::apply {

/// A federate that is quarantined, lacks its module, or is a sink that fails.
struct Stuck {
  FederateId id = 0;
  std::optional<Tag> failed_at;  // If it is quarantined.
  std::string reason;
  CodeId module = unknown_code;  // That of the step or message.
};

/// Those of the `named`, as their leaders tell it. Throws Unavailable if one has no leader.
std::vector<Stuck> find_stuck(const Plan& plan, client::Operator& federation, const client::Survey& survey,
                              const std::vector<FederateId>& named, Duration patience);

/// By federate. Their own numbers are filled in here.
using Cures = std::map<FederateId, protocol::Mend::Cure>;

struct Mends {
  std::map<FederateId, std::vector<protocol::Mended::Replaced>> spans;
  std::vector<std::string> unconfirmed;  // For each shard that has not said that it is done, why.
};

/// The nodes have the modules.
Mends mend(const Plan& plan, const Cures& cures, Leaders& leaders, Duration patience);

/// Waits until each has got past its trouble or is in quarantine again, for as long as any gets further
/// within `patience`. Returns those that have not got past it.
std::vector<Stuck> await_recovery(const Plan& plan, client::Operator& federation, std::vector<Stuck> released,
                                  Duration patience);

}  // namespace tw::apply
