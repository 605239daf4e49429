#include "folder/older_modules.hpp"

#include <set>
#include <sstream>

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

/// The strings in a Python file, but for those in sinks, whose files may be outputs in the node's folder.
std::set<std::string> strings_outside_sinks(const Bytes& source) {
  std::set<std::string> strings;
  std::istringstream lines{std::string{source.begin(), source.end()}};
  bool is_in_sink = false;
  for (std::string line; std::getline(lines, line);) {
    if (!line.empty() && std::isalpha(static_cast<unsigned char>(line.front())) != 0)
      is_in_sink = line.starts_with("class ") && line.find("Sink") != std::string::npos;
    for (const char quote : {'"', '\''}) {
      std::istringstream parts{line};
      std::string part;
      for (std::getline(parts, part, quote); !is_in_sink && std::getline(parts, part, quote) && !parts.eof();)
        strings.insert(part);
    }
  }
  return strings;
}

/// A handler that misses such a file may take a default, and so bill otherwise than it did.
void refuse_undeclared_files(const std::filesystem::path& place, const StoredModule& older,
                             const module::Declared& declared) {
  for (const auto& [file, content] : older.files) {
    if (!module::is_python(file)) continue;
    for (const std::string& text : strings_outside_sinks(content)) {
      const std::filesystem::path name = std::filesystem::path{text}.lexically_normal();
      const std::filesystem::path beside = declared.main.parent_path() / name;
      std::error_code none;
      const auto has_it = [&](std::string_view part) { return exists(place / part / name, none); };
      if (name.is_absolute() || text.starts_with("..") || name == declared.main.filename() ||
          declared.files.contains(name) || !is_regular_file(beside, none) ||
          std::ranges::any_of(std::array{module::companions, module::given_directory, module::own_data,
                                         module::data_directory},
                              has_it))
        continue;
      throw Error(
          "the earlier module {} names {}, and would no longer find it. Add it to `files` in the federation "
          "file. If "
          "no federate reads it, move it away for this once",
          code_name(older.id), beside.string());
    }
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
    refuse_undeclared_files(place, older, declared);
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
