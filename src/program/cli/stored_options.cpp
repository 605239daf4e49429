#include "cli/stored_options.hpp"

#include "config/select.hpp"
#include "plan/lookup.hpp"

namespace tw::cli {

void add_folders(CLI::App& command, std::vector<std::filesystem::path>& folders) {
  command.add_option("folders", folders, "A node's data folder, or one that holds nodes' folders")
      ->type_name("DIR")
      ->required();
}

void add_federates(CLI::App& command, std::vector<std::string>& patterns) {
  command.add_option("--federate", patterns, "Only these, such as ledger or 'guard[0..9]'; may be repeated")
      ->type_name("PATTERN")
      ->allow_extra_args(false);
}

std::vector<bool> choose_federates(const Plan& plan, const std::vector<std::string>& patterns) {
  if (patterns.empty()) return std::vector<bool>(plan.placements.size(), true);
  return config::select_any(plan::federate_names(plan), patterns);
}

}  // namespace tw::cli
