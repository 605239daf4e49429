#include "launch/up.hpp"

#include "cli/arithmetic.hpp"
#include "cli/descriptors.hpp"
#include "cli/run_options.hpp"

namespace tw::cli {

void add_up(CLI::App& app) {
  const auto options = std::make_shared<launch::Options>();
  CLI::App& command = *app.add_subcommand("up", "Run a whole cluster on this machine");
  add_federation_options(command, options->federation, options->data);
  command.add_option("--nodes", options->nodes, "How many node processes [1, or as before]")
      ->check(CLI::Range(1, 256));
  command
      .add_option("--copies", options->copies,
                  "Copies of each shard, as far as there are nodes [3, or as before]")
      ->check(CLI::IsMember({1, 2, 3, 5}));
  command.add_option("--racks", options->racks, "Deal the nodes into this many racks [none, or as before]")
      ->check(CLI::Range(3, 256));
  command
      .add_option("--threads", options->threads,
                  "Threads of each node for shards with deadlines [as the work needs, or as before]")
      ->check(CLI::Range(1, 16));
  add_duration_option(command, "--start-in", options->start_in,
                      "Leave clients this long to connect before the run begins [0s]");
  add_duration_option(command, "--hop", options->hop, "A commit and a crossing, at p99 [4ms, or as before]");
  add_duration_option(command, "--for", options->run_for, "Stop after this long [at Ctrl-C]");
  command
      .add_option("--fault", options->faults,
                  "A fault to rehearse, such as at=5s,node=1,kill=2s; may be repeated")
      ->type_name("SPEC")
      ->allow_extra_args(false);
  command.add_flag("--verify", options->verify, "Check every message of the run against the promises");
  command.add_option("--report", options->report, "Write the run's figures as JSON")->type_name("FILE");
  add_duration_option(command, "--stop-timeout", options->stop_timeout,
                      "How long a stop may take before the federation is suspended [20s]");
  add_stand_in_option(command, options->stands_in_for);
  add_no_realtime_flag(command, options->realtime);
  command.add_flag("--verbose", options->verbose, "Show all that the nodes log");
  command.footer(R"(Example: tagwarden up examples/hello/federation.toml --nodes 3 --for 10s

Exit codes: 0 stopped cleanly; 1 it could not start, a node failed, or --verify found a violation;
2 suspended or ended as an outage, and the next run goes on.)");
  command.callback([options] {
    discard_closed_output();
    compute_as_in(options->data);
    if (const int code = launch::up(*options)) throw CLI::RuntimeError(code);
  });
}

}  // namespace tw::cli
