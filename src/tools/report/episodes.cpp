#include "report/episodes.hpp"

#include <algorithm>

#include "report/outages.hpp"

namespace tw::report {
namespace {

bool has_copy(const ShardSpec& shard, NodeId node) {
  return std::ranges::count(shard.copies, node, &WorkerAddress::node) > 0;
}

}  // namespace

std::vector<Episode> find_episodes(const std::vector<Tally>& tallies, Time first_slice) {
  std::vector<Episode> episodes;
  for (ShardId receiver = 0; receiver < tallies.size(); ++receiver) {
    std::map<Feed, std::size_t> latest;
    for (const auto& [start, slice] : tallies[receiver].slices) {
      if (start < first_slice) continue;
      for (const auto& [feed, lateness] : slice.late_feeds) {
        std::size_t& place = latest.try_emplace(feed, episodes.size()).first->second;
        if (place == episodes.size() || lateness.tags.first - episodes[place].total.tags.last > calm) {
          place = episodes.size();
          episodes.push_back({receiver, feed});
        }
        episodes[place].add({receiver, feed, start}, lateness);
      }
    }
  }
  return episodes;
}

bool Fallout::reaches(NodeId node, const Episode& episode) {
  return has_copy(plan_.shards[episode.receiver], node) || has_copy(plan_.shards[episode.feed.shard], node) ||
         (!episode.feed.sources && downstream_of(node)[episode.feed.shard]);
}

const std::vector<bool>& Fallout::downstream_of(NodeId node) {
  const auto [entry, is_new] = downstream_.try_emplace(node);
  if (!is_new) return entry->second;
  std::vector<ShardId> held;
  for (const ShardSpec& shard : plan_.shards) {
    if (has_copy(shard, node)) held.push_back(shard.id);
  }
  return entry->second = report::downstream_of(plan_, std::move(held));
}

std::vector<bool> downstream_of(const Plan& plan, std::vector<ShardId> shards) {
  std::vector<bool> reached(plan.shards.size());
  while (!shards.empty()) {
    const ShardId shard = shards.back();
    shards.pop_back();
    if (reached[shard]) continue;
    reached[shard] = true;
    for (const OutboundLinkSpec& link : plan.shards[shard].outbound) shards.push_back(link.to);
  }
  return reached;
}

}  // namespace tw::report
