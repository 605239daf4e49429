#pragma once

#include <nlohmann/json.hpp>

#include "client/operator.hpp"

namespace tw::client {

/// As `tagwarden status --json` prints it. `federation` is asked for the names of federates.
nlohmann::ordered_json status_json(Operator& federation, const Survey& survey);

}  // namespace tw::client
