#include <limits>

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
};

void status(const StatusOptions& options) {
  client::Operator federation = options.connect.as_operator();
  const client::Survey survey = federation.survey();
  const health::FederateName names = std::bind_front(&client::Operator::federate_name, &federation);
  const health::Verdict verdict = health::judge(survey, names);
  if (options.json) {
    fmt::print("{}\n", json_line(health::status_json(survey, verdict, names)));
  } else {
    const std::size_t most = options.all ? std::numeric_limits<std::size_t>::max() : lines_in_a_list;
    fmt::print("{}", health::status_text(survey, verdict, most));
  }
  if (!(options.copies ? survey.copies_current() : verdict.healthy()))
    throw CLI::RuntimeError(exit_unavailable);
}

}  // namespace

void add_status(CLI::App& app) {
  const auto options = std::make_shared<StatusOptions>();
  CLI::App& command = *app.add_subcommand(
      "status", "Say whether the work that is owed is being done, and what is safe to restart");
  command.add_flag("--all", options->all, "List every node and shard, and not only the worst 20");
  command.add_flag("--json", options->json, "Print all of it as JSON");
  command.add_flag("--copies", options->copies, "Exit with 0 if every copy is current, healthy or not");
  options->connect.add_to(command, "3s", "A node that is silent this long counts as unreachable");
  command.footer(
      R"(LAG is how long a shard's oldest event has been due. BACKLOG is the log entries that its slowest reader has
yet to take. TIMEOUTS and TARDY count from when its leader took over. A copy with ! is not current.

Example: tagwarden status --cluster cluster.toml

Exit codes: 0 healthy; 1 an error; 2 not healthy: each cause is under TROUBLE, with what to do.)");
  set_client_callback(command, [options] { status(*options); });
}

}  // namespace tw::cli
