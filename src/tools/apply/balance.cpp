#include "apply/balance.hpp"

#include <algorithm>
#include <set>

#include "model/node_map.hpp"

namespace tw::apply {
namespace {

/// A follower only stores the log.
constexpr double followers_share = 0.25;
/// Of a node's mean load. A lighter copy is not worth moving.
constexpr double least_share_to_move = 0.01;

}  // namespace

Balance::Balance(const Plan& plan, const Cluster& cluster, std::span<const double> loads, Nodes homes,
                 const Nodes& holders, std::vector<NodeId> newcomers)
    : plan_(plan),
      cluster_(cluster),
      loads_(loads),
      homes_(std::move(homes)),
      holders_(holders),
      newcomers_(std::move(newcomers)),
      burdens_(cluster.nodes.size()) {
  for (const NodeId node : newcomers_) burdens_[node].has_python = true;
  const auto nodes = static_cast<double>(std::ranges::count(cluster.nodes, false, &NodeSpec::retired));
  for (const ShardSpec& shard : plan.shards) {
    is_python_.push_back(shard.runs_python());
    for (Copy copy{shard.id}; copy.number < shard.copies.size(); ++copy.number) {
      count(copy, 1);
      mean_load_ += weight(copy) / nodes;
      burdens_[home_of(copy)].has_python |= shard.runs_python();
      if (can_move(shard, copy.number)) movable_.push_back(copy);
    }
  }
  std::ranges::stable_sort(movable_, std::greater{}, [this](Copy copy) { return weight(copy); });
}

bool Balance::can_move(const ShardSpec& shard, std::size_t copy) {
  return shard.copies.size() >= movable_copies && (copy > 0 || !shard.pinned);
}

double Balance::weight(Copy copy) const {
  return std::max(loads_[copy.shard], 1.0) * (copy.number == 0 ? 1 : followers_share);
}

int Balance::leads_like(Copy copy, NodeId node) const {
  return copy.number == 0 && plan_.shards[copy.shard].realtime ? burdens_[node].realtime_leads : 0;
}

void Balance::count(Copy copy, int sign) {
  Burden& burden = burdens_[home_of(copy)];
  burden.load += sign * weight(copy);
  if (copy.number > 0) return;
  burden.leads += sign;
  if (plan_.shards[copy.shard].realtime) burden.realtime_leads += sign;
}

void Balance::move(Copy copy, NodeId node) {
  count(copy, -1);
  homes_[copy.shard][copy.number] = node;
  count(copy, 1);
}

bool Balance::fits(Copy copy, NodeId node) const {
  std::vector<NodeId> others = homes_[copy.shard];
  others.erase(others.begin() + copy.number);
  // A majority of a shard's copies must be able to lead it.
  const auto leads = [this](NodeId each) { return cluster_.nodes[each].leads; };
  if (!leads(node) && (copy.number == 0 || std::ranges::count_if(others, leads) <= std::ssize(others) / 2))
    return false;
  return !cluster_.nodes[node].retired && fits_beside(cluster_, node, others);
}

// A node loads Python only as it starts.
bool Balance::can_run(Copy copy, NodeId node) const {
  return burdens_[node].has_python || !is_python_[copy.shard];
}

// Two realtime shards on one node may hold each other up, whatever else the node has.
int Balance::crowding(Copy copy, NodeId node) const {
  return std::max(0, leads_like(copy, node) - (node == home_of(copy) ? 1 : 0));
}

void Balance::lead_where_least_crowded(ShardId shard) {
  const Copy lead{shard};
  for (Copy follower{shard, 1}; follower.number < homes_[shard].size(); ++follower.number) {
    const NodeId leader = home_of(lead);
    const NodeId other = home_of(follower);
    if (cluster_.nodes[other].retired || !cluster_.nodes[other].leads ||
        crowding(lead, other) >= crowding(lead, leader))
      continue;
    move(lead, other);
    move(follower, leader);
  }
}

NodeId Balance::best_home_for(Copy copy) const {
  const auto cost = [&](NodeId node) {
    const bool has_it = std::ranges::count(holders_[copy.shard], node) > 0;
    return std::tuple{!can_run(copy, node), crowding(copy, node),
                      burdens_[node].load - (has_it ? weight(copy) : 0)};
  };
  NodeId best = none;
  for (NodeId node = 0; node < burdens_.size(); ++node) {
    if (node != home_of(copy) && fits(copy, node) && (best == none || cost(node) < cost(best))) best = node;
  }
  return best;
}

double Balance::gain(Copy copy, NodeId node) const {
  const Burden& from = burdens_[home_of(copy)];
  const double gap_after = from.load - burdens_[node].load - weight(copy);
  if (std::min(weight(copy), gap_after) < least_share_to_move * mean_load_) return 0;
  // A lead costs two handovers, so it does not move if that would merely swap the two nodes' parts.
  if (copy.number == 0 &&
      (plan_.shards[copy.shard].realtime ? from.realtime_leads - burdens_[node].realtime_leads : from.leads) <
          2)
    return 0;
  return fits(copy, node) && can_run(copy, node) ? weight(copy) * gap_after : 0;
}

void Balance::relieve(NodeId node) {
  for (const Copy copy : movable_) {
    if (home_of(copy) != node || leads_like(copy, node) > 0) continue;
    const NodeId other = best_home_for(copy);
    if (other != none && gain(copy, other) > 0) move(copy, other);
  }
}

void Balance::employ_newcomers() {
  for (bool moved = true; std::exchange(moved, false);) {
    for (const NodeId node : newcomers_) {
      const auto best = std::ranges::max_element(movable_, {}, [&](Copy copy) { return gain(copy, node); });
      if (best == movable_.end() || gain(*best, node) <= 0) continue;
      move(*best, node);
      moved = true;
    }
  }
}

std::optional<ShardId> Balance::settle() {
  std::set<NodeId> with_another_lead;
  for (const Copy copy : movable_) {
    if (!cluster_.nodes[home_of(copy)].retired) continue;
    const NodeId node = best_home_for(copy);
    if (node == none) return copy.shard;
    move(copy, node);
    if (copy.number > 0) continue;
    lead_where_least_crowded(copy.shard);
    with_another_lead.insert(home_of(copy));
  }
  employ_newcomers();
  for (const NodeId node : with_another_lead) relieve(node);
  // Elections go by this order.
  for (std::vector<NodeId>& homes : homes_)
    std::ranges::stable_partition(homes, [this](NodeId node) { return cluster_.nodes[node].leads; });
  return std::nullopt;
}

}  // namespace tw::apply
