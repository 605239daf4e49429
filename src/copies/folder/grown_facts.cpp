#include "folder/grown_facts.hpp"

#include <charconv>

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

std::vector<Facts> kept_facts(const fs::path& folder, CodeStore& codes, const abi::TypeInfo& type,
                              const Facts& planned) {
  std::vector<Facts> all;
  for (const auto& [used, code] : versions_in(folder, type.python)) {
    const abi::Catalog* catalog = codes.find(code);
    const abi::Type* earlier = catalog == nullptr ? nullptr : catalog->find(type.name);
    if (earlier == nullptr) continue;
    // For a module that is still in use, the store gives the present types of all the modules.
    if (const module::Source* source = module::source_of(*earlier); source != nullptr && source->id != code)
      continue;
    // One that disagrees is from before a change.
    if (!contradiction_in_ports(planned, facts_of(*earlier))) all.push_back(facts_of(*earlier));
  }
  return all;
}

Facts grown_facts(const fs::path& folder, CodeStore& codes, const abi::TypeInfo& type, const Facts& planned) {
  Facts all = planned;
  for (const Facts& version : kept_facts(folder, codes, type, planned)) {
    if (!contradiction_in_ports(all, version)) all = with_other_subjects(all, version);
  }
  return all;
}

std::vector<TypeFacts> noted_facts(const fs::path& folder, const Identity& identity) {
  try {
    return load<std::vector<TypeFacts>>(folder / facts_file, seed_of(identity, 0));
  } catch (const std::exception&) {
    return {};
  }
}

std::vector<TypeFacts> note_facts(const DataFolder& folder, const abi::Catalog& catalog) {
  const std::vector<TypeFacts> before = noted_facts(folder.path(), folder.identity());
  std::vector<TypeFacts> all = before;
  for (const auto& type : catalog.types) {
    const Facts& facts = facts_of(*type);
    const Facts of_ports{facts.begin() + std::ssize(about_state(facts)), facts.end()};
    // Having none is news only of Python that was loaded. A C++ module may just be too old to tell.
    if (of_ports.empty() && (!type->info().python || module::source_of(*type) == nullptr)) continue;
    const auto known = std::ranges::find(all, type->info().name, &TypeFacts::type);
    if (known == all.end()) {
      all.push_back({type->info().name, of_ports});
    } else if (!contradiction_in_ports(known->facts, of_ports)) {
      known->facts = with_other_subjects(known->facts, of_ports);
    }
  }
  try {
    if (all != before) store(folder.path() / facts_file, all, seed_of(folder.identity(), 0));
  } catch (const storage::DiskFull&) {  // NOLINT(bugprone-empty-catch): the node still starts.
  }
  return all;
}

}  // namespace tw::folder
