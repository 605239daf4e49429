#include "change/carried_modules.hpp"

#include "base/scratch_directory.hpp"
#include "config/load.hpp"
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

void complete(std::vector<folder::StoredModule>& modules, const fs::path& federation,
              const Progress& progress) {
  std::vector<folder::PresentModule> present;
  for (const module::Declared& declared : config::declared_modules({&federation, 1})) {
    if (module::is_python(declared.main)) present.push_back({declared, module::load(declared)});
  }
  const ScratchDirectory scratch;
  for (const folder::StoredModule& each : modules) folder::store_module(scratch.path(), each);
  std::ranges::for_each(folder::complete_older_modules(scratch.path(), present), progress);
  for (folder::StoredModule& each : modules) each = folder::read_module(scratch.path(), each.id).value();
}

}  // namespace

void export_modules(const folder::FolderView& folder, Export& saved) {
  const std::optional<folder::ModuleList> list = folder::load_module_list(folder.path());
  if (list) saved.first_modules = list->first;
  std::set<CodeId> named;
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

std::vector<folder::StoredModule> take_modules(std::vector<Export>& exports, const fs::path& federation,
                                               const Progress& progress) {
  std::vector<folder::StoredModule> modules;
  bool has_older = false;
  for (Export& each : exports) {
    for (KeptModule& kept : std::exchange(each.code, {})) {
      if (std::ranges::count(modules, kept.id, &folder::StoredModule::id) > 0) continue;
      modules.push_back({kept.id, std::move(kept.files)});
      has_older |= each.first_modules.empty();
    }
  }
  // The nodes of an `apply --stop` have no federation file.
  if (has_older && !federation.empty()) complete(modules, federation, progress);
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
