#include "operate/why.hpp"

#include "cli/connect.hpp"

namespace tw::cli {
namespace {

struct WhyCommandOptions {
  ConnectOptions connect;
  std::string federate;
  operate::WhyOptions why;
  bool json = false;
};

void why(const WhyCommandOptions& options) {
  client::Operator federation = options.connect.as_operator();
  const operate::Diagnosis diagnosis = operate::why(federation, options.federate, options.why);
  fmt::print("{}", options.json ? json_line(to_json(diagnosis)) + '\n' : to_text(diagnosis));
  if (diagnosis.cause) throw CLI::RuntimeError(exit_unavailable);
}

}  // namespace

void add_why(CLI::App& app) {
  const auto options = std::make_shared<WhyCommandOptions>();
  CLI::App& command =
      *app.add_subcommand("why", "Follow who waits for whom, from one federate down to the cause");
  command.add_option("federate", options->federate, "Its name, such as ledger or 'guard[7]'")->required();
  add_duration(command, "--longer-than", options->why.longer_than, "A shorter wait is ordinary work");
  add_duration(command, "--recent", options->why.recent, "An older timeout or overrun is history");
  command.add_flag("--json", options->json, "Print the chain and the cause as JSON");
  options->connect.add_to(command, "3s", "A node that is silent this long counts as unreachable");
  command.footer(R"(It also explains a federate that is not blocked now, but has lately timed out an input.

Example: tagwarden why ledger --cluster cluster.toml

Exit codes: 0 nothing holds it up; 1 an error, such as an unknown name; 2 something does, or no node answers.)");
  set_client_callback(command, [options] { why(*options); });
}

}  // namespace tw::cli
