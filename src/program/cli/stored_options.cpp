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
  const std::vector<std::string> names = plan::federate_names(plan);
  std::vector<bool> chosen(names.size(), patterns.empty());
  for (const std::string& pattern : patterns) {
    for (const std::uint32_t id : config::select(names, pattern)) chosen[id] = true;
  }
  return chosen;
}

}  // namespace tw::cli
