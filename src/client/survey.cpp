#include "client/survey.hpp"

#include <fmt/core.h>

#include <algorithm>

namespace tw::client {
namespace {

/// A restarted copy must hear from all the others before it counts again, and they must commit without it.
std::optional<std::string> risk_to(const Survey& survey, ShardId id, const CopyState& restarted) {
  const ShardState& shard = survey.shards[id];
  if (shard.copies.size() == 1) return fmt::format("it has the only copy of shard {}", id);
  if (shard.copies.size() == 2) return fmt::format("shard {} needs both of its copies", id);
  for (const CopyState& copy : shard.copies) {
    if (copy.sound() || &copy == &restarted) continue;
    return fmt::format("the copy of shard {} on {} is {}", id, survey.nodes[copy.node].entry.name,
                       copy.status ? copy.status->role : "unreachable");
  }
  if (shard.pinned && &restarted == &shard.copies.front()) return fmt::format("shard {} is pinned to it", id);
  const CopyState* leader = shard.leader();
  if (leader == nullptr) return fmt::format("shard {} has no leader", id);
  // The leader does not say which copy is behind, so only one that is plainly out can be taken for it.
  const std::size_t needed = shard.copies.size() - (restarted.sound() ? 0 : 1);
  if (leader->status->current_copies < needed) return fmt::format("a copy of shard {} is behind", id);
  return std::nullopt;
}

bool has_clock_alarm(const CopyState& copy) {
  return copy.status && (copy.status->clock.far_off || !copy.status->clock.alarms.empty());
}

}  // namespace

const CopyState* ShardState::leader() const {
  const CopyState* best = nullptr;
  for (const CopyState& copy : copies) {
    if (copy.status && copy.status->serving && (best == nullptr || copy.status->term > best->status->term))
      best = &copy;
  }
  return best;
}

bool ShardState::healthy() const {
  const CopyState* leading = leader();
  return leading != nullptr && leading->status->current_copies == copies.size() &&
         leading->status->quarantined.empty() && std::ranges::all_of(copies, &CopyState::sound) &&
         std::ranges::none_of(copies, has_clock_alarm);
}

bool Survey::healthy() const {
  return std::ranges::all_of(shards, &ShardState::healthy) &&
         std::ranges::none_of(nodes, [](const NodeState& node) { return node.failure.has_value(); });
}

std::vector<std::optional<protocol::ClockStatus>> clocks(const Survey& survey) {
  std::vector<std::optional<protocol::ClockStatus>> all(survey.nodes.size());
  for (const ShardState& shard : survey.shards) {
    for (const CopyState& copy : shard.copies) {
      if (!copy.status) continue;
      const protocol::ClockStatus& told = copy.status->clock;
      protocol::ClockStatus& clock = all[copy.node] ? *all[copy.node] : all[copy.node].emplace();
      if (std::tie(told.bearing.reference, told.bearing.offset.bound) <
          std::tie(clock.bearing.reference, clock.bearing.offset.bound))
        clock.bearing = told.bearing;
      clock.far_off = clock.far_off || told.far_off;
      for (const skew::PeerOffset& peer : told.alarms) {
        if (peer.node < all.size() &&
            std::ranges::count(clock.alarms, peer.node, &skew::PeerOffset::node) == 0)
          clock.alarms.push_back(peer);
      }
    }
  }
  return all;
}

std::vector<std::optional<std::string>> restart_risks(const Survey& survey) {
  std::vector<std::optional<std::string>> risks(survey.nodes.size());
  for (ShardId shard = 0; shard < survey.shards.size(); ++shard) {
    for (const CopyState& copy : survey.shards[shard].copies) {
      if (!risks[copy.node]) risks[copy.node] = risk_to(survey, shard, copy);
    }
  }
  return risks;
}

}  // namespace tw::client
