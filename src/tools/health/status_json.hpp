#pragma once

#include <nlohmann/json.hpp>

#include "health/verdict.hpp"

namespace tw::health {

/// As `tagwarden status --json` prints it.
nlohmann::ordered_json status_json(const client::Survey& survey, const Verdict& verdict,
                                   const FederateName& federate_name);

}  // namespace tw::health
