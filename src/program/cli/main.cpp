#include <fmt/core.h>

#include "base/printable.hpp"
#include "cli/command.hpp"
#include "cli/descriptors.hpp"
#include "cli/output.hpp"
#include "cli/simulate.hpp"
#include "node/fail_safe_process.hpp"
#include "node/installed.hpp"
#include "os/cut_files.hpp"
#include "os/stacks.hpp"

int main(int argc, char** argv) {
  tw::cli::fill_standard_streams();
  tw::os::name_files_that_are_cut_short();
  tw::os::guard_thread_stacks();
  CLI::App app{"Runs federations of deterministic programs in logical order, with bounded waits and a log.",
               "tagwarden"};
  app.set_version_flag("--version", tw::own_build().version);
  app.add_flag_callback("--levels", [] { throw CLI::CallForVersion(tw::node::describe_own_build(), 0); })
      ->group("");
  // Requiring one would hide the word that was mistyped.
  app.require_subcommand(0, 1);
  tw::cli::add_new(app);
  tw::cli::add_doctor(app);
  tw::cli::add_check(app);
  tw::cli::add_publish(app);
  tw::cli::add_tail(app);
  tw::cli::add_mqtt(app);
  tw::cli::add_stop(app);
  tw::cli::add_status(app);
  tw::cli::add_why(app);
  tw::cli::add_apply(app);
  tw::cli::add_drain(app);
  tw::cli::add_recover(app);
  tw::cli::add_restart(app);
  tw::cli::add_upgrade(app);
  tw::cli::add_release(app);
  tw::cli::add_mend(app);
  tw::cli::add_fleet(app);
  tw::cli::add_force_off(app);
  tw::cli::add_readmit(app);
  tw::cli::add_plan(app);
  tw::cli::add_types(app);
  tw::cli::add_verify(app);
  tw::cli::add_history(app);
  tw::cli::add_mark(app);
  tw::cli::add_incidents(app);
  tw::cli::add_replay(app);
  tw::cli::add_certify(app);
  tw::cli::add_pack(app);
  tw::cli::add_init(app);
  tw::cli::add_node(app);
  tw::cli::add_sum_up(app);
  tw::cli::add_merge(app);
  tw::cli::add_up(app);
  tw::cli::add_simulate(app);
  tw::cli::add_change(app);
  tw::cli::add_backup(app);
  tw::cli::add_restore(app);
  app.footer(
      "`tagwarden COMMAND --help` gives an example. Every command exits with 0 if all is well, with 1 for a\n"
      "mistake or a failure, and with 2 if the federation is out of reach or unwell, a change is refused, "
      "or\n"
      "a host is not fit.");

  try {
    if (argc > 0 && std::string_view{argv[0]} == tw::node::fail_safe_process_name)
      return tw::node::run_fail_safe_process();
    app.parse(argc, argv);
    if (app.get_subcommands().empty()) {
      fmt::print(stderr, "{}", app.help());
      return 1;
    }
    tw::cli::flush_output();
  } catch (const CLI::RuntimeError& outcome) {
    return outcome.get_exit_code();
  } catch (const CLI::ParseError& error) {
    return std::min(app.exit(error), 1);
  } catch (const std::exception& error) {
    fmt::print(stderr, "tagwarden: {}\n", tw::printable_lines(error.what()));
    return 1;
  }
  return 0;
}
