#include "node/last_used.hpp"

#include "change/carried_modules.hpp"
#include "change/node_folder.hpp"
#include "module/load.hpp"
#include "node/logging.hpp"

namespace tw::node {
namespace {

/// Those that no longer load are passed over. The migration lists them.
abi::Catalog types_of(const folder::FolderView& folder, std::span<const CodeId> codes) {
  abi::Catalog all;
  for (const CodeId code : codes) {
    try {
      if (!folder::has_module(folder.path(), code)) continue;
      const abi::Catalog its = module::load_kept(module::read_kept(folder::module_path(folder.path(), code)));
      all.types.insert(all.types.end(), its.types.begin(), its.types.end());
    } catch (const Error& error) {
      spdlog::debug("{}", error.what());
    }
  }
  return all;
}

}  // namespace

abi::Catalog logged_types(const folder::FolderView& folder) {
  std::vector<CodeId> codes;
  for (const change::SavedShard& shard : change::read_folder(folder, {}, nullptr, true).shards) {
    for (const history::Snapshot& federate : shard.federates) {
      const CodeId code = federate.schedule.last().module;
      if (code != unknown_code && std::ranges::count(codes, code) == 0) codes.push_back(code);
    }
  }
  return types_of(folder, codes);
}

abi::Catalog types_last_started_with(const folder::FolderView& folder) {
  return types_of(folder, change::modules_last_started_with(folder));
}

}  // namespace tw::node
