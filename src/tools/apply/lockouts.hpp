#pragma once

// A client is refused once a port that it uses has another type. A vehicle that is parked finds that out only
// at its next shift, so `apply --stop` looks for them all beforehand.

#include "base/facts.hpp"
#include "client/operator.hpp"
#include "model/plan.hpp"

namespace tw::apply {

/// In words, who may be locked out by the plan `after`, and by which port. `claims` are those of the running
/// plan. It asks the federation only if a type has changed.
std::vector<std::string> find_lockouts(const Plan& before, std::span<const TypeFacts> claims,
                                       const Plan& after, client::Operator& federation);

}  // namespace tw::apply
