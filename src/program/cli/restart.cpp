#include "cli/restart.hpp"

#include "health/harm.hpp"
#include "health/modules.hpp"
#include "operate/text.hpp"

namespace tw::cli {
namespace {

using Json = nlohmann::ordered_json;

struct RestartCommandOptions {
  RollingCommand rolling;
  std::vector<std::string> program;
  bool json = false;
};

Json to_json(const operate::RestartResult& result) {
  Json restarted = Json::array();
  for (const auto& [node, took] : result.restarted)
    restarted.push_back({{"node", node}, {"took_ns", took.count()}});
  return {{"restarted", restarted},
          {"stopped_at", result.stopped_at.empty() ? Json() : Json(result.stopped_at)},
          {"obstacles", result.obstacles},
          {"left_drained", result.left_drained},
          {"harmed", result.harmed}};
}

void restart(RestartCommandOptions& options) {
  if (!options.program.empty()) options.rolling.restart.restarter = operate::by_command(options.program);
  client::Operator federation = options.rolling.connect.as_operator();
  const operate::RestartResult result = options.rolling.run(federation);
  options.json ? fmt::print("{}\n", json_line(to_json(result)))
               : print_restarts(result, "To take devices back, apply the earlier file and restart again.");
  exit_by(result);
}

}  // namespace

void RollingCommand::add_to(CLI::App& command) {
  command.add_option("--node", restart.nodes, "Only this one. May be repeated")
      ->type_name("NAME")
      ->allow_extra_args(false);
  command.add_option("--systemd", unit, "Restart this unit, through ssh on other hosts")->type_name("UNIT");
  command.add_flag("--allow-outage", restart.allow_outage,
                   "Go on although pinned shards, or those with under three copies, will pause");
  add_duration(command, "--wait", restart.limit, "How long a node may take to become safe, or to return");
  add_duration(command, "--trial", restart.trial,
               "How long the others must keep up before a node leaves, and all be well at the end");
  connect.add_to(command, "3s", "A node that is silent this long counts as unreachable");
}

operate::RestartResult RollingCommand::run(client::Operator& federation) const {
  operate::RestartOptions options = restart;
  if (!unit.empty()) options.restarter = operate::by_systemd(unit);
  const health::FederateName names = std::bind_front(&client::Operator::federate_name, &federation);
  const client::Survey before = federation.survey();
  options.confirmed = health::confirmed_modules(before);
  const health::Verdict verdict = health::judge_before_restart(before, names);
  options.find_harm = [&](const client::Survey& survey) {
    operate::Objections harm = health::harm_since(health::with_earlier_waits(verdict, before, survey),
                                                  health::judge(survey, names), survey.shards);
    health::add_failing_sinks(before, verdict, survey, names, harm);
    return harm;
  };
  return operate::rolling_restart(federation, options);
}

void print_restarts(const operate::RestartResult& result, std::string_view way_back) {
  fmt::print("restarted {}", operate::count_of(result.restarted.size(), "node"));
  if (result.stopped_at.empty()) return fmt::print("\n");
  fmt::print(", and stopped at {}:\n", result.stopped_at);
  print_reasons(result.obstacles);
  if (result.needs_outage)
    fmt::print("Such a shard stands still while the node is away. --allow-outage accepts that.\n");
  if (result.harmed) fmt::print("`tagwarden status` says more. {}\n", way_back);
  if (result.left_drained)
    fmt::print("Once it is well, run `tagwarden drain {} --undo`.\n", result.stopped_at);
}

void exit_by(const operate::RestartResult& result) {
  if (!result.stopped_at.empty()) throw CLI::RuntimeError(result.command_failed ? 1 : exit_unavailable);
}

void add_restart(CLI::App& app) {
  const auto options = std::make_shared<RestartCommandOptions>();
  CLI::App& command =
      *app.add_subcommand("restart", "Restart the nodes one at a time, while the federation runs");
  options->rolling.add_to(command);
  command
      .add_option("program", options->program, "After --, a program that restarts a node, and its arguments")
      ->excludes("--systemd");
  command.add_flag("--json", options->json, "Print the result as JSON");
  command.footer(
      R"(Each node is drained, restarted, and given its shards back before the next is touched. By default a node
replaces its own process, which works under `up` too. Its drivers, and its sinks with a command_period, move to
the modules that `apply` has confirmed. No other code changes. In a unit's name and in a
program's arguments, {name}, {host} and {port} become the node's. No shell is used.

Example: tagwarden restart --cluster cluster.toml
         tagwarden restart --cluster cluster.toml --systemd 'tagwarden@{name}'
         tagwarden restart --cluster cluster.toml -- ssh '{host}' sudo reboot

Exit codes: 0 all were restarted; 1 an error, or the program failed; 2 it stopped at a node that was not safe
to restart or did not return, or at a sign of harm such as a new quarantine.)");
  set_client_callback(command, [options] { restart(*options); });
}

}  // namespace tw::cli
