#include "folder/older_modules.hpp"

#include "base/scratch_directory.hpp"
#include "folder/files.hpp"
#include "module/load.hpp"

namespace tw::folder {
namespace {

void give_files(const std::filesystem::path& place, const module::Files& files) {
  for (const auto& [name, path] : files) {
    storage::make_directory((place / name).parent_path());
    write_file(place / name, module::content_of(path));
  }
}

/// Only its types tell which module it is a version of, so a copy is tried with the files of each. Returns
/// why it does not load, if it does not.
std::optional<std::string> complete_older_module(const std::filesystem::path& folder,
                                                 const StoredModule& older,
                                                 std::span<const PresentModule> present) {
  const std::filesystem::path place = module_path(folder, older.id);
  std::optional<std::string> failure;
  for (const auto& [declared, catalog] : present) {
    if (!module::is_python(declared.main)) continue;
    const module::Files lacking = module::files_to_give(module::read_kept(place), declared);
    const ScratchDirectory scratch;
    store_module(scratch.path(), older);
    give_files(module_path(scratch.path(), older.id), lacking);
    try {
      const abi::Catalog its = module::load_kept(module::read_kept(module_path(scratch.path(), older.id)));
      const auto is_shared = [&catalog = catalog](const auto& type) {
        return catalog.find(type->info().name) != nullptr;
      };
      if (std::ranges::none_of(its.types, is_shared)) continue;
    } catch (const Error& error) {
      failure = error.what();
      continue;
    }
    give_files(place, lacking);
    return std::nullopt;
  }
  return failure;
}

}  // namespace

std::vector<std::string> complete_older_modules(const std::filesystem::path& folder,
                                                std::span<const PresentModule> present) {
  std::vector<std::string> lines;
  for (const CodeId code : stored_codes(folder)) {
    if (!exists(module_path(folder, code) / module::python_name)) continue;
    const std::optional<StoredModule> older = read_module(folder, code);
    if (const auto failure = older ? complete_older_module(folder, *older, present) : std::nullopt) {
      lines.push_back(fmt::format(
          "the earlier module {} no longer loads. If a federate waits for it, use `tagwarden mend`: {}",
          code_name(code), *failure));
    }
  }
  return lines;
}

}  // namespace tw::folder
