#include "report/incidents.hpp"

#include <algorithm>

namespace tw::report {
namespace {

/// Lateness with a longer calm than this in it is two incidents.
constexpr Duration calm = std::chrono::milliseconds{500};

/// In rising order of how much they explain.
enum class Cause : std::uint8_t { late_sender, stalled, failover };
constexpr std::array cause_names{"late sender", "stalled", "failover"};

struct Episode {
  Lateness lateness;
  Cause cause = Cause::late_sender;
};

bool stalled(const Slice& slice) {
  return std::ranges::any_of(
      slice.overruns, [](const auto& overrun) { return overrun.first != history::OverrunCause::busy; });
}

std::vector<Episode> join_close(std::vector<Episode> episodes) {
  std::ranges::sort(episodes, {}, [](const Episode& episode) { return episode.lateness.tags.first; });
  std::vector<Episode> joined;
  for (const Episode& episode : episodes) {
    if (joined.empty() || episode.lateness.tags.first - joined.back().lateness.tags.last > calm)
      joined.emplace_back();
    joined.back().lateness.add(episode.lateness);
    joined.back().cause = std::max(joined.back().cause, episode.cause);
  }
  return joined;
}

Cause cause_of(const Tally& tally, Span tags) {
  const Span around{tags.first, later_by(tags.last, calm)};
  if (std::ranges::any_of(tally.leaders, [&](const auto& leader) { return around.contains(leader.first); }))
    return Cause::failover;
  const bool stalls =
      std::any_of(tally.slices.lower_bound(slice_of(tags.first)), tally.slices.upper_bound(tags.last),
                  [](const auto& slice) { return stalled(slice.second); });
  return stalls ? Cause::stalled : Cause::late_sender;
}

}  // namespace

std::vector<Incident> find_incidents(const Plan& plan, const std::vector<Tally>& tallies, Time first_slice) {
  // A receiver that was stalled itself takes the blame; otherwise the sender does.
  std::map<ShardId, std::vector<Episode>> by_shard;
  for (ShardId receiver = 0; receiver < tallies.size(); ++receiver) {
    for (const auto& [start, slice] : tallies[receiver].slices) {
      if (start < first_slice) continue;
      for (const auto& [sender, lateness] : slice.late_senders)
        by_shard[stalled(slice) ? receiver : sender].push_back({lateness});
    }
  }

  // A shard's episode belongs to the node that led it at the start, not to the one that took over.
  std::map<NodeId, std::vector<Episode>> by_node;
  for (auto& [shard, episodes] : by_shard) {
    for (const Episode& episode : join_close(std::move(episodes))) {
      const Span tags = episode.lateness.tags;
      by_node[leader_at(plan.shards[shard], tallies[shard], tags.first)].push_back(
          {episode.lateness, cause_of(tallies[shard], tags)});
    }
  }

  std::vector<Incident> incidents;
  for (auto& [node, episodes] : by_node) {
    for (const Episode& episode : join_close(std::move(episodes)))
      incidents.push_back({cause_names[static_cast<std::size_t>(episode.cause)], node, episode.lateness});
  }
  std::ranges::stable_sort(incidents, std::greater{}, [](const Incident& incident) {
    return incident.lateness.timeouts + incident.lateness.tardy;
  });
  return incidents;
}

}  // namespace tw::report
