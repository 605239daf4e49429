#pragma once

// A release may move a charge from one stage of billing to another, so all stages must change at one tag.

#include "change/atlas.hpp"

namespace tw::apply {

/// By id: the federates that a `complete` one can see, and the later stages. Those are the federates after a
/// `complete` one, as far as any that has work of its own and need not wait for billing, such as a guard.
std::vector<bool> find_takers_of_common_tags(const Plan& plan);

/// Adds the later stages that get all their billing from those `named`, since they must match their senders.
std::vector<bool> with_later_stages(const Plan& plan, std::vector<bool> named);

/// The sinks that get billing which any of the `altered` federates has a part in.
std::vector<FederateId> find_sinks_after(const Plan& plan, std::vector<FederateId> altered);

}  // namespace tw::apply
