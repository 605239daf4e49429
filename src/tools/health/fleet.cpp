#include "health/fleet.hpp"

#include <fmt/format.h>

#include "health/table.hpp"
#include "operate/text.hpp"

namespace tw::health {
namespace {

using protocol::Attendance;

std::vector<std::string> posts_of(const Vehicle& vehicle) {
  std::vector<std::string> names;
  for (const protocol::Post& post : vehicle.posts) {
    if (!post.name.empty()) names.push_back(post.pool.empty() ? post.name : post.pool + ':' + post.name);
  }
  return names;
}

std::string spoken(Attendance state) {
  std::string name = protocol::name_of(state);
  std::ranges::replace(name, '_', ' ');
  return name;
}

nlohmann::ordered_json commands_json(const std::optional<protocol::CommandCounts>& commands) {
  if (!commands) return nullptr;
  return {{"fresh", commands->fresh},        {"late", commands->late},
          {"missing", commands->missing},    {"worst_age_ns", commands->worst_age.count()},
          {"stopped", commands->is_stopped}, {"starved", is_starved(commands)}};
}

std::string release_of(const protocol::ClientVersion& version) {
  return fmt::format("{}", fmt::join(version.release, "."));
}

}  // namespace

bool is_starved(const std::optional<protocol::CommandCounts>& commands) {
  return commands && (commands->is_stopped || 9 * (commands->late + commands->missing) > commands->fresh);
}

std::string describe(const protocol::CommandCounts& commands) {
  const std::uint64_t missed = commands.late + commands.missing;
  return fmt::format("{}{} of {} missed, worst {}", commands.is_stopped ? "stopped, " : "", missed,
                     missed + commands.fresh, operate::rough(commands.worst_age));
}

FleetReport report_on(client::Operator::Posts posts) {
  std::ranges::sort(posts.all, {}, [](const protocol::Post& post) {
    return std::tie(post.vehicle, post.state, post.pool, post.name);
  });
  FleetReport report{.unanswered = std::move(posts.unanswered)};
  for (protocol::Post& post : posts.all) {
    if (report.vehicles.empty() || report.vehicles.back().name != post.vehicle)
      report.vehicles.push_back({post.vehicle, post.state, post.away_for, post.forced_by});
    Vehicle& vehicle = report.vehicles.back();
    // The shard where it parked does not hear that it has since worked in another.
    if (vehicle.state == Attendance::parked && post.state == Attendance::expired &&
        post.away_for < vehicle.away_for)
      vehicle.state = post.state;
    if (post.state == vehicle.state) vehicle.away_for = std::min(vehicle.away_for, post.away_for);
    if (vehicle.refusal.empty()) vehicle.refusal = post.refusal;
    if (post.clock_ahead && abs(*post.clock_ahead) >= abs(vehicle.clock_ahead.value_or(Duration{})))
      vehicle.clock_ahead = post.clock_ahead;
    if (post.version && (!vehicle.version || *post.version < *vehicle.version))
      vehicle.version = post.version;
    vehicle.command_age = std::max(vehicle.command_age, post.command_age);
    if (post.commands)
      (vehicle.commands ? *vehicle.commands : vehicle.commands.emplace()).add(*post.commands);
    vehicle.posts.push_back(std::move(post));
  }
  std::ranges::stable_sort(report.vehicles, {}, [](const Vehicle& vehicle) {
    return std::pair{vehicle.state, !is_starved(vehicle.commands)};
  });
  return report;
}

nlohmann::ordered_json counts_json(const FleetReport& report) {
  nlohmann::ordered_json counts;
  for (std::size_t state = 0; state < protocol::attendance_names.size(); ++state) {
    counts[protocol::attendance_names.at(state)] =
        std::ranges::count(report.vehicles, static_cast<Attendance>(state), &Vehicle::state);
  }
  return counts;
}

nlohmann::ordered_json fleet_json(const FleetReport& report) {
  using Json = nlohmann::ordered_json;
  const auto nanoseconds = [](std::optional<Duration> time) { return time ? Json(time->count()) : Json(); };
  Json vehicles = Json::array();
  for (const Vehicle& vehicle : report.vehicles) {
    Json seats = Json::array();
    Json ports = Json::array();
    for (const protocol::Post& post : vehicle.posts) {
      if (post.pool.empty()) {
        ports.push_back({{"port", post.name}, {"state", name_of(post.state)}});
      } else if (!post.name.empty()) {
        seats.push_back({{"pool", post.pool}, {"seat", post.name}, {"state", name_of(post.state)}});
      }
    }
    vehicles.push_back(
        {{"name", vehicle.name},
         {"state", name_of(vehicle.state)},
         {"for_ns", vehicle.state == Attendance::connected ? Json() : Json(vehicle.away_for.count())},
         {"forced_by", vehicle.forced_by.empty() ? Json() : Json(vehicle.forced_by)},
         {"refusal", vehicle.refusal.empty() ? Json() : Json(vehicle.refusal)},
         {"version", vehicle.version ? Json(release_of(*vehicle.version)) : Json()},
         {"protocol", vehicle.version ? Json(vehicle.version->protocol) : Json()},
         {"clock_ahead_ns", nanoseconds(vehicle.clock_ahead)},
         {"command_age_ns", nanoseconds(vehicle.command_age)},
         {"commands", commands_json(vehicle.commands)},
         {"seats", std::move(seats)},
         {"ports", std::move(ports)}});
  }
  return {{"counts", counts_json(report)},
          {"unanswered_shards", report.unanswered},
          {"vehicles", std::move(vehicles)}};
}

std::string fleet_text(const FleetReport& report) {
  const auto time = [](std::optional<Duration> span) { return span ? operate::rough(*span) : "-"; };
  Table table{{"VEHICLE", "STATE", "FOR", "VERSION", "CLOCK", "LAST COMMAND", "RECEIVED", "SEATS AND PORTS"}};
  std::map<Attendance, std::size_t> counts;
  for (const Vehicle& vehicle : report.vehicles) {
    ++counts[vehicle.state];
    const std::vector<std::string> posts = posts_of(vehicle);
    table.add({vehicle.name,
               spoken(vehicle.state) + (vehicle.forced_by.empty() ? "" : " by " + vehicle.forced_by),
               vehicle.state == Attendance::connected ? "-" : time(vehicle.away_for),
               vehicle.version ? release_of(*vehicle.version) : "-", time(vehicle.clock_ahead),
               time(vehicle.command_age), vehicle.commands ? describe(*vehicle.commands) : "-",
               posts.empty() ? "-" : fmt::format("{}", fmt::join(posts, " "))});
  }
  std::string text = operate::count_of(report.vehicles.size(), "vehicle");
  for (const char* joint = ":"; const auto& [state, count] : counts)
    text += fmt::format("{} {} {}", std::exchange(joint, ","), count, spoken(state));
  if (const auto starved = std::ranges::count_if(report.vehicles, is_starved, &Vehicle::commands))
    text += fmt::format("\nSTARVED: {} without fresh commands", operate::count_of(starved, "vehicle"));
  for (const Vehicle& vehicle : report.vehicles) {
    if (!vehicle.refusal.empty()) text += fmt::format("\nREFUSED: {}: {}", vehicle.name, vehicle.refusal);
  }
  if (!report.unanswered.empty())
    text += fmt::format("\nINCOMPLETE: no leader answers for shard {}", fmt::join(report.unanswered, ", "));
  return text + '\n' + table.text(report.vehicles.size());
}

}  // namespace tw::health
