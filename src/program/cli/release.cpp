#include "base/error.hpp"
#include "base/text.hpp"
#include "cli/connect.hpp"
#include "client/operator.hpp"

namespace tw::cli {
namespace {

struct ReleaseOptions {
  ConnectOptions connect;
  std::string pattern;
  bool json = false;
};

void release(const ReleaseOptions& options) {
  client::Operator federation = options.connect.as_operator();
  const std::vector<client::Operator::Released> released = federation.release(options.pattern);
  if (released.empty()) throw Error("{} is not in quarantine", options.pattern);
  nlohmann::ordered_json result{{"released", nlohmann::ordered_json::array()},
                                {"quarantined", nlohmann::ordered_json::array()}};
  for (const auto& [name, again] : released) {
    if (again) {
      remark(fmt::format("{} is in quarantine again, at {}: {}", name, to_text(again->tag), again->reason));
      result["quarantined"].push_back(
          {{"federate", name}, {"tag", tag_json(again->tag)}, {"reason", again->reason}});
    } else {
      result["released"].push_back(name);
      if (!options.json) fmt::print("released {}\n", name);
    }
  }
  if (options.json) fmt::print("{}\n", json_line(result));
  if (!result["quarantined"].empty()) throw CLI::RuntimeError(1);
}

}  // namespace

void add_release(CLI::App& app) {
  const auto options = std::make_shared<ReleaseOptions>();
  CLI::App& command = *app.add_subcommand("release", "Let a quarantined federate try again");
  command.add_option("federate", options->pattern, "Its name, or a pattern such as 'guard[0..9]'")
      ->required();
  command.add_flag("--json", options->json, "Print the result as JSON");
  options->connect.add_to(command, "5s", "How long to wait for each answer");
  command.footer(
      "It goes on with the inputs that were kept for it, and with the same code and params. To give it\n"
      "others, use `tagwarden mend`.\n\n"
      "Example: tagwarden release 'guard[7]' --cluster cluster.toml\n\n"
      "Exit codes: 0 released; 1 not in quarantine, or in it again; 2 its shard is unavailable, or it was "
      "not seen to "
      "go on.");
  set_client_callback(command, [options] { release(*options); });
}

}  // namespace tw::cli
