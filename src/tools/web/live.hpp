#pragma once

// The parts of the page that change from second to second.

#include <nlohmann/json.hpp>

#include "health/limits.hpp"
#include "health/verdict.hpp"
#include "web/trend.hpp"

namespace tw::web {

using health::recent_span;

/// Up to twelve budgets, chosen by their misses, each with its lag in every round.
nlohmann::ordered_json budgets_json(const Trend& trend, const health::Verdict& verdict);
nlohmann::ordered_json classes_json(const Trend& trend);
nlohmann::ordered_json nodes_json(const client::Survey& survey, const Trend& trend,
                                  const health::Verdict& verdict);
/// For each class that has a member in trouble, the one to ask `why` about.
nlohmann::ordered_json suspects_json(const health::Verdict& verdict);
nlohmann::ordered_json informed_json(const health::Verdict& verdict);
bool has_fleet(const client::Survey& survey);
bool has_pools(const Plan& plan);
nlohmann::ordered_json moves_json(const client::Survey& survey);

}  // namespace tw::web
