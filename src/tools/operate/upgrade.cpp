#include "operate/upgrade.hpp"

#include <fmt/core.h>

#include <thread>

#include "base/error.hpp"
#include "operate/text.hpp"

namespace tw::operate {
namespace {

using client::NodeState;

/// A retired node counts for as long as it runs, since it may still have copies.
bool takes_part(const NodeState& node) { return !node.entry.retired || (!node.failure && !node.is_gone); }

/// Adds to `obstacles` if the node does not say.
std::optional<protocol::Installed> installed_on(client::Operator& federation, const NodeState& node,
                                                std::vector<std::string>& obstacles) {
  try {
    if (!node.failure) return federation.installed_on(node.entry);
    obstacles.push_back(fmt::format("{} is unreachable ({})", node.entry.name, *node.failure));
  } catch (const ClientError& error) {
    obstacles.push_back(fmt::format("{}: {}", node.entry.name, error.what()));
  }
  return std::nullopt;
}

std::string lack_of(std::uint32_t level, const NodeState& node, const Build& installed) {
  return fmt::format("Tagwarden {} is installed on {}, and has only {}, not level {}", installed.version,
                     node.entry.name, installed.levels.text(), level);
}

std::vector<std::string> obstacles_to_level(client::Operator& federation, const client::Survey& survey,
                                            std::uint32_t level) {
  std::vector<std::string> obstacles;
  for (const NodeState& node : survey.nodes) {
    if (!takes_part(node)) continue;
    const std::optional<protocol::Installed> installed = installed_on(federation, node, obstacles);
    if (!installed) continue;
    if (!node.build.levels.has(level)) {
      obstacles.push_back(fmt::format("{} still runs Tagwarden {}", node.entry.name, node.build.version));
    } else if (!installed->build.levels.has(level)) {
      obstacles.push_back(lack_of(level, node, installed->build));  // Its next start would fail.
    }
  }
  return obstacles;
}

std::vector<std::string> collect_promises(client::Operator& federation, client::Survey survey,
                                          std::uint32_t level) {
  std::vector<NodeId> nodes;
  for (NodeId node = 0; node < survey.nodes.size(); ++node) {
    if (takes_part(survey.nodes[node])) nodes.push_back(node);
  }
  try {
    for (const NodeId node : nodes) federation.tell(node, protocol::Promise{level});
  } catch (const Unavailable& error) {
    return {error.what()};
  }
  // One that has since come back on an older disk may have reached its peers before they promised.
  federation.update(survey, nodes, true);
  std::vector<std::string> obstacles;
  for (const NodeId node : nodes) {
    if (const NodeState& now = survey.nodes[node]; now.failure || now.build.levels.lowest < level)
      obstacles.push_back(fmt::format("{} has not confirmed its promise", now.entry.name));
  }
  return obstacles;
}

std::vector<std::string> raise_shards(client::Operator& federation, std::size_t shards,
                                      const protocol::RaiseLevel& raise, Duration limit) {
  using namespace std::chrono_literals;
  std::map<ShardId, protocol::Request> left;
  for (ShardId shard = 0; shard < shards; ++shard) left[shard] = raise;
  const auto began = std::chrono::steady_clock::now();
  for (Duration patience = 250ms;; patience = std::min<Duration>(2 * patience, 4s)) {
    for (const auto& [shard, reply] : federation.ask_leaders(left, patience)) {
      const auto* refused = std::get_if<protocol::Refused>(&reply);
      if (refused != nullptr && !refused->temporary) return {refused->reason};
      const auto* in_force = std::get_if<protocol::SettingsInForce>(&reply);
      if (in_force != nullptr && in_force->level >= raise.level) left.erase(shard);
    }
    if (left.empty()) return {};
    if (std::chrono::steady_clock::now() - began >= limit) {
      return {fmt::format("the level has yet to reach {}, such as shard {}", count_of(left.size(), "shard"),
                          left.begin()->first)};
    }
    std::this_thread::sleep_for(100ms);
  }
}

}  // namespace

UpgradePlan plan_upgrade(client::Operator& federation, const std::vector<std::string>& nodes) {
  for (const std::string& name : nodes) std::ignore = Neighbourhood{federation, name, {}};
  const client::Survey survey = federation.survey();
  // Once one node has promised a level, it shuts out any that lacks it.
  std::uint32_t needed = survey.level().value_or(first_level);
  for (const NodeState& node : survey.nodes) needed = std::max(needed, node.build.levels.lowest);

  UpgradePlan plan;
  for (NodeId id = 0; id < survey.nodes.size(); ++id) {
    const NodeState& node = survey.nodes[id];
    if (nodes.empty() ? !takes_part(node) : std::ranges::count(nodes, node.entry.name) == 0) continue;
    const std::optional<protocol::Installed> installed = installed_on(federation, node, plan.obstacles);
    if (!installed || installed->is_running) continue;
    if (!installed->build.levels.has(needed))
      plan.obstacles.push_back(lack_of(needed, node, installed->build));
    plan.steps.push_back({node.entry.name, node.build, installed->build});
    for (ShardId shard = 0; shard < survey.shards.size(); ++shard) {
      if (survey.shards[shard].copy_on(id) == nullptr) continue;
      if (const auto outage = client::certain_outage(survey, shard, id))
        plan.pauses.push_back(fmt::format("{}: {}", node.entry.name, *outage));
    }
  }
  return plan;
}

FinishResult finish_upgrade(client::Operator& federation, Duration limit, bool is_dry_run) {
  // The decider refuses unless this list is still in force, and the survey has at least its nodes.
  const std::uint64_t nodes_version = federation.fetch_nodes().list.version;
  federation.survey({}, nodes_version);
  const client::Survey survey = federation.survey();

  FinishResult result;
  for (const NodeState& node : survey.nodes) result.level = std::max(result.level, node.build.levels.highest);
  result.obstacles = obstacles_to_level(federation, survey, result.level);
  if (!result.obstacles.empty() || is_dry_run) return result;
  result.has_begun = true;
  result.obstacles = collect_promises(federation, survey, result.level);
  if (result.obstacles.empty())
    result.obstacles = raise_shards(federation, survey.shards.size(), {result.level, nodes_version}, limit);
  return result;
}

}  // namespace tw::operate
