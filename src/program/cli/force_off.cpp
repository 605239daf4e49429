#include "base/error.hpp"
#include "base/printable.hpp"
#include "cli/connect.hpp"
#include "client/operator.hpp"
#include "history/tenure_text.hpp"

namespace tw::cli {
namespace {

struct ForceOffOptions {
  ConnectOptions connect;
  std::vector<std::string> ports;
  std::string holder;
  bool json = false;
};

void force_off(const ForceOffOptions& options) {
  if (options.ports.empty() == options.holder.empty()) throw Error("name either ports, or a --holder");
  const protocol::Tenures all = options.connect.as_operator().force_off(options.ports, options.holder);
  if (all.tenures.empty()) {
    if (!options.ports.empty())
      throw Error("there is nothing to force off: those streams have ended, or those seats are vacant");
    if (all.barred_holders.empty()) throw Error("{} holds no seat, and has not parked", options.holder);
    if (!options.json) fmt::print("{} holds no seat, and gets none until it is readmitted\n", options.holder);
  }
  for (const auto& [name, tenure] : all.tenures) {
    nlohmann::ordered_json line{{"port", name}};
    line.update(history::to_json(tenure));
    fmt::print("{}\n", options.json ? json_line(line) : name + ' ' + printable(history::describe(tenure)));
  }
}

void readmit(const ForceOffOptions& options) {
  if (options.ports.empty() == options.holder.empty()) throw Error("name either ports, or a --holder");
  const std::vector<std::string> names = options.connect.as_operator().readmit(options.ports, options.holder);
  if (names.empty()) fmt::print("nothing of that name is barred\n");
  for (const std::string& name : names) fmt::print("{} may sign on again\n", printable(name));
}

}  // namespace

void add_force_off(CLI::App& app) {
  const auto options = std::make_shared<ForceOffOptions>();
  CLI::App& command =
      *app.add_subcommand("force-off", "Sign off the ports of a client that cannot do so itself");
  command.add_option("ports", options->ports, "Ingress ports, such as 'moves[AGV-101]'");
  command.add_option("--holder", options->holder, "Every seat that this one holds")->type_name("NAME");
  command.add_flag("--json", options->json, "Print a line of JSON for each port");
  options->connect.add_to(command, "5s", "How long to wait for each shard");
  command.footer(
      "Federates that wait for those ports go on, without what the client has not saved. The record names "
      "you.\nThe client may not sign on again until `tagwarden readmit`.\n\n"
      "Example: tagwarden force-off 'moves[AGV-101]' --cluster cluster.toml\n\n"
      "Exit codes: 0 they are signed off; 1 there is no such port or holder to sign off; 2 a shard is "
      "unavailable.");
  set_client_callback(command, [options] { force_off(*options); });
}

void add_readmit(CLI::App& app) {
  const auto options = std::make_shared<ForceOffOptions>();
  CLI::App& command = *app.add_subcommand("readmit", "Let a client that was forced off sign on again");
  command.add_option("ports", options->ports, "Ingress ports, such as 'moves[AGV-101]'");
  command.add_option("--holder", options->holder, "One who takes seats")->type_name("NAME");
  options->connect.add_to(command, "5s", "How long to wait for the shards");
  command.footer(
      "Example: tagwarden readmit --holder AGV-101 --cluster cluster.toml\n\n"
      "Exit codes: 0 it may sign on; 1 those are not a client's own ports; 2 a shard is unavailable.");
  set_client_callback(command, [options] { readmit(*options); });
}

}  // namespace tw::cli
