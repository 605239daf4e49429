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

}  // namespace tw::web
