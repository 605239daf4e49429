#include <limits>

#include "apply/shipping.hpp"
#include "cli/connect.hpp"
#include "health/status_json.hpp"
#include "health/status_text.hpp"

namespace tw::cli {
namespace {

constexpr std::size_t lines_in_a_list = 20;

struct StatusOptions {
  ConnectOptions connect;
  bool all = false;
  bool json = false;
  bool copies = false;
  std::string disk_of;
};

/// Names each only copy that the disk in question may hold, and returns whether there is any.
bool warn_of_only_copies(const client::Survey& survey, const std::string& disk_of) {
  const auto is_named = [&](const client::NodeState& node) { return node.entry.name == disk_of; };
  if (!disk_of.empty() && std::ranges::none_of(survey.nodes, is_named))
    throw Error("there is no node \"{}\"; `tagwarden status --all` lists them", disk_of);
  if (disk_of.empty() && survey.nodes.size() == 1) return false;
  bool any = false;
  for (ShardId shard = 0; shard < survey.shards.size(); ++shard) {
    const std::vector<client::CopyState>& copies = survey.shards[shard].copies;
    const client::NodeState& node = survey.nodes[copies.front().node];
    if (copies.size() > 1 || (!disk_of.empty() && !is_named(node))) continue;
    fmt::print(stderr, "{} has the only copy of shard {}, which would be lost with its disk\n",
               node.entry.name, shard);
    any = true;
  }
  if (any && disk_of.empty()) fmt::print(stderr, "Ask about another node's disk with --disk-of NODE.\n");
  return any;
}

bool could_lose_a_disk(const client::Survey& survey, const StatusOptions& options) {
  if (warn_of_only_copies(survey, options.disk_of) ||
      !std::ranges::all_of(survey.shards, &client::ShardState::copies_current))
    return false;
  const std::vector<std::string> missing =
      apply::Nodes{survey, options.connect.identity(), options.connect.timeout()}.find_missing_modules();
  for (const std::string& line : missing) remark(line);
  return missing.empty();
}

void status(const StatusOptions& options) {
  client::Operator federation = options.connect.as_operator();
  const client::Survey survey = federation.survey();
  const health::FederateName names = std::bind_front(&client::Operator::federate_name, &federation);
  const health::Verdict verdict = health::judge(survey, names);
  if (options.json) {
    fmt::print("{}\n", json_line(health::status_json(survey, verdict, names)));
  } else {
    const std::size_t most = options.all ? std::numeric_limits<std::size_t>::max() : lines_in_a_list;
    fmt::print("{}", health::status_text(survey, verdict, names, most));
  }
  if (!(options.copies ? could_lose_a_disk(survey, options) : verdict.healthy()))
    throw CLI::RuntimeError(exit_unavailable);
}

}  // namespace

void add_status(CLI::App& app) {
  const auto options = std::make_shared<StatusOptions>();
  CLI::App& command = *app.add_subcommand(
      "status", "Say whether the work that is owed is being done, and what is safe to restart");
  command.add_flag("--all", options->all, "List every node and shard, and not only the worst 20");
  command.add_flag("--json", options->json, "Print all of it as JSON");
  CLI::Option* const copies = command.add_flag(
      "--copies", options->copies, "Exit with 0 if any one disk could go with no loss, healthy or not");
  command.add_option("--disk-of", options->disk_of, "With --copies: ask only about this node's disk")
      ->type_name("NODE")
      ->needs(copies);
  options->connect.add_to(command, "3s", "A node that is silent this long counts as unreachable");
  command.footer(
      R"(LAG is how long a shard's oldest event has been due. BACKLOG is the log entries that its slowest reader has
yet to take. TIMEOUTS and TARDY count from when its leader took over. A copy with ! is not current.

Example: tagwarden status --cluster cluster.toml

Exit codes: 0 healthy; 1 an error; 2 not healthy: each cause is under TROUBLE, with what to do.)");
  set_client_callback(command, [options] { status(*options); });
}

}  // namespace tw::cli
