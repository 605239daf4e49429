#pragma once

// Each vehicle, as `tagwarden fleet` and the page show it.

#include <nlohmann/json.hpp>

#include "client/operator.hpp"

namespace tw::health {

struct Vehicle {
  std::string name;
  protocol::Attendance state = protocol::Attendance::connected;
  Duration away_for{};
  std::string forced_by;
  std::optional<Duration> clock_ahead;  // The furthest off.
  std::optional<Duration> command_age;  // The oldest of its posts', since each has a watchdog of its own.
  std::optional<protocol::CommandCounts> commands;  // The sum of what it has lately reported at its seats.
  std::vector<protocol::Post> posts;
  std::string refusal{};
  std::optional<protocol::ClientVersion> version{};  // The oldest of its clients'.
};

struct FleetReport {
  std::vector<Vehicle> vehicles;  // Those that need attention come first.
  std::vector<ShardId> unanswered;
};

/// Its fail-safe is on, or over a tenth of its latest commands were late or missing.
bool is_starved(const std::optional<protocol::CommandCounts>& commands);
/// "stopped, 57 of 100 missed, worst 93ms"
std::string describe(const protocol::CommandCounts& commands);

FleetReport report_on(client::Operator::Posts posts);
/// How many vehicles are in each state.
nlohmann::ordered_json counts_json(const FleetReport& report);
nlohmann::ordered_json fleet_json(const FleetReport& report);
std::string fleet_text(const FleetReport& report);

}  // namespace tw::health
