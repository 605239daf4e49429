#include <limits>

#include "cli/connect.hpp"
#include "client/status_json.hpp"
#include "operate/status_text.hpp"

namespace tw::cli {
namespace {

constexpr std::size_t lines_in_a_list = 20;

struct StatusOptions {
  ConnectOptions connect;
  bool all = false;
  bool json = false;
};

void status(const StatusOptions& options) {
  client::Operator federation = options.connect.as_operator();
  const client::Survey survey = federation.survey();
  if (options.json) {
    fmt::print("{}\n", json_line(client::status_json(federation, survey)));
  } else {
    const std::size_t most = options.all ? std::numeric_limits<std::size_t>::max() : lines_in_a_list;
    fmt::print("{}", operate::status_text(survey, most,
                                          std::bind_front(&client::Operator::federate_name, &federation)));
  }
  if (!survey.healthy()) throw CLI::RuntimeError(exit_unavailable);
}

}  // namespace

void add_status(CLI::App& app) {
  const auto options = std::make_shared<StatusOptions>();
  CLI::App& command =
      *app.add_subcommand("status", "Show nodes, copies, lag, backlog and skew, and what is safe to restart");
  command.add_flag("--all", options->all, "List every node and shard, and not only the worst 20");
  command.add_flag("--json", options->json, "Print all of it as JSON");
  options->connect.add_to(command, "3s", "A node that is silent this long counts as unreachable");
  command.footer(
      R"(LAG is how long a shard's oldest event has been due. BACKLOG is the log entries that its slowest reader has
yet to take. TIMEOUTS and TARDY count from when its leader took over. A copy with ! is not current.

Example: tagwarden status --cluster cluster.toml

Exit codes: 0 healthy; 1 an error; 2 a node is unreachable, a copy is not current or has no room, a federate
is in quarantine, or a clock is past max_skew.)");
  set_client_callback(command, [options] { status(*options); });
}

}  // namespace tw::cli
