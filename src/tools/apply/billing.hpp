#pragma once

// A release may move a charge from one stage of billing to another, so all stages must change at one tag.

#include "change/atlas.hpp"

namespace tw::apply {

/// By id: the `complete` federates, the later stages that wait for them, all that feed either, and the sinks
/// of the first two. The stages end at one that has work of its own and need not wait, such as a guard.
/// Ports and devices have no schedule, and are left out.
std::vector<bool> find_billing(const Plan& plan);

/// Why no schedule can keep the `altered` federates together: billing is among them, and so is something
/// outside billing that handles the same moves.
std::optional<std::string> find_split(const Plan& plan, const std::vector<FederateId>& altered);

}  // namespace tw::apply
