#include "cli/apply_nodes.hpp"

#include <fmt/format.h>

#include <thread>

#include "cli/connect.hpp"
#include "plan/traffic.hpp"

namespace tw::cli {
namespace {

/// The file's rows may be in another order than the plan's.
std::vector<double> estimate_shard_loads(const Plan& stored, const Federation& federation) {
  const plan::Traffic traffic = plan::estimate_traffic(plan::Topology{federation});
  std::unordered_map<std::string_view, double> by_name;
  for (FederateId id = 0; id < federation.federates.size(); ++id)
    by_name[federation.federates[id].name] = traffic.load[id];
  std::vector<double> loads(stored.shards.size());
  for (const ShardSpec& shard : stored.shards) {
    for (const FederateSpec& federate : shard.federates) loads[shard.id] += by_name[federate.name];
  }
  return loads;
}

std::optional<NodeList> edit_nodes(apply::Coordinator& coordinator, std::optional<NodeList> wanted) {
  std::optional<protocol::Reply> reply = coordinator.ask_decider(protocol::EditNodes{std::move(wanted)});
  auto* list = reply ? std::get_if<NodeList>(&*reply) : nullptr;
  return list == nullptr ? std::nullopt : std::optional{std::move(*list)};
}

/// A first draft shows which few shards must be asked where their copies are.
apply::NodeEdit draft_node_edit(client::Operator& nodes, apply::Coordinator& coordinator, const Plan& stored,
                                const std::vector<double>& loads, const Cluster& filed) {
  const NodeList in_force = nodes_in_force(coordinator);
  apply::NodeEdit draft{stored, in_force, filed, loads};
  if (draft.differences().empty() || !draft.obstacles().empty()) return draft;
  const client::Survey survey = nodes.survey(draft.shards(), in_force.version);
  const std::size_t known = stored.cluster.nodes.size() + in_force.added.size();
  apply::NodeEdit::Holders holders;
  for (const ShardId shard : draft.shards()) {
    const client::CopyState* leader = survey.shards[shard].leader();
    if (leader != nullptr && std::ranges::max(leader->status->holders) < known)
      holders[shard] = leader->status->holders;
  }
  return {stored, in_force, filed, loads, holders};
}

}  // namespace

NodeList nodes_in_force(apply::Coordinator& coordinator) {
  std::optional<NodeList> list = edit_nodes(coordinator, std::nullopt);
  if (!list) throw Unavailable("the shard that keeps the list of nodes has no leader within reach");
  return std::move(*list);
}

void remark_on_other_addresses(const Cluster& filed, const client::Survey& survey) {
  for (const client::NodeState& node : survey.nodes) {
    const NodeId id = filed.find(node.entry.name);
    if (id == none || node.entry.retired) continue;
    const std::string known = client::Address{node.entry.host, node.entry.port}.text();
    const std::string wanted = client::Address{filed.nodes[id].host, filed.nodes[id].port}.text();
    if (wanted == known) continue;
    remark(fmt::format("{} keeps the address {}. To give it {}, start it with this cluster file",
                       node.entry.name, known, wanted));
  }
}

NodeChange::NodeChange(client::Operator& nodes, apply::Coordinator& coordinator, const Plan& stored,
                       const Federation& federation, const Cluster& filed)
    : nodes_(nodes),
      coordinator_(coordinator),
      edit_(draft_node_edit(nodes, coordinator, stored, estimate_shard_loads(stored, federation), filed)) {}

apply::Outcome NodeChange::make(Duration patience) {
  using Kind = apply::Outcome::Kind;
  if (!edit_.differences().empty()) {
    const std::optional<NodeList> logged = edit_nodes(coordinator_, edit_.list());
    if (!logged) return {Kind::unknown, "the shard that keeps the list of nodes fell silent"};
    if (to_bytes(*logged) != to_bytes(edit_.list())) {
      return {logged->version == edit_.list().version ? Kind::refused : Kind::unknown,
              "another apply has changed the nodes meanwhile"};
    }
  }
  std::vector<ShardId> behind = await_moves(patience);
  return {.kind = behind.empty() ? Kind::in_force : Kind::decided, .behind = std::move(behind)};
}

std::vector<ShardId> NodeChange::await_moves(Duration patience) {
  const NodeList& list = edit_.list();
  std::vector<ShardId> left = edit_.shards();
  for (auto moved_at = std::chrono::steady_clock::now(); !left.empty();
       std::this_thread::sleep_for(std::chrono::milliseconds{250})) {
    const client::Survey survey = nodes_.survey(left, list.version);
    bool is_filling = false;
    const auto is_done = [&](ShardId id) {
      const client::ShardState& shard = survey.shards[id];
      const ShardHomes& homes = *std::ranges::find(list.shards, id, &ShardHomes::shard);
      if (shard.leader() == nullptr) return homes.left.empty();
      const protocol::ShardStatus& status = *shard.leader()->status;
      is_filling = is_filling || status.filling != none;
      return apply::has_arrived(homes, list, status.holders) &&
             (homes.left.empty() || status.current_copies == shard.copies.size());
    };
    if (std::erase_if(left, is_done) > 0 || is_filling) moved_at = std::chrono::steady_clock::now();
    if (left.empty() || std::chrono::steady_clock::now() - moved_at > patience) break;
  }
  return left;
}

std::string describe_node_outcome(const apply::Outcome& outcome) {
  if (outcome.kind != apply::Outcome::Kind::decided)
    return fmt::format("The settings are decided, but the nodes may not be: {}. Apply the files again",
                       outcome.reason);
  return fmt::format(
      "This is decided. A copy of shard {} has yet to move, which it will without another apply once its "
      "nodes are up. `tagwarden status` lists it under MOVES",
      fmt::join(outcome.behind, ", "));
}

}  // namespace tw::cli
