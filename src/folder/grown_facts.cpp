#include "folder/grown_facts.hpp"

#include <charconv>

#include "base/facts.hpp"
#include "folder/files.hpp"
#include "module/load.hpp"

namespace tw::folder {
namespace {

namespace fs = std::filesystem;

/// By their last use, the latest first.
auto versions_in(const fs::path& folder, bool python) {
  std::multimap<fs::file_time_type, CodeId, std::greater<>> versions;
  std::error_code gone;  // A running node may delete some.
  for (const fs::directory_entry& entry : fs::directory_iterator{folder / code_directory, gone}) {
    const std::string name = entry.path().filename();
    CodeId code = unknown_code;
    std::from_chars(name.data(), name.data() + name.size(), code, 16);
    if (name == code_name(code) && fs::exists(entry.path() / module::python_name, gone) == python)
      versions.emplace(entry.last_write_time(gone), code);
  }
  return versions;
}

}  // namespace

bool is_kept(const fs::path& folder, const abi::Type& type) {
  const module::Source* source = module::source_of(type);
  return source != nullptr && fs::exists(folder / code_directory / code_name(source->id));
}

Facts grown_facts(const fs::path& folder, CodeStore& codes, const abi::TypeInfo& type, const Facts& planned) {
  Facts all = planned;
  for (const auto& [used, code] : versions_in(folder, type.python)) {
    const abi::Catalog* catalog = codes.find(code);
    const abi::Type* earlier = catalog == nullptr ? nullptr : catalog->find(type.name);
    // One that disagrees is from before a change.
    if (earlier != nullptr && !contradiction_in_ports(all, facts_of(*earlier)))
      all = with_other_subjects(all, facts_of(*earlier));
  }
  return all;
}

}  // namespace tw::folder
