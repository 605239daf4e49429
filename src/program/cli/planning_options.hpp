#pragma once

// Options that `check`, `plan`, `types` and `doctor` share.

#include <string>

#include "cli/command.hpp"
#include "config/limits.hpp"
#include "config/load.hpp"

namespace tw::cli {

struct PlanningOptions {
  std::string file;
  std::string cluster_file;
  std::uint32_t nodes = 1;
  bool json = false;
};

/// Throws Error.
inline Cluster cluster_of(const PlanningOptions& options) {
  return options.cluster_file.empty() ? config::local_cluster(options.nodes)
                                      : config::read_cluster(options.cluster_file);
}

inline void add_file_options(CLI::App& command, PlanningOptions& options) {
  command.add_option("file", options.file, "The federation file")->required()->type_name("FILE");
  CLI::Option* cluster =
      command.add_option("--cluster", options.cluster_file, "The cluster file to plan for")
          ->type_name("FILE");
  command.add_option("--nodes", options.nodes, "Plan for this many local nodes instead")
      ->check(CLI::Range(1U, config::limits::nodes))
      ->capture_default_str()
      ->excludes(cluster);
}

inline void add_planning_options(CLI::App& command, PlanningOptions& options) {
  add_file_options(command, options);
  command.add_flag("--json", options.json, "Print the result as JSON");
}

}  // namespace tw::cli
