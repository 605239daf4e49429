#pragma once

#include "model/plan.hpp"

namespace tw {

/// For each federate, by id: a `complete` one that it is or feeds, directly or through others. Or else null.
std::vector<const FederateSpec*> find_complete_readers(const Plan& plan);

}  // namespace tw
