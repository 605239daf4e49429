#pragma once

#include <CLI/App.hpp>
#include <CLI/Config.hpp>
#include <CLI/Formatter.hpp>

namespace tw::cli {

// Each command adds itself as a subcommand whose callback does the work. A callback reports a failure by
// throwing: tw::Error to print a cause and exit with 1, or CLI::RuntimeError to exit with a code of its own.

void add_new(CLI::App& app);
void add_doctor(CLI::App& app);
void add_check(CLI::App& app);
void add_publish(CLI::App& app);
void add_tail(CLI::App& app);
void add_mqtt(CLI::App& app);
void add_stop(CLI::App& app);
void add_status(CLI::App& app);
void add_why(CLI::App& app);
void add_drain(CLI::App& app);
void add_recover(CLI::App& app);
void add_restart(CLI::App& app);
void add_upgrade(CLI::App& app);
void add_release(CLI::App& app);
void add_mend(CLI::App& app);
void add_fleet(CLI::App& app);
void add_force_off(CLI::App& app);
void add_readmit(CLI::App& app);
void add_apply(CLI::App& app);
void add_plan(CLI::App& app);
void add_types(CLI::App& app);
void add_verify(CLI::App& app);
void add_history(CLI::App& app);
void add_mark(CLI::App& app);
void add_incidents(CLI::App& app);
void add_replay(CLI::App& app);
void add_certify(CLI::App& app);
void add_pack(CLI::App& app);
void add_init(CLI::App& app);
void add_node(CLI::App& app);
void add_sum_up(CLI::App& app);
void add_merge(CLI::App& app);
void add_up(CLI::App& app);
void add_change(CLI::App& app);
void add_backup(CLI::App& app);
void add_restore(CLI::App& app);

}  // namespace tw::cli
