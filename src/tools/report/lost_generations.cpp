#include "report/lost_generations.hpp"

#include <fmt/core.h>

#include "folder/archive.hpp"

namespace tw::report {
namespace {

std::set<std::string> names_of(const std::vector<folder::FolderView>& folders) {
  std::set<std::string> names;
  for (const folder::FolderView& folder : folders) names.insert(folder.node_name());
  return names;
}

/// Any one copy may have been away when its generation ended. A majority has all that was committed.
std::size_t count_doubtful_shards(const Plan& plan, const std::set<std::string>& given,
                                  const std::set<std::string>& keepers) {
  return std::ranges::count_if(plan.shards, [&](const ShardSpec& shard) {
    std::size_t kept = 0;
    bool lost = false;
    for (const WorkerAddress copy : shard.copies) {
      const std::string& node = plan.cluster.nodes.at(copy.node).name;
      kept += keepers.count(node);
      lost = lost || (given.contains(node) && !keepers.contains(node));
    }
    return lost && kept <= shard.copies.size() / 2;
  });
}

}  // namespace

LostGenerations::LostGenerations(const std::vector<std::filesystem::path>& paths,
                                 std::optional<std::uint32_t> carried_from) {
  const std::vector<folder::FolderView> folders = folder::find_folders(paths);
  nodes_ = names_of(folders);
  current_ = folders.front().identity().generation;
  carried_from_ = carried_from.value_or(current_);
  have_shards_ = std::ranges::any_of(folders, [](const auto& folder) { return !folder.shard_ids().empty(); });
  if (folder::keeper_of(folders.front())) next_ = current_;
}

std::vector<std::string> LostGenerations::add(const audit::Generation& generation, const Plan& plan,
                                              const std::vector<Tally>& tallies, Duration kept_for) {
  std::vector<std::string> lacking;
  for (; next_ < std::min(generation.number, carried_from_); ++next_) {
    lacking.push_back(fmt::format(
        "none of these folders has generation-{}, so its records are not listed. If their nodes were "
        "added or replaced since, give an older node's folder too",
        next_));
    lost_before_ = forever;
  }
  next_ = generation.number + 1;
  for (const ShardSpec& shard : plan.shards) {
    const Tally& tally = tallies[shard.id];
    if (tally.unbroken_since == forever) continue;
    const Time began_by = tally.takeovers.empty() ? tally.last_sealed : tally.takeovers.front().time;
    lost_before_ = std::min(lost_before_, began_by);
    if (generation.number == current_ && tally.last_sealed > kept_for)
      expired_before_ = std::max(expired_before_, tally.last_sealed - kept_for);
  }
  if (generation.number >= carried_from_) return lacking;
  const std::set<std::string> keepers = generation.folders.empty()
                                            ? std::set<std::string>{}
                                            : names_of(folder::find_folders(generation.folders));
  if (const std::size_t shards = count_doubtful_shards(plan, nodes_, keepers); shards > 0) {
    lacking.push_back(fmt::format(
        "generation-{} is gone from some of these folders, so records of {} of its {} shards may be missing",
        generation.number, shards, plan.shards.size()));
    lost_before_ = forever;
  }
  return lacking;
}

}  // namespace tw::report
