#include "change/release.hpp"

#include <ranges>

#include "base/replaced_code.hpp"
#include "base/scratch_directory.hpp"
#include "folder/kept_code.hpp"
#include "module/load.hpp"

namespace tw::change {
namespace {

bool has_module(const std::vector<KeptModule>& modules, CodeId code) {
  return std::ranges::count(modules, code, &KeptModule::id) > 0;
}

}  // namespace

bool Release::replaces(CodeId code) const {
  return is_replaced(code, replaced, std::views::transform(modules, &Module::id)) && !brings(code);
}

std::vector<Release::Module> modules_in(const abi::Catalog& catalog, const std::filesystem::path& file) {
  const std::filesystem::path home = std::filesystem::absolute(file).parent_path();
  std::vector<Release::Module> modules;
  for (const auto& type : catalog.types) {
    const module::Source& source = *module::source_of(*type);
    if (std::ranges::count(modules, source.id, &Release::Module::id) == 0)
      modules.push_back({source.id, source.main().lexically_relative(home)});
  }
  return modules;
}

std::optional<Release> release_in(const folder::FolderView& folder) {
  const std::filesystem::path file = folder.path() / folder::release_file;
  if (!std::filesystem::exists(file)) return std::nullopt;
  auto release = folder::load<Release>(file, 0);
  return release.generation == folder.identity().generation ? std::optional{std::move(release)}
                                                            : std::nullopt;
}

void store_release(const std::filesystem::path& folder, const Release& release) {
  storage::make_directory(folder / folder::offered_directory);
  folder::store(folder / folder::offered_directory / folder::release_file, release, 0);
  folder::store(folder / folder::release_file, release, 0);
}

void export_code(const folder::FolderView& folder, Export& saved) {
  if (const std::optional<Release> release = release_in(folder)) {
    saved.replaced = release->all_that_it_replaces();
    saved.replaced_time_limits = release->replaced_time_limits;
  }
  std::set<CodeId> needed;
  for (const ShardSpec& shard : folder.load_node_plan().shards) {
    const auto copy = std::ranges::find(saved.shards, shard.id, &SavedShard::id);
    if (copy == saved.shards.end()) continue;
    for (const history::Snapshot& federate : copy->federates) {
      // Only its files show whether it can run beside the next version, as late work needs it to.
      const FederateSpec& spec = shard.federates[federate.federate];
      if (shard.types[spec.type].python || !spec.inputs.empty()) needed.insert(federate.code);
      for (const history::CodeSpan& span : federate.code_spans) needed.insert(span.code);
    }
  }
  for (const CodeId code : needed) {
    if (auto files = folder::kept_files(folder.path(), code); !files.empty())
      saved.code.push_back({code, std::move(files)});
  }
}

std::vector<KeptModule> take_code(std::vector<Export>& exports) {
  std::vector<KeptModule> modules;
  for (Export& each : exports) {
    for (KeptModule& kept : std::exchange(each.code, {})) {
      if (!has_module(modules, kept.id)) modules.push_back(std::move(kept));
    }
  }
  return modules;
}

std::set<CodeId> replaced_so_far(const std::vector<Export>& exports) {
  std::set<CodeId> replaced;
  for (const Export& each : exports) {
    replaced.insert(each.replaced.begin(), each.replaced.end());
    for (const SavedShard& copy : each.shards) {
      const std::vector<CodeId>& logged = copy.tables.edition.shared.code.replaced;
      replaced.insert(logged.begin(), logged.end());
    }
  }
  return replaced;
}

std::vector<Duration> replaced_time_limits(const std::vector<Export>& exports, const Plan& next) {
  const auto planned = [&](Placement place) {
    return next.shards[place.shard].federates[place.federate].time_limit;
  };
  for (const Export& each : exports) {
    const std::vector<Duration>& limits = each.replaced_time_limits;
    if (limits.size() == next.placements.size() &&
        !std::ranges::equal(limits, next.placements, {}, {}, planned))
      return limits;
  }
  return {};
}

void add_modules(const abi::Catalog& catalog, std::vector<KeptModule>& modules) {
  for (const auto& type : catalog.types) {
    const module::Source& source = *module::source_of(*type);
    if (!has_module(modules, source.id)) modules.push_back({source.id, folder::files_of(source)});
  }
}

bool runs_beside(CodeId code, const std::vector<KeptModule>& modules, const abi::Catalog& loaded) {
  const auto kept = std::ranges::find(modules, code, &KeptModule::id);
  if (kept == modules.end()) return false;
  const ScratchDirectory scratch;
  folder::keep_code(scratch.path(), code, kept->files);
  return folder::KeptCode{loaded, {.folders = {scratch.path()}}}.find_for_new_steps(code) != nullptr;
}

void install_code(const std::filesystem::path& pack, const std::filesystem::path& folder) {
  if (!std::filesystem::exists(pack / packed_code_file)) return;  // As in format 4.
  const auto code = folder::load<PackedCode>(pack / packed_code_file, 0);
  for (const KeptModule& kept : code.modules) folder::keep_code(folder, kept.id, kept.files);
  if (code.release.replaces_anything()) store_release(folder, code.release);
}

}  // namespace tw::change
