#pragma once

#include "model/plan.hpp"

namespace tw::plan {

/// Warns of each federate, thread, host and disk that the estimated work is too much for.
/// `plan` is what make_plan gave for this federation.
std::vector<Problem> check_fit(const Federation& federation, const Plan& plan);

}  // namespace tw::plan
