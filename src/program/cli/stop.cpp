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
  bool as_outage = false;
  bool json = false;
};

void print(const client::StopResult& result) {
  const std::string tag = to_text(result.tag);
  switch (result.ending) {
    case protocol::Ending::complete:
      return fmt::print("stopped at {}\n", tag);
    case protocol::Ending::awaits_clients:
      fmt::print("stopped at {}; what waits for a client goes on waiting after the next start\n", tag);
      break;
    case protocol::Ending::suspended:
      fmt::print("suspended before {} was complete; nothing saved is lost, and the next start goes on\n",
                 tag);
      break;
    case protocol::Ending::outage:
      fmt::print("ended as an outage; nothing saved is lost, and at the next start timers catch up\n");
      break;
    case protocol::Ending::called_off:
      fmt::print("called off, since a shard that must agree to a stop did not; the federation goes on\n");
  }
  print_reasons(result.obstacles);
}

void stop(const StopCommandOptions& options) {
  client::StopOptions request{.timeout = options.connect.timeout(),
                              .as_outage = options.as_outage,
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
  const bool took_place = result.ending >= protocol::Ending::suspended;
  if (took_place && request.at && result.tag != *request.at) {
    remark(fmt::format("a shard had passed {}, or another stop chose another tag", to_text(*request.at)));
  }
  for (const std::string& node : result.remaining) remark(fmt::format("{} may still be running", node));
  for (const std::string& node : result.untraceable) {
    remark(fmt::format(
        "{} is not at its known address. It has no shards, so only --cluster can tell whether it has moved",
        node));
  }
  if (options.json) {
    fmt::print("{}\n", json_line(nlohmann::ordered_json{{"result", result.word()},
                                                        {"tag", took_place ? tag_json(result.tag) : nullptr},
                                                        {"obstacles", result.obstacles},
                                                        {"remaining", result.remaining}}));
  } else {
    print(result);
  }
  if (result.ending == protocol::Ending::called_off) {
    std::fflush(stdout);
    remark(
        "bring that shard back and stop again, or end the nodes with --as-outage: timers then make up the "
        "pause's ticks at the next start");
  }
  if (!result.succeeded() || !result.remaining.empty()) throw CLI::RuntimeError(exit_unavailable);
}

}  // namespace

void add_stop(CLI::App& app) {
  const auto options = std::make_shared<StopCommandOptions>();
  CLI::App& command =
      *app.add_subcommand("stop", "Bring every federate to one tag, then have the nodes exit");
  command.add_option("--at", options->at, "Stop at this tag, such as 90s, or later if it has passed")
      ->type_name("TAG");
  command.add_flag("--as-outage", options->as_outage,
                   "If a shard cannot agree, end the nodes anyway; timers then catch up at the next start");
  command.add_flag("--json", options->json, "Print the result as JSON");
  options->connect.add_to(command, "10s", "Wait no more if no shard comes nearer to the stop for this long");
  command.footer(
      R"(Each shard that has a timer without `skip` must agree, and so must the one that decides stops. If one cannot,
the stop is called off, and the federation goes on. So it does if this command is interrupted. Otherwise the
nodes that can be reached exit, and it waits for that. Nothing saved is lost.
To take one node away and leave the rest running, use `drain`.

Example: tagwarden stop --cluster cluster.toml --timeout 30s

Exit codes: 0 stopped, though work may wait for a silent client; 1 an error; 2 no node answers, or one may still
be running, or it was called off, ended as an outage, or suspended with other work left.)");
  set_client_callback(command, [options] { stop(*options); });
}

}  // namespace tw::cli
