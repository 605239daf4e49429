#pragma once

// Where a vehicle's slowest command lost its time, as `tagwarden why` shows it.

#include "health/fleet.hpp"
#include "operate/causes.hpp"

namespace tw::health {

/// None if the vehicle is parked, or has lately reported no late or missing command.
std::optional<operate::Cause> cause_of_lateness(const Vehicle& vehicle);

nlohmann::ordered_json why_json(const Vehicle& vehicle);
std::string why_text(const Vehicle& vehicle);

}  // namespace tw::health
