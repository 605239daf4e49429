#include "operate/upgrade.hpp"

#include "base/printable.hpp"
#include "cli/output.hpp"
#include "cli/restart.hpp"

namespace tw::cli {
namespace {

struct UpgradeOptions {
  RollingCommand rolling;
  bool finish = false;
  bool dry_run = false;
};

[[noreturn]] void give_up(std::string_view headline, const std::vector<std::string>& reasons) {
  fmt::print("{}:\n", headline);
  print_reasons(reasons);
  throw CLI::RuntimeError(exit_unavailable);
}

void finish_upgrade(client::Operator& federation, const UpgradeOptions& options) {
  const auto [level, has_begun, obstacles] =
      operate::finish_upgrade(federation, options.rolling.restart.limit, options.dry_run);
  if (obstacles.empty())
    return fmt::print("level {} {}\n", level, options.dry_run ? "can be put in force" : "is in force");
  give_up(has_begun ? "the finish has begun, so no node can go back. Run it again once this is mended"
                    : "nothing was changed",
          obstacles);
}

void tell_what_is_left(const client::Survey& survey) {
  const std::optional<std::uint32_t> level = survey.level();
  if (!level || !survey.may_rise()) return;
  fmt::print(
      "Level {} stays in force, and the earlier version can be put back, until `tagwarden upgrade "
      "--finish`.\n",
      *level);
}

void upgrade(UpgradeOptions& options) {
  client::Operator federation = options.rolling.connect.as_operator();
  if (options.finish) return finish_upgrade(federation, options);
  operate::RestartOptions& restart = options.rolling.restart;
  const operate::UpgradePlan plan = operate::plan_upgrade(federation, restart.nodes);
  restart.nodes.clear();
  for (const auto& [node, from, to] : plan.steps) {
    fmt::print("{}: {} -> {}\n", node, printable_lines(from.version), printable_lines(to.version));
    restart.nodes.push_back(node);
  }
  if (!plan.pauses.empty()) fmt::print("These shards will pause while their node restarts:\n");
  for (const std::string& pause : plan.pauses) fmt::print("  {}\n", printable_lines(pause));
  if (!plan.obstacles.empty()) give_up("nothing was changed", plan.obstacles);
  if (plan.steps.empty()) {
    fmt::print("no node has another program installed than the one that it runs\n");
  } else if (options.dry_run) {
    return;
  } else if (!plan.pauses.empty() && !restart.allow_outage) {
    give_up("nothing was changed", {"--allow-outage accepts those pauses"});
  } else {
    flush_output();
    restart.installed = true;
    const operate::RestartResult result = options.rolling.run(federation);
    print_restarts(result, "To go back, install the earlier version and upgrade again.");
    exit_by(result);
  }
  tell_what_is_left(federation.survey());
}

}  // namespace

void add_upgrade(CLI::App& app) {
  const auto options = std::make_shared<UpgradeOptions>();
  CLI::App& command = *app.add_subcommand(
      "upgrade", "Move the nodes to the installed version of Tagwarden, while the federation runs");
  options->rolling.add_to(command);
  command.add_flag("--finish", options->finish, "Put the new version's level in force. There is no way back")
      ->excludes("--node")
      ->excludes("--systemd");
  command.add_flag("--dry-run", options->dry_run, "Only say what it would do");
  command.footer(
      R"(Install the packages on the hosts first. Each node whose program has been replaced is then restarted as by
`tagwarden restart`. Until --finish, the nodes store and send only what the earlier version can read, so
installing that and running this command again takes them back.

Example: tagwarden upgrade --cluster cluster.toml
         tagwarden upgrade --cluster cluster.toml --finish

Exit codes: 0 done; 1 an error; 2 it was refused, or stopped at a node that was not safe to restart or did not
return, or at a sign of harm.)");
  set_client_callback(command, [options] { upgrade(*options); });
}

}  // namespace tw::cli
