#include "plan/shards.hpp"

#include <algorithm>
#include <map>

#include "model/link_timing.hpp"
#include "model/node_map.hpp"
#include "plan/ring.hpp"

namespace tw::plan {
namespace {

constexpr double busy_events_a_second = 50'000;
/// Its senders have news at every tick, and each parcel costs it a wake-up, and mostly a commit too.
constexpr Duration spacing_from_busy_shards = std::chrono::milliseconds{100};
constexpr std::size_t few_links = 8;
constexpr Duration spacing_per_link = std::chrono::milliseconds{2};  // So a hub gets 500 parcels a second.
constexpr Duration longest_link_spacing = std::chrono::milliseconds{200};

/// Federates share a shard exactly if they agree on all of this.
struct ShardKey {
  NodeId node = 0;
  ShardLane lane = ShardLane::bulk;
  std::uint32_t worker = 0;
  bool pinned = false;
  std::uint32_t copies = 1;
  friend auto operator<=>(const ShardKey&, const ShardKey&) = default;
};

ShardKey key_of(const FederateDecl& federate, ShardLane lane, WorkerAddress home, const Cluster& cluster) {
  const std::uint32_t wanted = federate.copies == 0 ? cluster.copies : federate.copies;
  const std::uint32_t room =
      wanted == 5 && has_room_for_five(cluster) ? 5 : std::min<std::size_t>(3, cluster.nodes.size());
  return {.node = federate.pin == none ? home.node : federate.pin,
          .lane = lane,
          .worker = lane == ShardLane::realtime ? home.worker : 0,
          .pinned = federate.pin != none,
          .copies = std::clamp(wanted, 1U, room)};
}

/// The first follower is the first choice in a failover. Followers take the threads after the `leading` ones,
/// as far as their node has any.
std::vector<WorkerAddress> copies_of(const ShardKey& key, const Cluster& cluster,
                                     const std::vector<NodeId>& homes, std::uint32_t leading) {
  std::vector<WorkerAddress> copies;
  for (const NodeId node : homes) {
    const std::uint32_t threads = std::max(1U, cluster.nodes[node].threads);
    const std::uint32_t skipped = copies.empty() ? 0 : leading;
    const std::uint32_t worker = key.worker == 0 ? 0 : 1 + (skipped + key.worker - 1) % threads;
    copies.push_back({node, key.lane == ShardLane::python ? cluster.nodes[node].python_worker() : worker});
  }
  copies.resize(key.copies);
  return copies;
}

/// A commit costs the disk much the same whatever its size. So where shards with deadlines keep a disk busy,
/// bulk shards make fewer commits, and pay for it in lag.
void space_bulk_commits(Plan& plan, const Traffic& traffic) {
  std::vector<double> urgent_load(plan.cluster.nodes.size());
  for (FederateId id = 0; id < plan.placements.size(); ++id) {
    const ShardSpec& shard = plan.shards[plan.placements[id].shard];
    if (!shard.realtime) continue;
    for (const WorkerAddress copy : shard.copies) urgent_load[copy.node] += traffic.load[id];
  }
  const auto is_busy = [&](WorkerAddress copy) { return urgent_load[copy.node] >= busy_events_a_second; };
  for (ShardSpec& shard : plan.shards) {
    if (!shard.realtime && std::ranges::any_of(shard.copies, is_busy))
      shard.commit_spacing = link::bulk_commit_spacing;
  }
}

}  // namespace

bool may_share_shard(const Topology& topology, std::span<const ShardLane> lanes, const Cluster& cluster,
                     FederateId one, FederateId other) {
  return key_of(topology.federate(one), lanes[one], {}, cluster) ==
         key_of(topology.federate(other), lanes[other], {}, cluster);
}

void form_shards(const Topology& topology, const Traffic& traffic, std::span<const ShardLane> lanes,
                 std::span<const WorkerAddress> homes, std::span<const std::uint32_t> ranks, Plan& plan) {
  const Cluster& cluster = plan.cluster;
  std::map<ShardKey, std::vector<FederateId>> members;
  for (FederateId id = 0; id < topology.size(); ++id)
    members[key_of(topology.federate(id), lanes[id], homes[id], cluster)].push_back(id);

  std::uint32_t leading = 0;
  for (const auto& [key, federates] : members) leading = std::max(leading, key.worker);

  plan.placements.resize(topology.size());
  const std::vector<std::array<NodeId, 2>> followers_of = choose_followers(cluster);
  std::vector<double> forward_excess(cluster.nodes.size());  // Of the load that each node would hand over.
  std::vector<std::uint32_t> further_copies(cluster.nodes.size());
  for (auto& [key, federates] : members) {
    const auto shard = static_cast<ShardId>(plan.shards.size());
    std::ranges::sort(federates, {}, [&](FederateId id) { return ranks[id]; });
    double load = 0;
    for (std::uint32_t position = 0; position < federates.size(); ++position) {
      plan.placements[federates[position]] = {shard, position};
      load += traffic.load[federates[position]];
    }
    const bool forward = forward_excess[key.node] <= 0;
    if (!key.pinned) forward_excess[key.node] += forward ? load : -load;
    std::array<NodeId, 2> followers = followers_of[key.node];
    if (!forward && cluster.nodes[followers[1]].leads) std::ranges::reverse(followers);
    std::vector<NodeId> nodes{key.node, followers[0], followers[1]};
    if (key.copies == 5) widen_to_five(cluster, nodes, further_copies);
    plan.shards.push_back({.id = shard,
                           .realtime = key.lane == ShardLane::realtime,
                           .pinned = key.pinned,
                           .copies = copies_of(key, cluster, nodes, leading),
                           .federates = std::vector<FederateSpec>(federates.size()),
                           .retention = topology.federation.retention});
  }
  space_bulk_commits(plan, traffic);
}

void space_bulk_links(std::span<const ShardLane> lanes, Plan& plan) {
  std::vector<Duration> spacings(plan.shards.size());
  std::vector<Duration> from_realtime(plan.shards.size());
  for (ShardSpec& shard : plan.shards) {
    // Each round of a loop would pay the spacing.
    const bool shares_loop =
        std::ranges::any_of(shard.loops, [](const LoopSpec& loop) { return !loop.other_shards.empty(); });
    if (lanes[shard.federates.front().id] != ShardLane::bulk || shares_loop) continue;
    if (shard.commit_spacing > Duration{}) from_realtime[shard.id] = spacing_from_busy_shards;
    if (shard.inbound.size() <= few_links) continue;
    spacings[shard.id] =
        std::min<Duration>(std::ssize(shard.inbound) * spacing_per_link, longest_link_spacing);
    shard.commit_spacing = std::max(shard.commit_spacing, spacings[shard.id] / 2);
  }
  for (ShardSpec& shard : plan.shards) {
    for (OutboundLinkSpec& link : shard.outbound)
      link.spacing = std::max(spacings[link.to], shard.realtime ? from_realtime[link.to] : Duration{});
  }
}

}  // namespace tw::plan
