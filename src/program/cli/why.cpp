#include "operate/why.hpp"

#include "cli/connect.hpp"
#include "health/why_vehicle.hpp"

namespace tw::cli {
namespace {

struct WhyCommandOptions {
  ConnectOptions connect;
  std::string federate;
  operate::WhyOptions why;
  bool json = false;
};

/// Nothing if the name is a federate's, and an error if it is neither.
std::optional<health::Vehicle> vehicle_named(client::Operator& federation, const std::string& name) {
  try {
    federation.locate(name);
    return std::nullopt;
  } catch (const Unavailable&) {
    throw;
  } catch (const ClientError&) {
    const health::FleetReport fleet = health::report_on(federation.fleet());
    const auto found = std::ranges::find(fleet.vehicles, name, &health::Vehicle::name);
    if (found == fleet.vehicles.end()) throw;
    return *found;
  }
}

void why(const WhyCommandOptions& options) {
  client::Operator federation = options.connect.as_operator();
  if (const std::optional<health::Vehicle> vehicle = vehicle_named(federation, options.federate)) {
    fmt::print("{}", options.json ? json_line(why_json(*vehicle)) + '\n' : why_text(*vehicle));
    if (cause_of_lateness(*vehicle)) throw CLI::RuntimeError(exit_unavailable);
    return;
  }
  const operate::Diagnosis diagnosis = operate::why(federation, options.federate, options.why);
  fmt::print("{}", options.json ? json_line(to_json(diagnosis)) + '\n' : to_text(diagnosis));
  if (diagnosis.cause) throw CLI::RuntimeError(exit_unavailable);
}

}  // namespace

void add_why(CLI::App& app) {
  const auto options = std::make_shared<WhyCommandOptions>();
  CLI::App& command =
      *app.add_subcommand("why", "Follow who waits for whom, from one federate down to the cause");
  command.add_option("federate", options->federate, "Its name, such as ledger or 'guard[7]', or a vehicle's")
      ->required();
  add_duration(command, "--longer-than", options->why.longer_than, "A shorter wait is ordinary work");
  add_duration(command, "--recent", options->why.recent, "An older timeout or overrun is history");
  command.add_flag("--json", options->json, "Print the chain and the cause as JSON");
  options->connect.add_to(command, "3s", "A node that is silent this long counts as unreachable");
  command.footer(R"(It also explains a federate that is not blocked now, but has lately timed out an input.
For a vehicle, it shows where its slowest command of the last two seconds lost its time.

Example: tagwarden why ledger --cluster cluster.toml

Exit codes: 0 nothing holds it up; 1 an error, such as an unknown name; 2 something does, or no node answers.)");
  set_client_callback(command, [options] { why(*options); });
}

}  // namespace tw::cli
