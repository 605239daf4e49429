#include "change/read_folders.hpp"

#include <future>

#include "change/node_folder.hpp"
#include "change/stored_code.hpp"
#include "config/load.hpp"
#include "folder/kept_names.hpp"
#include "module/load.hpp"

namespace tw::change {
namespace {

std::vector<std::filesystem::path> paths_of(const std::vector<folder::FolderView>& folders) {
  std::vector<std::filesystem::path> paths(folders.size());
  std::ranges::transform(folders, paths.begin(), &folder::FolderView::path);
  return paths;
}

/// Logs of format 3 have no names. A folder may come to a change straight from that, or after its migration.
void add_format_3_names(const folder::FolderView& folder, Export& saved) {
  const std::vector<TypeFacts> noted = folder::format_3_names(folder.path(), folder.identity());
  const std::vector<TypeFacts> migrated =
      folder::load_module_list(folder.path()).value_or(folder::ModuleList{}).names;
  const folder::NodePlan part = folder.load_node_plan();
  for (const ShardSpec& shard : part.shards) {
    if (!shard.may_be_led_by(part.node)) continue;
    std::vector<Facts>& facts = std::ranges::find(saved.shards, shard.id, &SavedShard::id)->facts;
    for (std::uint32_t type = 0; type < facts.size(); ++type) {
      for (const std::vector<TypeFacts>* names : {&migrated, &noted})
        facts[type] = with_other_subjects(facts[type], facts_of(*names, shard.types[type].name));
    }
  }
}

}  // namespace

std::vector<Export> read_folders(const std::vector<folder::FolderView>& folders, const abi::Catalog& present,
                                 const std::vector<std::filesystem::path>& old_modules, bool running) {
  const abi::Catalog old = module::load_all(config::declared_modules(old_modules));
  const OldCode given = old_modules.empty() ? OldCode{} : [&] { return old; };
  StoredCode named{{paths_of(folders)}, present};
  const std::size_t threads = std::min<std::size_t>(folders.size(), std::thread::hardware_concurrency());
  std::vector<Export> exports(folders.size());
  std::vector<std::future<void>> readers;
  readers.reserve(threads);
  for (std::size_t first = 0; first < threads; ++first) {
    readers.push_back(std::async(std::launch::async, [&, first] {
      for (std::size_t next = first; next < folders.size(); next += threads) {
        exports[next] = read_folder(folders[next], given, &named, running);
        add_format_3_names(folders[next], exports[next]);
      }
    }));
  }
  for (std::future<void>& reader : readers) reader.get();
  return exports;
}

}  // namespace tw::change
