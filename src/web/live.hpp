#pragma once

// The parts of the page that change from second to second.

#include <nlohmann/json.hpp>

#include "client/survey.hpp"
#include "web/trend.hpp"

namespace tw::web {

/// Rates and shares are over this much of the past.
inline constexpr Duration recent_span = std::chrono::seconds{10};

/// Up to twelve budgets, chosen by their misses, each with its lag in every round.
nlohmann::ordered_json budgets_json(const Trend& trend);
nlohmann::ordered_json classes_json(const Trend& trend);
nlohmann::ordered_json nodes_json(const client::Survey& survey, const Trend& trend);

}  // namespace tw::web
