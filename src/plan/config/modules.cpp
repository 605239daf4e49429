#include "config/modules.hpp"

#include <fmt/format.h>

#include "base/installation.hpp"
#include "config/limits.hpp"
#include "config/load.hpp"
#include "config/read_file.hpp"
#include "module/load.hpp"

namespace tw::config {
namespace {

namespace fs = std::filesystem;

fs::path find_module(const std::string& name, const fs::path& folder) {
  const std::array candidates{folder / name, installation() / "lib" / name};
  for (const fs::path& candidate : candidates) {
    std::error_code ignored;
    if (fs::is_regular_file(candidate, ignored)) return fs::canonical(candidate);
  }
  throw Error("there is no file {}, nor {}", candidates[0].string(), candidates[1].string());
}

/// Each pattern must name a file of at least one of those modules.
void add_files(std::span<module::Declared> modules, const Value& patterns) {
  for (const std::string& pattern : as_texts(patterns)) {
    std::set<std::string> folders;
    bool matches = false;
    for (module::Declared& each : modules) {
      if (!module::is_python(each.main)) continue;
      folders.insert(each.main.parent_path());
      std::set<std::string> files = module::files_matching(each.main.parent_path(), pattern);
      matches |= !files.empty();
      each.files.merge(files);
    }
    if (folders.empty())
      throw Error("only a Python module has files: give C++ its data in `params` or a data table");
    if (!matches) throw Error("there is no file \"{}\" in {}", pattern, fmt::join(folders, " or "));
  }
}

void add_files_by_module(std::span<module::Declared> modules, std::span<const std::string> names,
                         const Value& table) {
  for (const auto& [name, patterns] : table.items()) {
    const auto found = std::ranges::find(names, name);
    if (found == names.end() || patterns.is_object()) {
      throw Error("\"{}\" is not in `module`: give a module's name in quotes, as in files.\"{}\" = [...]",
                  name, names.empty() ? "ledger.py" : names.back());
    }
    add_files(modules.subspan(static_cast<std::size_t>(found - names.begin()), 1), patterns);
  }
}

}  // namespace

std::optional<std::vector<module::Declared>> read_modules(const Section& root, const fs::path& folder) {
  std::vector<std::string> names;
  auto modules = root.require("module", [&](const Value& value) {
    names = as_texts(value);
    std::vector<module::Declared> found;
    found.reserve(names.size());
    for (const std::string& name : names) found.push_back({find_module(name, folder)});
    return found;
  });
  if (!modules || !root.has("files")) return modules;
  return root.get("files", [&](const Value& files) {
    files.is_object() ? add_files_by_module(*modules, names, files) : add_files(*modules, files);
    return *modules;
  });
}

void check_python_devices(const Federation& federation, const abi::Catalog& catalog) {
  std::map<NodeId, std::set<const module::Source*>> by_node;
  for (const FederateDecl& federate : federation.federates) {
    const abi::TypeInfo& type = federation.types[federate.type];
    if (!type.python || federate.command_period == Duration{}) continue;
    const module::Source* source = module::source_of(*catalog.find(type.name));
    if (source == nullptr || !by_node[federate.pin].insert(source).second) continue;
    for (const module::Source* other : by_node[federate.pin])
      module::require_one_interpreter(*other, *source);
  }
}

std::vector<module::Declared> declared_modules(std::span<const fs::path> paths) {
  std::vector<module::Declared> all;
  for (const fs::path& path : paths) {
    if (path.extension() != ".toml") {
      all.push_back({path});
      continue;
    }
    Problems problems;
    problems.add_file(path.string());
    const std::optional<toml::table> document = parse_toml(read_file(path, limits::toml_bytes), problems);
    const auto modules = document ? read_modules({*document, problems}, path.parent_path()) : std::nullopt;
    if (!modules) throw Error("{}", describe(problems.list()));
    all.insert(all.end(), modules->begin(), modules->end());
  }
  return all;
}

}  // namespace tw::config
