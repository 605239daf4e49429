#include "change/read_folders.hpp"

#include <sys/wait.h>
#include <unistd.h>

#include <future>

#include "base/scratch_directory.hpp"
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

std::vector<Export> read_all(const std::vector<folder::FolderView>& folders, const abi::Catalog& present,
                             const OldCode& given, bool running) {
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

struct Answer {
  std::vector<Export> exports;
  std::string error;
};

}  // namespace

std::vector<Export> read_folders(const std::vector<folder::FolderView>& folders, const abi::Catalog& present,
                                 bool running) {
  return read_all(folders, present, {}, running);
}

std::vector<Export> read_folders(const std::vector<folder::FolderView>& folders,
                                 const std::vector<std::filesystem::path>& old_modules, bool running) {
  const ScratchDirectory scratch;
  const std::filesystem::path file = scratch.path() / "answer";
  std::fflush(nullptr);
  const pid_t child = ::fork();
  if (child < 0) throw Error("cannot start a process for the old module: {}", std::strerror(errno));
  if (child == 0) {
    [&]() noexcept {  // NOLINT(bugprone-exception-escape): nothing may unwind into the parent's frames.
      Answer answer;
      try {
        abi::Catalog old = module::load_all(config::declared_modules(old_modules));
        answer.exports = read_all(
            folders, old, [&] { return old; }, running);
      } catch (const std::exception& error) {
        answer.error = error.what();
      }
      folder::store(file, answer, export_seed);
    }();
    std::_Exit(0);
  }
  int status = -1;
  while (::waitpid(child, &status, 0) < 0 && errno == EINTR) continue;
  if (status != 0) throw Error("the process that ran the old module failed");
  Answer answer = folder::load<Answer>(file, export_seed);
  if (answer.exports.empty()) throw Error("{}", answer.error);
  return std::move(answer.exports);
}

}  // namespace tw::change
