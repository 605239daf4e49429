#pragma once

#include "base/json.hpp"
#include "history/tenure.hpp"

namespace tw::history {

/// "signed off as parked at 1.5s", to follow a port's name.
std::string describe(const Tenure& tenure);
nlohmann::ordered_json to_json(const Tenure& tenure);

}  // namespace tw::history
