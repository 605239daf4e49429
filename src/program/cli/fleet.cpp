#include "health/fleet.hpp"

#include <fnmatch.h>

#include "base/error.hpp"
#include "cli/connect.hpp"

namespace tw::cli {
namespace {

struct FleetOptions {
  ConnectOptions connect;
  std::string vehicles;
  bool json = false;
};

void show_fleet(const FleetOptions& options) {
  health::FleetReport report = health::report_on(options.connect.as_operator().fleet());
  if (!options.vehicles.empty()) {
    std::erase_if(report.vehicles, [&](const health::Vehicle& vehicle) {
      return vehicle.name != options.vehicles &&
             ::fnmatch(options.vehicles.c_str(), vehicle.name.c_str(), 0) != 0;
    });
    if (report.vehicles.empty() && report.unanswered.empty())
      throw Error("no vehicle is named {}", options.vehicles);
  }
  fmt::print("{}", options.json ? json_line(health::fleet_json(report)) + '\n' : health::fleet_text(report));
  if (!report.unanswered.empty()) throw Unavailable("some shards did not answer, so vehicles may be missing");
}

}  // namespace

void add_fleet(CLI::App& app) {
  const auto options = std::make_shared<FleetOptions>();
  CLI::App& command =
      *app.add_subcommand("fleet", "List each vehicle, with its seats, clock and last command");
  command.add_option("vehicles", options->vehicles, "A name, or a pattern such as 'AGV-1*' [all]");
  command.add_flag("--json", options->json, "Print JSON");
  options->connect.add_to(command, "3s", "How long to wait for the shards");
  command.footer(
      "Example: tagwarden fleet --cluster cluster.toml\n\n"
      "Exit codes: 0 listed; 1 no vehicle has that name; 2 a shard is unavailable, and the others' are "
      "listed.");
  set_client_callback(command, [options] { show_fleet(*options); });
}

}  // namespace tw::cli
