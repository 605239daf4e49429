#include "operate/recover.hpp"

#include <fmt/core.h>

#include <set>
#include <thread>

#include "base/error.hpp"
#include "operate/causes.hpp"

namespace tw::operate {
namespace {

std::set<NodeId> find_silent_nodes(const client::Survey& survey, const std::vector<std::string>& names) {
  std::set<NodeId> nodes;
  for (const std::string& name : names) {
    const auto node = std::ranges::find(survey.nodes, name, [](const auto& each) { return each.entry.name; });
    if (node == survey.nodes.end())
      throw Error("there is no node \"{}\"; `tagwarden status --all` lists them", name);
    if (!node->failure) throw Error("{} is up, so nothing need be taken on trust", name);
    nodes.insert(static_cast<NodeId>(node - survey.nodes.begin()));
  }
  return nodes;
}

}  // namespace

Rescue plan_rescue(const client::Survey& survey, const std::vector<std::string>& without) {
  const std::set<NodeId> lost = find_silent_nodes(survey, without);
  Rescue rescue;
  for (ShardId id = 0; id < survey.shards.size(); ++id) {
    const client::ShardState& shard = survey.shards[id];
    const auto is_lost = [&](const client::CopyState& copy) { return lost.contains(copy.node); };
    if (shard.leader() != nullptr || std::ranges::none_of(shard.copies, is_lost)) continue;
    const std::vector<NodeId> waiting = awaiting_a_vouch(shard);
    for (const NodeId node : waiting) rescue.vouches[node].push_back(id);
    if (waiting.empty()) rescue.beyond_help.push_back(why_leaderless(survey, id).text);
  }
  return rescue;
}

std::vector<std::string> carry_out(const Rescue& rescue, client::Operator& federation, client::Survey survey,
                                   Duration limit) {
  std::set<ShardId> shards;
  std::set<NodeId> nodes;
  for (const auto& [node, its_shards] : rescue.vouches) {
    federation.tell(node, protocol::Vouch{survey.nodes[node].process, its_shards});
    shards.insert(its_shards.begin(), its_shards.end());
  }
  for (const ShardId id : shards) {
    for (const client::CopyState& copy : survey.shards[id].copies) {
      if (copy.status) nodes.insert(copy.node);
    }
  }
  const auto give_up_at = std::chrono::steady_clock::now() + limit;
  while (!shards.empty() && std::chrono::steady_clock::now() < give_up_at) {
    std::this_thread::sleep_for(std::chrono::milliseconds{50});
    federation.update(survey, {nodes.begin(), nodes.end()}, true);
    std::erase_if(shards, [&](ShardId id) { return survey.shards[id].leader() != nullptr; });
  }
  std::vector<std::string> left;
  left.reserve(shards.size());
  for (const ShardId id : shards) left.push_back(why_leaderless(survey, id).text);
  return left;
}

}  // namespace tw::operate
