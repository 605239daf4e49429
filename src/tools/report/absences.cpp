#include "report/absences.hpp"

#include "folder/data_folder.hpp"
#include "history/batch.hpp"
#include "report/outages.hpp"

namespace tw::report {
namespace {

std::vector<LogEnd> read_ends(const std::vector<folder::FolderView>& folders) {
  std::vector<LogEnd> ends;
  for (const folder::FolderView& folder : folders) {
    for (const ShardId shard : folder.shard_ids()) {
      try {
        storage::LogReader log = folder.read_log(shard);
        log.seek(std::max(log.first(), log.last()));
        const std::optional<storage::Entry> entry = log.next();
        ByteView batch = entry ? ByteView{*entry->payload} : ByteView{};
        ends.push_back({shard, folder.node(), entry ? history::take_header(batch).sealed : Time{}});
      } catch (const std::runtime_error&) {
        continue;  // It is no evidence. Whoever reads the history tells of the damage.
      }
    }
  }
  return ends;
}

}  // namespace

Absences find_absences(const Plan& plan, std::span<const LogEnd> ends) {
  std::map<NodeId, Time> of_nodes;
  std::map<ShardId, Time> of_shards;
  for (const auto& [shard, node, sealed] : ends) {
    of_nodes[node] = std::max(of_nodes[node], sealed);
    of_shards[shard] = std::max(of_shards[shard], sealed);
  }
  Absences absences;
  for (const LogEnd& end : ends) {
    const Time last = of_nodes[end.node];
    if (last + calm < of_shards[end.shard]) absences[end.node] = {last, last};
  }

  std::map<ShardId, std::vector<NodeId>> lost;
  std::map<ShardId, std::vector<NodeId>> suspects;
  Time latest{};
  for (const auto& [shard, node, sealed] : ends) {
    latest = std::max(latest, sealed);
    if (absences.contains(node)) {
      lost[shard].push_back(node);
    } else if (of_nodes[node] <= of_shards[shard] + calm) {
      suspects[shard].push_back(node);
    }
  }
  for (const auto& [shard, nodes] : suspects) {
    const ShardSpec& spec = plan.shards.at(shard);
    const bool could_go_on =
        lost[shard].size() == 1 && !(spec.pinned && lost[shard].front() == spec.copies.front().node);
    if (nodes.size() == 1 && could_go_on && of_shards[shard] + calm < latest)
      absences[nodes.front()] = {of_nodes[nodes.front()], of_nodes[nodes.front()]};
  }
  return absences;
}

Absences read_absences(const Plan& plan, const std::vector<std::filesystem::path>& folders) {
  const std::vector<folder::FolderView> views = folder::find_folders(folders);
  Absences absences = find_absences(plan, read_ends(views));
  if (absences.empty()) return absences;
  // A running node only seems to have gone if its logs were read long before the others'.
  for (const LogEnd& end : read_ends(views)) {
    if (absences.contains(end.node) && end.sealed > absences[end.node].last) absences.erase(end.node);
  }
  return absences;
}

}  // namespace tw::report
