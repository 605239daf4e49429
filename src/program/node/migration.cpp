#include "node/migration.hpp"

#include <map>

#include "base/growth.hpp"
#include "folder/files.hpp"
#include "folder/kept_names.hpp"
#include "folder/older_modules.hpp"
#include "model/name_table.hpp"
#include "module/load.hpp"
#include "node/fit.hpp"
#include "node/host_modules.hpp"
#include "node/last_used.hpp"
#include "order/state.hpp"

namespace tw::node {
namespace {

using folder::OlderRelease;

std::optional<OlderRelease> older_release_in(const folder::FolderView& folder) {
  const std::filesystem::path file = folder.path() / folder::release_file;
  if (!exists(file)) return std::nullopt;
  auto release = folder::load<OlderRelease>(file, 0);
  if (release.generation != folder.identity().generation) return std::nullopt;
  return release;
}

/// Only a module that the node has been started with since the release takes its place.
bool has_followed(const OlderRelease& release, std::span<const CodeId> stored_as) {
  return release.host_files != OlderRelease::HostFiles::unseen &&
         std::ranges::any_of(stored_as,
                             [&](CodeId code) { return std::ranges::count(release.replaced, code) == 0; });
}

/// Those of the code, and of earlier code, that the plan lacks. Throws Error if the two disagree.
std::vector<TypeFacts> unplanned_names(const folder::FolderView& folder, const abi::Catalog& catalog) {
  const Plan plan = folder.load_plan();
  std::vector<TypeFacts> code;
  for (const ShardSpec& shard : plan.shards) {
    for (const abi::TypeInfo& planned : shard.types) {
      const abi::Type* type = catalog.find(planned.name);
      if (type != nullptr && std::ranges::count(code, planned.name, &TypeFacts::type) == 0)
        code.push_back({planned.name, facts_of(*type)});
    }
  }
  NameTable table{plan};
  const std::vector<TypeFacts> noted = folder::format_3_names(folder.path(), folder.identity());
  // Under an earlier plan, nothing had compared them.
  if (!plan.shards.front().facts.empty()) table.tolerate(noted);
  std::vector<TypeFacts> names = folder::load_claims(folder.path(), folder.identity());
  table.add(names);
  std::ranges::move(table.add_fitting(noted), std::back_inserter(names));
  if (const std::vector<std::string> objections = table.objections(code); !objections.empty())
    throw Error("{}", describe_misfits(objections, "beside the code that has run in it, its host's code"));
  if (const std::vector<TypeFacts> grown = claimed_fields(table.lacking(code)); !grown.empty()) {
    throw Error(
        "in its host's code, {}.{} has gained a field. Start with the earlier code, and then apply this",
        grown.front().type, grown.front().facts.front().port);
  }
  std::ranges::move(table.lacking(code), std::back_inserter(names));
  std::map<std::string, Facts> by_type;
  for (const auto& [type, facts] : names) by_type[type] = with_other_subjects(by_type[type], facts);
  names.clear();
  for (auto& [type, facts] : by_type) names.push_back({type, std::move(facts)});
  return names;
}

void add_lacking_types(abi::Catalog& catalog, const abi::Catalog& more) {
  for (const auto& type : more.types) {
    if (catalog.find(type->info().name) == nullptr) catalog.types.push_back(type);
  }
}

/// For each of the host's modules that the folder lacks, the names under which an earlier version stored it.
using Copies = std::map<CodeId, std::vector<CodeId>>;

/// Gives each type the module that its node was started with, where the folder shows that. The log says
/// whether an `apply` has replaced a sink's, and it knows that module only by its copy's name.
abi::Catalog as_last_run(abi::Catalog catalog, const Copies& copies, const abi::Catalog& logged,
                         const abi::Catalog& started_with) {
  for (std::shared_ptr<const abi::Type>& type : catalog.types) {
    const auto is_its_version = [&](const auto& other) {
      return other->info().name == type->info().name && order::same_interface(other->info(), type->info());
    };
    const auto its = copies.find(module::source_of(*type)->id);
    const auto stands_for_it = [&](const auto& other) {
      if (its == copies.end() || !is_its_version(other)) return false;
      return its->second.empty() || (type->info().kind == abi::Kind::sink &&
                                     std::ranges::count(its->second, module::source_of(*other)->id) > 0);
    };
    if (const auto found = std::ranges::find_if(logged.types, is_its_version); found != logged.types.end()) {
      type = *found;
    } else if (const auto last = std::ranges::find_if(started_with.types, stands_for_it);
               last != started_with.types.end()) {
      type = *last;
    }
  }
  return catalog;
}

}  // namespace

void migrate(const folder::DataFolder& folder, const Options& options,
             const std::function<void(const std::string&)>& warn) {
  if (folder::load_module_list(folder.path())) return;
  if (options.federation.empty() && options.modules.empty()) {
    throw Error(
        "{} has no list of modules, as before version 0.5.0. Start the node once with its federation file",
        folder.path().string());
  }
  const std::optional<OlderRelease> release = older_release_in(folder);
  const std::vector<ShardSpec> shards = folder.load_node_plan().shards;
  // The host may have no Python, or files that an `apply` has made useless.
  const auto do_without = [&](bool is_python, const std::exception& error) {
    if (!release && (!is_python || std::ranges::any_of(shards, &ShardSpec::runs_python)))
      throw Error("{}", error.what());
    warn(fmt::format("the folder is migrated without a module: {}", error.what()));
  };

  std::vector<folder::PresentModule> present;
  Copies copies;
  abi::Catalog catalog;
  for (const module::Declared& declared : declared_on_host(options)) {
    try {
      present.push_back({declared, module::load(declared)});
      const std::vector<CodeId> stored_as = find_stored(folder.path(), declared);
      for (const auto& type : present.back().catalog.types) {
        const CodeId code = module::source_of(*type)->id;
        if (module::is_python(declared.main) && std::ranges::count(stored_as, code) == 0) {
          copies[code] = stored_as;
        } else if (!folder::has_module(folder.path(), code)) {
          copies[code] = {};
        }
      }
      if (!release || has_followed(*release, stored_as)) add_lacking_types(catalog, present.back().catalog);
    } catch (const Error& error) {
      do_without(module::is_python(declared.main), error);
    }
  }
  if (!release) require_fit(catalog, shards, "its host's code");
  for (const std::string& line : folder::complete_older_modules(folder.path(), present)) warn(line);
  for (const OlderRelease::Module& module : release.value_or(OlderRelease{}).modules) {
    try {
      add_lacking_types(catalog,
                        module::load_kept(module::read_kept(folder::module_path(folder.path(), module.id))));
    } catch (const std::exception& error) {
      do_without(false, error);
    }
  }
  for (const folder::PresentModule& module : present) add_lacking_types(catalog, module.catalog);
  require_fit(catalog, shards, "its host's code");

  folder::Modules modules =
      folder::modules_of(as_last_run(catalog, copies, logged_types(folder),
                                     copies.empty() ? abi::Catalog{} : types_last_started_with(folder)));
  modules.list.names = unplanned_names(folder, catalog);
  for (const CodeId code : folder::stored_codes(folder.path())) {
    if (const auto kept = folder::read_module(folder.path(), code)) modules.list.add(kept->digest());
  }
  folder::store_modules(folder.path(), modules);
}

}  // namespace tw::node
