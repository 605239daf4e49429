#include "operate/recover.hpp"

#include <fmt/format.h>

#include "cli/connect.hpp"
#include "operate/text.hpp"

namespace tw::cli {
namespace {

struct RecoverOptions {
  ConnectOptions connect;
  std::vector<std::string> without;
  Duration wait = std::chrono::seconds{30};
  bool dry_run = false;
  bool json = false;
};

void print_vouches(const operate::Rescue& rescue, const client::Survey& survey,
                   const RecoverOptions& options) {
  if (rescue.vouches.empty()) return fmt::print("no disk needs a vouch\n");
  fmt::print("{} for these disks:\n", options.dry_run ? "this would vouch" : "vouching");
  for (const auto& [node, shards] : rescue.vouches) {
    fmt::print("  {}: shard{} {}\n", survey.nodes[node].entry.name, shards.size() > 1 ? "s" : "",
               fmt::join(shards, ", "));
  }
  fmt::print("If one of them was put back from an older copy, what only it and {} had saved is lost.\n",
             fmt::join(options.without, " or "));
}

void recover(const RecoverOptions& options) {
  client::Operator federation = options.connect.as_operator();
  const client::Survey survey = federation.survey();
  const operate::Rescue rescue = operate::plan_rescue(survey, options.without);
  if (!options.json) print_vouches(rescue, survey, options);
  std::vector<std::string> waiting = rescue.beyond_help;
  if (!options.dry_run)
    std::ranges::move(operate::carry_out(rescue, federation, survey, options.wait),
                      std::back_inserter(waiting));
  if (options.json) {
    auto vouches = nlohmann::ordered_json::array();
    for (const auto& [node, shards] : rescue.vouches)
      vouches.push_back({{"node", survey.nodes[node].entry.name}, {"shards", shards}});
    fmt::print("{}\n", json_line(nlohmann::ordered_json{
                           {"dry_run", options.dry_run}, {"vouches", vouches}, {"waiting", waiting}}));
  } else if (!waiting.empty()) {
    fmt::print("a vouch does not end every wait:\n");
    print_reasons(waiting);
  } else if (!options.dry_run) {
    fmt::print("no shard waits for {}\n", fmt::join(options.without, " or "));
  }
  if (!waiting.empty()) throw CLI::RuntimeError(exit_unavailable);
}

}  // namespace

void add_recover(CLI::App& app) {
  const auto options = std::make_shared<RecoverOptions>();
  CLI::App& command =
      *app.add_subcommand("recover", "Let the shards that wait for a dead node go on without it");
  command.add_option("--without", options->without, "The node that is dead. May be repeated")
      ->type_name("NODE")
      ->allow_extra_args(false)
      ->required();
  command.add_flag("--dry-run", options->dry_run, "Only name the disks that it would vouch for");
  add_duration(command, "--wait", options->wait, "How long to wait for the shards to get leaders");
  command.add_flag("--json", options->json, "Print the result as JSON");
  options->connect.add_to(command, "3s", "A node that is silent this long counts as unreachable");
  command.footer(
      R"(After its host has started again, a copy cannot tell that its disk is current until both others have answered.
This command vouches for the disks of the copies that wait: you declare that they have lost nothing that they
had synced. Never use it if one of them was put back from a backup or a snapshot. No node is restarted.

Example: tagwarden recover --without quay --cluster cluster.toml --dry-run
         tagwarden recover --without quay --cluster cluster.toml

Exit codes: 0 no shard waits for that node, or none would; 1 an error, or the node is up; 2 some shard still
waits, or no node answers.)");
  set_client_callback(command, [options] { recover(*options); });
}

}  // namespace tw::cli
