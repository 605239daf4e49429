#include "operate/drain.hpp"

#include "cli/connect.hpp"

namespace tw::cli {
namespace {

using Json = nlohmann::ordered_json;

struct DrainOptions {
  ConnectOptions connect;
  std::string node;
  Duration wait = std::chrono::seconds{30};
  bool undo = false;
  bool json = false;
};

void undo(client::Operator& federation, const DrainOptions& options) {
  const std::vector<std::string> obstacles = operate::undrain(federation, options.node, options.wait, remark);
  if (options.json) {
    fmt::print("{}\n", json_line(Json{{"node", options.node}, {"drained", false}, {"obstacles", obstacles}}));
  } else {
    fmt::print("{} is no longer drained, {}\n", options.node,
               obstacles.empty() ? "and leads its shards" : "but:");
    print_reasons(obstacles);
  }
  if (!obstacles.empty()) throw CLI::RuntimeError(exit_unavailable);
}

void drain(const DrainOptions& options) {
  client::Operator federation = options.connect.as_operator();
  if (options.undo) return undo(federation, options);
  const operate::DrainResult result = operate::drain(federation, options.node, options.wait, remark);
  if (options.json) {
    fmt::print("{}\n", json_line(Json{{"node", options.node},
                                      {"drained", true},
                                      {"may_stop", result.may_stop()},
                                      {"outages", result.outages},
                                      {"obstacles", result.obstacles}}));
  } else {
    fmt::print("{} is drained, {}\n", options.node,
               result.may_stop() ? "and may be stopped" : "but stopping it is NOT SAFE:");
    print_reasons(result.outages);
    print_reasons(result.obstacles);
    if (!result.outages.empty())
      fmt::print("Waiting will not help: such a shard stands still while the node is away.\n");
    fmt::print("It stays drained, through restarts too, until `tagwarden drain {} --undo`.\n", options.node);
  }
  if (!result.may_stop()) throw CLI::RuntimeError(exit_unavailable);
}

}  // namespace

void add_drain(CLI::App& app) {
  const auto options = std::make_shared<DrainOptions>();
  CLI::App& command =
      *app.add_subcommand("drain", "Move leadership off a node, and say when it may be stopped");
  command.add_option("node", options->node, "Its name in the cluster file")->required();
  command.add_flag("--undo", options->undo, "Let it lead again, and wait until it does");
  add_duration(command, "--wait", options->wait, "How long to wait for the shards to move");
  command.add_flag("--json", options->json, "Print the result as JSON");
  options->connect.add_to(command, "3s", "A node that is silent this long counts as unreachable");
  command.footer(R"(A drained node still keeps its copies, and leads a shard only if no other node can.

Example: tagwarden drain quay --cluster cluster.toml && ssh quay sudo reboot
         tagwarden drain quay --cluster cluster.toml --undo

Exit codes: 0 it may be stopped, or with --undo it leads again; 1 an error; 2 not yet, or never (a pinned
shard), or it does not answer.)");
  set_client_callback(command, [options] { drain(*options); });
}

}  // namespace tw::cli
