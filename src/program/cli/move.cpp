#include "cli/connect.hpp"
#include "operate/moves.hpp"
#include "operate/text.hpp"

namespace tw::cli {
namespace {

using Json = nlohmann::ordered_json;

struct Options {
  ConnectOptions connect;
  operate::MoveOptions move{.limit = std::chrono::seconds{60}, .progress = remark};
  bool back = false;
  bool vouch = false;
  bool json = false;
};

void print(const Options& options, const operate::MoveResult& result) {
  if (options.json) {
    Json moved = Json::array();
    for (const auto& [shard, from, to] : result.moved)
      moved.push_back({{"shard", shard}, {"from", from}, {"to", to}});
    fmt::print("{}\n", json_line(Json{
                           {"node", options.move.node}, {"moved", moved}, {"obstacles", result.obstacles}}));
  } else {
    fmt::print("{} {} {}{}\n", operate::count_of(result.moved.size(), "shard"),
               options.back ? "moved back to" : "moved off", options.move.node,
               result.obstacles.empty() ? "" : ", but NOT ALL:");
    print_reasons(result.obstacles);
  }
  if (!result.obstacles.empty()) throw CLI::RuntimeError(exit_unavailable);
}

CLI::App& add_command(CLI::App& app, const std::string& name, const std::string& help, Options& options) {
  CLI::App& command = *app.add_subcommand(name, help);
  command.add_option("node", options.move.node, "Its name in the cluster file")->required();
  command.add_option("--to", options.move.to, "The node to move them to [the nearby one with least to do]");
  add_duration(command, "--wait", options.move.limit, "How long to wait for each copy");
  command.add_flag("--json", options.json, "Print the result as JSON");
  options.connect.add_to(command, "3s", "A node that is silent this long counts as unreachable");
  return command;
}

}  // namespace

void add_move(CLI::App& app) {
  const auto options = std::make_shared<Options>();
  CLI::App& command =
      add_command(app, "move", "Move a node's copies to other nodes, while they run", *options);
  command.add_option("--shard", options->move.shards, "Only its copy of this shard; may be repeated")
      ->allow_extra_args(false);
  command.add_flag("--back", options->back, "Give the node back the copies that were planned for it")
      ->excludes("--to");
  command.footer(
      R"(Copies move one at a time. Until the new one has caught up, its shard has two. A node that is drained is
given none.

Example: tagwarden drain quay --cluster cluster.toml && tagwarden move quay --cluster cluster.toml

Exit codes: 0 all have moved; 1 an error; 2 not all: each cause is listed.)");
  set_client_callback(command, [options] {
    client::Operator federation = options->connect.as_operator();
    print(*options, (options->back ? operate::move_back : operate::move_away)(federation, options->move));
  });
}

void add_lost(CLI::App& app) {
  const auto options = std::make_shared<Options>();
  CLI::App& command =
      add_command(app, "lost", "Declare a node lost, and build its copies anew on other nodes", *options);
  command.add_flag(
      "--vouch", options->vouch,
      "Copies that have restarted stop waiting for it. If the disk of one is old, as from a backup, "
      "saved messages may be lost");
  command.footer(
      R"(Shards that have a leader do this by themselves, after the cluster file's repair_after. If the node returns,
its copies are fenced, and it deletes them.

Example: tagwarden lost quay --cluster cluster.toml

Exit codes: 0 it has no copy any more; 1 an error, or it answers; 2 not all have moved: each cause is listed.)");
  set_client_callback(command, [options] {
    client::Operator federation = options->connect.as_operator();
    print(*options, operate::declare_lost(federation, options->move, options->vouch));
  });
}

}  // namespace tw::cli
