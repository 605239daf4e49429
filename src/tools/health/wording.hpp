#pragma once

// What the troubles with owed work say, and what they advise.

#include "health/verdict.hpp"

namespace tw::health {

Trouble describe(const protocol::Overdue& overdue);
/// Of a budget that keeps being missed.
Trouble describe(const protocol::BudgetStanding& budget);
Trouble describe(const protocol::InformedStanding& blind);

}  // namespace tw::health
