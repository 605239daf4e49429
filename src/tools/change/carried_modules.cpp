#include "change/carried_modules.hpp"

#include <ranges>

#include "base/scratch_directory.hpp"
#include "change/stored_code.hpp"
#include "config/load.hpp"
#include "folder/files.hpp"
#include "folder/older_modules.hpp"
#include "module/load.hpp"

namespace tw::change {
namespace {

namespace fs = std::filesystem;

/// The file of that name in a pack of format 5.
struct OlderPackedCode {
  folder::OlderRelease release;
  std::vector<KeptModule> modules;
};
constexpr const char* older_packed_code_file = "modules";

/// Before format 6, a node kept beside a Python module what that had read on the host.
void add_what_it_read(const fs::path& place, KeptModule& kept) {
  std::error_code none;
  for (const auto& entry : fs::recursive_directory_iterator{place / module::data_directory, none}) {
    if (entry.is_regular_file())
      kept.files.push_back({entry.path().lexically_relative(place), folder::read_file(entry)});
  }
}

void complete_python(const fs::path& folder, const fs::path& federation, const Progress& progress) {
  std::vector<folder::PresentModule> present;
  for (const module::Declared& declared : config::declared_modules({&federation, 1})) {
    if (module::is_python(declared.main)) present.push_back({declared, module::load(declared)});
  }
  std::ranges::for_each(folder::complete_older_modules(folder, present), progress);
}

void bind_unbound(history::Snapshot& sink, CodeId module) {
  for (history::Rebind& span : sink.schedule.as_rebinds(sink.federate)) {
    if (span.binding.module == unknown_code) span.binding.module = module;
    sink.schedule.apply(span);
  }
}

/// No earlier log names a sink's module. It must not take the new file's while its senders keep their own.
void name_sinks(const Plan& plan, Export& saved, std::span<const CodeId> latest, StoredCode& code) {
  for (SavedShard& copy : saved.shards) {
    const ShardSpec& shard = plan.shards.at(copy.id);
    for (history::Snapshot& sink : copy.federates) {
      const FederateSpec& spec = shard.federates.at(sink.federate);
      const abi::TypeInfo& type = shard.types[spec.type];
      if (type.kind != abi::Kind::sink) continue;
      const auto module = std::ranges::find_if(latest, [&](CodeId each) {
        const abi::Catalog* catalog = code.find(each).catalog;
        return catalog != nullptr && catalog->find(type.name) != nullptr;
      });
      if (module == latest.end()) continue;
      bind_unbound(sink, *module);
    }
  }
}

}  // namespace

std::vector<CodeId> latest_modules(std::span<const Export> exports) {
  std::vector<CodeId> modules;
  const auto add = [&](CodeId module) {
    if (module != unknown_code && std::ranges::count(modules, module) == 0) modules.push_back(module);
  };
  auto copies = exports | std::views::transform(&Export::shards) | std::views::join;
  for (const SavedShard& copy : copies) {
    for (const history::Snapshot& federate : copy.federates) add(federate.schedule.last().module);
  }
  for (const SavedShard& copy : copies) {
    if (!copy.tables.settings.shared) continue;
    for (const TypeCode& applied : copy.tables.settings.shared->modules) add(applied.code);
  }
  return modules;
}

// Each start renewed the times of its modules. So did an `apply`, whose code the log names if it was
// confirmed.
std::vector<CodeId> modules_last_started_with(const folder::FolderView& folder) {
  const auto used_at = [&](CodeId code) { return last_write_time(folder::module_path(folder.path(), code)); };
  const auto is_applied = [&](CodeId code) {
    return exists(folder.path() / folder::offered_directory / folder::bundle_name(code));
  };
  std::vector<CodeId> codes = folder::stored_codes(folder.path());
  std::erase_if(
      codes, [&](CodeId code) { return used_at(code) < last_write_time(folder.path() / folder::plan_file); });
  std::ranges::sort(codes, std::greater{}, used_at);
  std::ranges::stable_partition(codes, std::logical_not{}, is_applied);
  return codes;
}

CodeId StartedCode::first(std::string_view type) const {
  const auto found = std::ranges::find_if(started_, [&](CodeId each) {
    const abi::Catalog* catalog = all_.find(each).catalog;
    return catalog != nullptr && catalog->find(type) != nullptr;
  });
  return found == started_.end() ? unknown_code : *found;
}

StartedCode::StartedCode(const folder::FolderView& folder, CodeStore& all) : all_(all) {
  if (!folder::load_module_list(folder.path())) started_ = modules_last_started_with(folder);
}

void StartedCode::bind_sinks(const ShardSpec& shard, SavedShard& copy) const {
  for (history::Snapshot& sink : copy.federates) {
    const abi::TypeInfo& type = shard.types[shard.federates.at(sink.federate).type];
    if (type.kind == abi::Kind::sink) bind_unbound(sink, first(type.name));
  }
}

void export_modules(const folder::FolderView& folder, Export& saved) {
  const std::optional<folder::ModuleList> list = folder::load_module_list(folder.path());
  if (list) {
    saved.first_modules = list->first;
    saved.device_modules = list->opened;
  }
  const std::vector<CodeId> latest = latest_modules({&saved, 1});
  std::set<CodeId> named{latest.begin(), latest.end()};
  for (const SavedShard& copy : saved.shards) {
    for (const history::Snapshot& federate : copy.federates) {
      for (const history::Span& span : federate.schedule.all()) named.insert(span.binding.module);
    }
  }
  for (const CodeId code : named) {
    std::optional<folder::StoredModule> stored = folder::read_module(folder.path(), code);
    if (!stored) continue;
    KeptModule& kept = saved.code.emplace_back(KeptModule{code, std::move(stored->files)});
    if (!list) add_what_it_read(folder::module_path(folder.path(), code), kept);
  }
}

std::vector<folder::StoredModule> take_modules(std::vector<Export>& exports, const Plan& before,
                                               const fs::path& federation, const Progress& progress) {
  std::vector<folder::StoredModule> modules;
  bool has_older = false;
  for (Export& each : exports) {
    for (KeptModule& kept : std::exchange(each.code, {})) {
      if (std::ranges::count(modules, kept.id, &folder::StoredModule::id) > 0) continue;
      modules.push_back({kept.id, std::move(kept.files)});
      has_older |= each.first_modules.empty();
    }
  }
  if (!has_older) return modules;
  const ScratchDirectory scratch;
  for (const folder::StoredModule& each : modules) folder::store_module(scratch.path(), each);
  // The nodes of an `apply --stop` have no federation file.
  if (!federation.empty()) complete_python(scratch.path(), federation, progress);
  for (folder::StoredModule& each : modules) each = folder::read_module(scratch.path(), each.id).value();
  StoredCode code{{{scratch.path()}}};
  const std::vector<CodeId> latest = latest_modules(exports);
  for (Export& each : exports) name_sinks(before, each, latest, code);
  return modules;
}

void install_modules(const fs::path& pack, const std::string& node, const fs::path& folder) {
  if (const auto modules = folder::read_kit(pack, node).modules) {
    for (const folder::StoredModule& module : modules->code) folder::store_module(folder, module);
  } else if (fs::exists(pack / older_packed_code_file)) {
    // The node's migration goes on from here.
    const auto older = folder::load<OlderPackedCode>(pack / older_packed_code_file, 0);
    for (const KeptModule& kept : older.modules) folder::store_module(folder, {kept.id, kept.files});
    if (!older.release.modules.empty()) folder::store(folder / folder::release_file, older.release, 0);
  }
}

}  // namespace tw::change
