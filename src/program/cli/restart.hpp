#pragma once

#include "cli/connect.hpp"
#include "operate/rolling_restart.hpp"

namespace tw::cli {

/// What `restart` and `upgrade` have in common.
struct RollingCommand {
  ConnectOptions connect;
  operate::RestartOptions restart{.progress = remark};
  std::string unit;

  void add_to(CLI::App& command);
  /// It stops at any sign of harm that was not there before.
  [[nodiscard]] operate::RestartResult run(client::Operator& federation) const;
};

void print_restarts(const operate::RestartResult& result, std::string_view way_back);
/// Throws CLI::RuntimeError unless all went well.
void exit_by(const operate::RestartResult& result);

}  // namespace tw::cli
