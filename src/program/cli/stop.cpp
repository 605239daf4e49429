#include "client/stop.hpp"

#include "base/error.hpp"
#include "base/text.hpp"
#include "cli/connect.hpp"
#include "config/json_input.hpp"

namespace tw::cli {
namespace {

struct StopCommandOptions {
  ConnectOptions connect;
  std::string at;
  bool json = false;
};

void print(const client::StopResult& result) {
  if (result.complete) return fmt::print("stopped at {}\n", to_text(result.tag));
  fmt::print("suspended before {} was complete; nothing saved is lost, and the next start goes on\n",
             to_text(result.tag));
  print_reasons(result.obstacles);
}

void stop(const StopCommandOptions& options) {
  client::StopOptions request{.timeout = options.connect.timeout(),
                              .await_exit = true,
                              .cluster_file = options.connect.named_addresses(),
                              .progress = remark,
                              .identity = options.connect.identity()};
  if (!options.at.empty()) request.at = config::parse_tag_text(options.at);
  // The file may be a pipe, so it is read once.
  std::vector<std::string> addresses;
  addresses.reserve(request.cluster_file.size());
  for (const auto& [node, address] : request.cluster_file) addresses.push_back(address);
  if (addresses.empty()) addresses = options.connect.addresses();
  const client::StopResult result = client::stop_federation(addresses, request);
  if (request.at && result.tag != *request.at) {
    remark(fmt::format("a shard had passed {}, or another stop chose another tag", to_text(*request.at)));
  }
  for (const std::string& node : result.remaining) remark(fmt::format("{} may still be running", node));
  for (const std::string& node : result.untraceable) {
    remark(fmt::format(
        "{} is not at its known address. It has no shards, so only --cluster can tell whether it has moved",
        node));
  }
  if (!result.recorded) {
    remark("the shard that decides stops was out of reach, so at the next start timers will catch up");
    if (result.ended_by)
      remark(
          fmt::format("to leave their ticks out, if no node still runs, start the nodes with --stopped-at {}",
                      to_text(*result.ended_by)));
  }
  if (options.json) {
    fmt::print("{}\n", json_line(nlohmann::ordered_json{{"result", result.complete ? "stopped" : "suspended"},
                                                        {"tag", tag_json(result.tag)},
                                                        {"obstacles", result.obstacles},
                                                        {"remaining", result.remaining}}));
  } else {
    print(result);
  }
  if (!result.complete || !result.remaining.empty()) throw CLI::RuntimeError(exit_unavailable);
}

}  // namespace

void add_stop(CLI::App& app) {
  const auto options = std::make_shared<StopCommandOptions>();
  CLI::App& command =
      *app.add_subcommand("stop", "Bring every federate to one tag, then have the nodes exit");
  command.add_option("--at", options->at, "Stop at this tag, such as 90s, or later if it has passed")
      ->type_name("TAG");
  command.add_flag("--json", options->json, "Print the result as JSON");
  options->connect.add_to(command, "10s", "Suspend if no shard comes nearer to the stop for this long");
  command.footer(
      R"(The nodes that can be reached exit, whether it has stopped or is suspended, and it waits for that. Nothing
saved is lost. If this command is interrupted, the federation goes on by itself within a few seconds.
To take one node away and leave the rest running, use `drain`.

Example: tagwarden stop --cluster cluster.toml --timeout 30s

Exit codes: 0 stopped; 1 an error; 2 no node answers, or one may still be running, or it is suspended because
a shard is unreachable or a federate still waits.)");
  set_client_callback(command, [options] { stop(*options); });
}

}  // namespace tw::cli
