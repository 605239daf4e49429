#include "node/node.hpp"

#include "base/error.hpp"
#include "cli/arithmetic.hpp"
#include "cli/descriptors.hpp"
#include "cli/run_options.hpp"
#include "gather/usage.hpp"
#include "node/container_init.hpp"
#include "node/join.hpp"
#include "node/peer_modules.hpp"

namespace tw::cli {

void add_node(CLI::App& app) {
  const auto options = std::make_shared<node::Options>();
  CLI::App& command = *app.add_subcommand(
      "node", "Run one node of a federation that init has created, or a new node that apply adds");
  CLI::Option* file = add_federation_options(command, options->federation, options->data)
                          ->required(false)
                          ->description("A federation file, to migrate a folder from before version 0.5.0");
  command
      .add_option("--module", options->modules,
                  "In place of the file, or for --stand-in-for; may be repeated")
      ->allow_extra_args(false)
      ->type_name("FILE")
      ->excludes(file);
  command.add_option("--name", options->name, "Which of the cluster's nodes this is")
      ->required()
      ->type_name("NODE");
  command.add_option("--cluster", options->cluster, "The cluster file [DIR/cluster.toml]")->type_name("FILE");
  command.add_option("--keys", options->keys, "The folder of keys [keys, beside the cluster file]")
      ->type_name("DIR");
  command.add_option("--listen", options->listen, "The address to listen on [the cluster file's]")
      ->type_name("HOST");
  command
      .add_option("--vm-clock", options->vm_clock,
                  "The device that tells of a snapshot's return [/dev/vmclock0]")
      ->check(CLI::ExistingPath)
      ->type_name("FILE");
  command.add_flag("--vouch", options->vouch, "Declare that this disk has lost nothing that it had synced");
  add_stand_in_option(command, options->stands_in_for);
  add_duration_option(command, "--stop-at", options->stop_at, "Stop at this tag; give every node the same");
  add_duration_option(command, "--resume-at", options->resume_at,
                      "After a stop, timers tick again from this tag; give every node the same");
  add_duration_option(command, "--ahead", options->ahead,
                      "Go by a time that is this far ahead of the clock; give every node the same");
  add_no_realtime_flag(command, options->realtime);
  command.add_flag("--quiet", options->quiet, "Log only warnings and errors");
  CLI::Option* measure = command.add_flag("--measure", options->measure,
                                          "Record release times and resources in the folder, for sum-up");

  const std::string group = "For rehearsals and supervisors";
  command
      .add_option("--fault", options->faults,
                  "A cut, delay, loss, skew, drift, sync or late federates, as for up")
      ->type_name("SPEC")
      ->allow_extra_args(false)
      ->group(group);
  command.add_option("--releases", options->releases, "Record when budgeted work is released")
      ->type_name("DIR")
      ->excludes(measure)
      ->group(group);
  command.add_option("--bookmarks", options->bookmarks, "Trim nothing that up --verify has yet to read")
      ->type_name("FILE")
      ->group(group);
  command.add_option("--status-fd", options->status_fd, "Report to the parent process, and die with it")
      ->type_name("FD")
      ->group(group);

  command.footer(R"(A node runs the modules in its folder. No start brings code: `tagwarden apply` does.

Example: tagwarden node --cluster cluster.toml --name quay

Exit codes: 0 after a stop, SIGTERM, SIGHUP or Ctrl-C; 1 it could not start, or a shard halted;
3 as 1, but the federation has stopped, so it must not be restarted.)");
  command.callback([options] {
    if (!options->stands_in_for.empty() && options->federation.empty() && options->modules.empty())
      throw CLI::RequiredError("with --stand-in-for, --module");
    const bool supervised = options->status_fd || std::getenv("NOTIFY_SOCKET") != nullptr;
    node::keep_container_until_devices_stop(options->data / options->name, supervised);
    discard_closed_output();
    if (options->cluster.empty()) options->cluster = options->data / "cluster.toml";
    node::join_if_new(*options);
    node::await_own_modules(*options);
    compute_as_in(options->data / options->name);
    if (options->measure) options->releases = gather::releases_in(options->data / options->name);
    if (const int code = node::run(*options)) throw CLI::RuntimeError(code);
  });
}

}  // namespace tw::cli
