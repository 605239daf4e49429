#include "audit/copies_at_hand.hpp"

#include <fmt/format.h>

#include "folder/files.hpp"

namespace tw::audit {
namespace {

namespace fs = std::filesystem;

struct Stock {
  std::size_t logs = 0;
  std::vector<std::string> empty;  // Nodes.
};

bool holds_log(const fs::path& directory) {
  return fs::exists(directory) && storage::has_log(*storage::open_disk(directory));
}

}  // namespace

bool lacks_log(const fs::path& directory) {
  try {
    return !holds_log(directory) && !fs::exists(directory / folder::unstarted_file);
  } catch (const std::runtime_error&) {
    return false;  // Whoever reads the log names the cause.
  }
}

CopiesAtHand take_stock(const Plan& plan, const std::vector<fs::path>& paths) {
  std::vector<Holding> holdings;
  for (const folder::FolderView& folder : folder::find_folders(paths)) {
    Holding& holding =
        holdings.emplace_back(Holding{folder.node(), folder::is_in_use(folder.path()), folder.shard_ids()});
    std::ranges::copy_if(holding.shards, std::back_inserter(holding.lacking),
                         [&](ShardId shard) { return lacks_log(folder.log_path(shard)); });
  }
  return take_stock(plan, holdings);
}

CopiesAtHand take_stock(const Plan& plan, const std::vector<Holding>& holdings) {
  CopiesAtHand copies;
  std::vector<Stock> stocks(plan.shards.size());
  std::vector<std::string> running;
  for (const auto& [node, runs, shards, lacking] : holdings) {
    const std::string& name = plan.cluster.nodes.at(node).name;
    if (runs) running.push_back(name);
    for (const ShardId shard : shards) {
      if (runs) copies.open_ended.insert(shard);
      if (std::ranges::count(lacking, shard) == 0) ++stocks.at(shard).logs;
    }
    // A replacement has no log at all until its node runs, and then opens them one by one.
    const bool may_be_replacement = runs || lacking.size() == shards.size();
    for (const ShardId shard : lacking) {
      stocks.at(shard).empty.push_back(name);
      if (!may_be_replacement)
        copies.lost.add({Promise::delivery, shard, 0, fmt::format("the copy on {} is gone", name)});
    }
  }
  if (!running.empty()) {
    copies.caveats.push_back(fmt::format(
        "the newest entries were not checked, since nodes are running, such as {}", running.front()));
  }
  for (const ShardSpec& shard : plan.shards) {
    const auto& [logs, empty] = stocks[shard.id];
    const std::size_t majority = shard.copies.size() / 2 + 1;
    const std::string no_log = fmt::format("there is no log of it on {}", fmt::join(empty, " or "));
    if (empty.size() >= majority) {
      copies.lost.add({Promise::delivery, shard.id, 0, no_log + ", so saved entries may be lost"});
    } else if (!empty.empty()) {
      copies.caveats.push_back(fmt::format("shard {}: {}", shard.id, no_log));
    }
    if (logs >= majority) continue;
    copies.open_ended.insert(shard.id);
    if (logs == 0) continue;
    copies.caveats.push_back(
        fmt::format("shard {}: only {} of its {} copies could be read, and others may go further", shard.id,
                    logs, shard.copies.size()));
  }
  return copies;
}

}  // namespace tw::audit
