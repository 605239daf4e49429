#include "client/survey.hpp"

#include <fmt/core.h>

#include <algorithm>

namespace tw::client {

const CopyState* ShardState::copy_on(NodeId node) const {
  const auto found = std::ranges::find(copies, node, &CopyState::node);
  return found == copies.end() ? nullptr : &*found;
}

const CopyState* ShardState::leader() const {
  const CopyState* best = nullptr;
  for (const CopyState& copy : copies) {
    if (copy.status && copy.status->serving && (best == nullptr || copy.status->term > best->status->term))
      best = &copy;
  }
  return best;
}

bool ShardState::copies_current() const {
  const CopyState* leading = leader();
  if (leading == nullptr || leading->status->current_copies != copies.size()) return false;
  return std::ranges::all_of(copies, [](const CopyState& copy) {
    return copy.sound() && copy.status->damage.empty() && !copy.status->code.lacking &&
           !copy.status->borrows_incidents && copy.status->incident_failure.empty();
  });
}

std::pair<std::uint64_t, std::vector<ShardId>> Survey::settings() const {
  std::uint64_t latest = 0;
  for (const ShardState& shard : shards) {
    if (const CopyState* leader = shard.leader())
      latest = std::max({latest, leader->status->settings.version, leader->status->settings.decided});
  }
  std::vector<ShardId> behind;
  for (ShardId shard = 0; shard < shards.size(); ++shard) {
    const CopyState* leader = shards[shard].leader();
    if (leader != nullptr && leader->status->settings.version < latest) behind.push_back(shard);
  }
  return {latest, behind};
}

std::optional<std::uint32_t> Survey::level() const {
  std::optional<std::uint32_t> highest;
  for (const ShardState& shard : shards) {
    if (const CopyState* leader = shard.leader())
      highest = std::max(highest.value_or(0), leader->status->settings.level);
  }
  return highest;
}

bool Survey::may_rise() const {
  std::uint32_t highest = 0;
  for (const NodeState& node : nodes) highest = std::max(highest, node.build.levels.highest);
  return std::ranges::any_of(shards, [highest](const ShardState& shard) {
    const CopyState* leader = shard.leader();
    return leader != nullptr && leader->status->settings.level < highest;
  });
}

bool Survey::copies_current() const {
  return std::ranges::all_of(shards, &ShardState::copies_current) &&
         std::ranges::none_of(nodes, [](const NodeState& node) { return node.failure && !node.is_gone; });
}

namespace {

using ToldCopies = std::map<NodeId, std::vector<protocol::CopyStatus>>;

/// By the word of the copy that knows best, since a former holder may not have heard of its successor.
void follow_moves(Survey& survey, const ToldCopies& told) {
  const auto authority = [](const protocol::ShardStatus* status) {
    return std::tuple{status->term, status->committed, status->serving, is_sound(*status)};
  };
  std::map<ShardId, const protocol::ShardStatus*> best;
  const auto consider = [&](ShardId shard, const protocol::ShardStatus& status) {
    const protocol::ShardStatus*& known = best.try_emplace(shard, &status).first->second;
    if (authority(&status) > authority(known)) known = &status;
  };
  for (const auto& [node, copies] : told) {
    for (const protocol::CopyStatus& copy : copies) {
      if (copy.status && copy.shard < survey.shards.size()) consider(copy.shard, *copy.status);
    }
  }
  for (const auto& [id, status] : best) {
    ShardState& shard = survey.shards[id];
    const std::vector<NodeId>& holders = status->holders;
    if (holders.size() != shard.copies.size() || std::ranges::max(holders) >= survey.nodes.size()) continue;
    const CopyState* leader = shard.leader();
    if (leader != nullptr && !told.contains(leader->node) && authority(&*leader->status) > authority(status))
      continue;
    for (std::size_t copy = 0; copy < holders.size(); ++copy) {
      if (shard.copies[copy].node != holders[copy])
        shard.copies[copy] = {holders[copy], std::nullopt, "not asked"};
    }
  }
}

}  // namespace

void take_answers(Survey& survey, std::map<NodeId, NodeAnswer> answers) {
  ToldCopies told;
  for (auto& [id, answer] : answers) {
    NodeState& node = survey.nodes[id];
    node = {node.entry};
    std::vector<protocol::CopyStatus>& copies = told[id];
    if (auto* status = std::get_if<protocol::NodeStatus>(&answer)) {
      node = {node.entry, std::nullopt, status->drained, status->process, status->uptime};
      node.build = status->build;
      copies = std::move(status->copies);
    } else {
      node.failure = std::get<std::string>(answer);
    }
  }
  follow_moves(survey, told);
  for (NodeState& node : survey.nodes) node.is_gone = node.entry.retired;
  for (ShardId shard = 0; shard < survey.shards.size(); ++shard) {
    for (CopyState& copy : survey.shards[shard].copies) {
      survey.nodes[copy.node].is_gone = false;
      const auto copies = told.find(copy.node);
      if (copies == told.end()) continue;
      const auto found = std::ranges::find(copies->second, shard, &protocol::CopyStatus::shard);
      const bool open = found != copies->second.end();
      copy.status = open ? std::move(found->status) : std::nullopt;
      copy.failure = survey.nodes[copy.node].failure.value_or(open ? "its thread does not answer"
                                                                   : "its log could not be opened");
    }
  }
}

std::vector<std::optional<protocol::ClockStatus>> clocks(const Survey& survey) {
  std::vector<std::optional<protocol::ClockStatus>> all(survey.nodes.size());
  for (const ShardState& shard : survey.shards) {
    for (const CopyState& copy : shard.copies) {
      if (!copy.status) continue;
      protocol::ClockStatus& clock = all[copy.node] ? *all[copy.node] : all[copy.node].emplace();
      clock.include(copy.status->clock);
      std::erase_if(clock.alarms, [&](const skew::PeerOffset& peer) { return peer.node >= all.size(); });
    }
  }
  return all;
}

bool lacks_room(const protocol::ShardStatus& status) {
  return status.disk_full || (status.stored_bytes > 0 && status.stored_bytes >= status.quota_bytes);
}

std::optional<std::string> trouble_of(const Survey& survey, ShardId shard, const CopyState& copy) {
  const CopyState* leader = survey.shards[shard].leader();
  const bool behind = leader != nullptr && std::ranges::count(leader->status->behind, copy.node) > 0;
  if (copy.sound() && !behind) return std::nullopt;
  std::string state = "unreachable";
  if (copy.status) state = copy.sound() ? "behind" : copy.status->role;
  const std::string& detail = copy.status ? copy.status->detail : copy.failure;
  return fmt::format("the copy of shard {} on {} is {}{}", shard, survey.nodes[copy.node].entry.name, state,
                     detail.empty() || survey.nodes[copy.node].failure ? "" : " (" + detail + ")");
}

std::optional<std::string> certain_outage(const Survey& survey, ShardId id, NodeId node) {
  const ShardState& shard = survey.shards[id];
  if (shard.copies.size() == 1) return fmt::format("it has the only copy of shard {}", id);
  if (shard.pinned && shard.copies.front().node == node) return fmt::format("shard {} is pinned to it", id);
  if (shard.copies.size() == 2) return fmt::format("shard {} needs both of its copies", id);
  return std::nullopt;
}

// A restarted copy must hear from all the others before it counts again, and they must commit without it.
std::optional<std::string> passing_risk(const Survey& survey, ShardId id, NodeId node) {
  const ShardState& shard = survey.shards[id];
  for (const CopyState& copy : shard.copies) {
    if (copy.node == node) continue;
    if (auto trouble = trouble_of(survey, id, copy)) return trouble;
    // It may need this node's entries to mend its own, and could not refill this one's log.
    if (!copy.status->damage.empty())
      return fmt::format("the copy of shard {} on {} is damaged", id, survey.nodes[copy.node].entry.name);
  }
  const auto could_lead = [node](const CopyState& copy) {
    return copy.node != node && !copy.status->code.lacking;
  };
  if (shard.leader() != nullptr && shard.copies.size() > 1 && std::ranges::none_of(shard.copies, could_lead))
    return fmt::format("no other copy has the code that shard {} runs", id);
  const bool needs_it = certain_outage(survey, id, node).has_value();
  const CopyState& own = *shard.copy_on(node);
  if (shard.leader() == nullptr && (!needs_it || own.status))
    return fmt::format("shard {} has no leader", id);
  return std::nullopt;
}

std::vector<std::optional<std::string>> restart_risks(const Survey& survey) {
  std::vector<std::optional<std::string>> risks(survey.nodes.size());
  for (ShardId shard = 0; shard < survey.shards.size(); ++shard) {
    for (const CopyState& copy : survey.shards[shard].copies) {
      std::optional<std::string>& risk = risks[copy.node];
      if (!risk) risk = certain_outage(survey, shard, copy.node);
      if (!risk) risk = passing_risk(survey, shard, copy.node);
    }
  }
  return risks;
}

}  // namespace tw::client
