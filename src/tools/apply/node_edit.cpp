#include "apply/node_edit.hpp"

#include <fmt/format.h>

#include <set>

#include "apply/balance.hpp"
#include "change/misfits.hpp"

namespace tw::apply {

NodeEdit::NodeEdit(const Plan& stored, const NodeList& in_force, const Cluster& filed,
                   std::span<const double> loads, const Holders& holders)
    : list_(in_force) {
  const NodeMap before{with_nodes(stored.cluster, in_force), in_force};
  obstacles_ = change::misfits(before.cluster(), filed);
  std::vector<NodeId> newcomers = compare(before.cluster(), filed);
  if (differences_.empty()) return;
  ++list_.version;
  const Cluster after = with_nodes(stored.cluster, list_);
  find_fixed_copies(stored, after);
  if (!obstacles_.empty()) return;

  Balance::Nodes homes;
  for (const ShardSpec& shard : stored.shards) homes.push_back(before.homes_of(shard.id, shard.copies).homes);
  Balance::Nodes present = homes;
  for (const auto& [shard, nodes] : holders) present.at(shard) = nodes;
  Balance balance{stored, after, loads, std::move(homes), present, std::move(newcomers)};
  if (const std::optional<ShardId> homeless = balance.settle()) {
    obstacles_.push_back(
        fmt::format("too few nodes or racks would be left for the copies of shard {}", *homeless));
    return;
  }
  for (const ShardSpec& shard : stored.shards) {
    if (Balance::can_move(shard, 1))
      rehome(before.homes_of(shard.id, shard.copies), balance.homes()[shard.id], holders, after);
  }
}

std::vector<NodeId> NodeEdit::compare(const Cluster& before, const Cluster& filed) {
  std::vector<NodeId> newcomers;
  for (NodeSpec node : filed.nodes) {
    if (const NodeId known = before.find(node.name); known != none) {
      if (before.nodes[known].retired) {
        obstacles_.push_back(fmt::format(
            "{} is retired for good. If the cluster file is not an old one, give that machine a new name",
            node.name));
      }
      continue;
    }
    if (node.threads == auto_threads)
      node.threads = std::ranges::max(before.nodes, {}, &NodeSpec::threads).threads;
    newcomers.push_back(before.nodes.size() + newcomers.size());
    differences_.push_back({node.name, "node", "absent", fmt::format("{}:{}", node.host, node.port)});
    list_.added.push_back(std::move(node));
  }
  for (NodeId id = 0; id < before.nodes.size(); ++id) {
    const NodeSpec& node = before.nodes[id];
    if (node.retired || filed.find(node.name) != none) continue;
    differences_.push_back({node.name, "node", "in use", "retired"});
    list_.retired.push_back(id);
  }
  return newcomers;
}

void NodeEdit::find_fixed_copies(const Plan& stored, const Cluster& after) {
  if (std::ranges::none_of(stored.shards,
                           [](const ShardSpec& shard) { return Balance::can_move(shard, 1); })) {
    obstacles_.emplace_back("the nodes have changed, and only a shard with three copies or five can move");
    return;
  }
  for (const ShardSpec& shard : stored.shards) {
    for (std::size_t copy = 0; copy < shard.copies.size(); ++copy) {
      const NodeSpec& node = after.nodes[shard.copies[copy].node];
      if (!node.retired || Balance::can_move(shard, copy)) continue;
      obstacles_.push_back(
          fmt::format("{} cannot be retired, since {} {}", node.name, shard.federates.front().name,
                      shard.pinned && copy == 0 ? "is pinned to it" : "has fewer than three copies"));
    }
  }
}

void NodeEdit::rehome(const ShardHomes& before, const std::vector<NodeId>& homes, const Holders& holders,
                      const Cluster& after) {
  const auto seen = holders.find(before.shard);
  const std::vector<NodeId>& present = seen != holders.end() ? seen->second : before.homes;
  ShardHomes next{before.shard, homes, spares_of(after, homes)};
  const auto only_in = [](std::vector<NodeId> nodes, const std::vector<NodeId>& others) {
    std::erase_if(nodes, [&](NodeId node) { return std::ranges::count(others, node) > 0; });
    return nodes;
  };
  const auto note = [&](const char* what, NodeId from, NodeId to) {
    differences_.push_back(
        {fmt::format("shard {}", before.shard), what, after.nodes[from].name, after.nodes[to].name});
  };
  const std::vector<NodeId> gained = only_in(homes, before.homes);
  for (auto to = gained.begin(); const NodeId from : only_in(before.homes, homes)) note("copy", from, *to++);
  if (homes.front() != before.homes.front()) note("lead", before.homes.front(), homes.front());
  std::set<NodeId> left{before.left.begin(), before.left.end()};
  if (!gained.empty()) left.insert(present.begin(), present.end());
  if (seen != holders.end())
    std::erase_if(left, [&](NodeId node) { return std::ranges::count(present, node) == 0; });
  next.left = only_in({left.begin(), left.end()}, homes);
  // Until its leader hears of this list, it may still move a copy by the last one.
  std::set<NodeId> former{present.begin(), present.end()};
  for (const NodeId node : before.all()) {
    if (seen == holders.end() || before.may_go_to(node)) former.insert(node);
  }
  std::erase_if(former, [&](NodeId node) { return next.may_go_to(node); });
  next.former.assign(former.begin(), former.end());
  if (next == before) return;
  auto place = std::ranges::lower_bound(list_.shards, before.shard, {}, &ShardHomes::shard);
  if (place == list_.shards.end() || place->shard != before.shard) place = list_.shards.emplace(place);
  *place = std::move(next);
}

std::vector<ShardId> NodeEdit::shards() const {
  std::vector<ShardId> shards(list_.shards.size());
  std::ranges::transform(list_.shards, shards.begin(), &ShardHomes::shard);
  return shards;
}

bool has_arrived(const ShardHomes& shard, const NodeList& list, std::span<const NodeId> holders) {
  return std::ranges::find_first_of(holders, shard.left) == holders.end() &&
         std::ranges::find_first_of(holders, list.retired) == holders.end();
}

}  // namespace tw::apply
