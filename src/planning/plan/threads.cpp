#include "plan/threads.hpp"

#include <algorithm>
#include <cmath>

#include "plan/division.hpp"
#include "plan/followers.hpp"
#include "plan/hosts.hpp"
#include "plan/work.hpp"

namespace tw::plan {
namespace {

/// How busy a thread is planned to be if its shard has copies. A takeover catches up in the rest of its time.
constexpr double busy_with_copies = 0.5;
/// The share of such a thread that one more shard takes for its batches, links and wake-ups.
constexpr double second_shard = (1 - full_thread) / busy_with_copies;

std::uint32_t whole(double threads) { return static_cast<std::uint32_t>(std::ceil(threads)); }

/// A node's work with deadlines.
struct Demand {
  // In threads. Pinned federates never share a shard with the others.
  double free = 0;
  double pinned = 0;
  double movable = 0;         // What a failover would take to another node.
  std::uint32_t leading = 1;  // The threads that lead all that.

  /// Each shard costs batches, links and wake-ups, so where it can, a thread leads only one.
  [[nodiscard]] std::uint32_t wanted() const {
    return free + pinned + second_shard <= 1 ? 1 : whole(free) + whole(pinned);
  }
};

/// By UnitId, the share of a thread that each realtime unit should have to itself. Adds it to `demands`.
std::vector<double> threads_needed(const Topology& topology, const Traffic& traffic, const Units& units,
                                   std::span<const NodeId> node_of, const Cluster& cluster,
                                   std::span<Demand> demands) {
  std::vector<NodeId> places;
  places.reserve(topology.size());
  for (const UnitId unit : units.of) places.push_back(node_of[unit]);
  const std::vector<Work> work = estimate_work(topology, traffic, cluster, places);
  std::vector<double> needed(units.all.size());
  for (FederateId id = 0; id < topology.size(); ++id) {
    if (!units.all[units.of[id]].realtime) continue;
    const FederateDecl& federate = topology.federate(id);
    const bool has_copies = count_copies(federate, cluster) > 1;
    double& so_far = needed[units.of[id]];
    const double share = std::min(1 - so_far, work[id].cores / (has_copies ? busy_with_copies : full_thread));
    so_far += share;
    Demand& demand = demands[places[id]];
    (units.all[units.of[id]].pin == none ? demand.free : demand.pinned) += share;
    if (has_copies && federate.pin == none) demand.movable += share;
  }
  return needed;
}

/// Those that ask for most give way when cores are short. Returns the cores that are left.
std::uint32_t count_leading(const Host& host, const Cluster& cluster, std::span<Demand> demands) {
  std::uint32_t all = 0;
  for (const NodeId node : host.nodes) {
    const std::uint32_t given = cluster.nodes[node].threads;
    all += demands[node].leading = given > 0 ? given : demands[node].wanted();
  }
  const auto open_count = [&](NodeId node) {
    return cluster.nodes[node].threads == 0 ? demands[node].leading : 0;
  };
  for (; all > host.machine.cores; --all) {
    const NodeId largest = std::ranges::max(host.nodes, {}, open_count);
    if (open_count(largest) <= 1) return 0;
    --demands[largest].leading;
  }
  return host.machine.cores - all;
}

/// By NodeId, the threads that it should have for other nodes' copies alone. It needs none if its leading
/// threads could each take over a shard as well.
std::vector<std::uint32_t> count_standby(std::span<const Demand> demands, const Cluster& cluster) {
  std::vector<std::uint32_t> counts(demands.size());
  const std::vector<Followers> followers = choose_followers(cluster);
  for (NodeId leader = 0; cluster.copies > 1 && leader < followers.size(); ++leader) {
    const Demand& theirs = demands[leader];
    for (const NodeId follower : {followers[leader].after, followers[leader].before}) {
      if (follower == leader) continue;
      const Demand& own = demands[follower];
      const std::uint32_t moving = std::min(whole(theirs.movable), theirs.leading);
      const bool has_room =
          moving == 0 || (own.free + own.pinned) / own.leading + theirs.movable / moving + second_shard <= 1;
      if (theirs.leading > own.leading) counts[follower] = std::max(counts[follower], theirs.leading);
      if (!has_room) counts[follower] = std::max(counts[follower], moving);
    }
  }
  return counts;
}

void choose_threads(std::span<Demand> demands, Cluster& cluster) {
  const std::vector<Host> hosts = hosts_of(cluster);
  std::vector<std::uint32_t> spare_cores;
  spare_cores.reserve(hosts.size());
  for (const Host& host : hosts) spare_cores.push_back(count_leading(host, cluster, demands));
  const std::vector<std::uint32_t> standby = count_standby(demands, cluster);
  for (std::size_t host = 0; host < hosts.size(); ++host) {
    std::vector<NodeId> open = hosts[host].nodes;
    std::erase_if(open, [&](NodeId node) { return cluster.nodes[node].threads > 0; });
    std::ranges::stable_sort(open, {}, [&](NodeId node) { return standby[node]; });
    std::size_t left = open.size();
    for (const NodeId node : open) {
      const std::uint32_t more = std::min<std::uint32_t>(standby[node], spare_cores[host] / left--);
      spare_cores[host] -= more;
      cluster.nodes[node].threads = demands[node].leading + more;
      cluster.nodes[node].threads_chosen = true;
    }
  }
}

}  // namespace

std::vector<WorkerAddress> assign_threads(const Topology& topology, const Traffic& traffic,
                                          const Units& units, std::span<const NodeId> node_of,
                                          Cluster& cluster) {
  std::vector<Demand> demands(cluster.nodes.size());
  const std::vector<double> needed = threads_needed(topology, traffic, units, node_of, cluster, demands);
  choose_threads(demands, cluster);

  // Two groups for each node. The second has its pinned units, if they get threads of their own.
  std::vector<std::uint32_t> parts;
  for (NodeId node = 0; node < demands.size(); ++node) {
    const Demand& demand = demands[node];
    const bool apart =
        cluster.nodes[node].threads_chosen && demand.leading > 1 && demand.leading == demand.wanted();
    const std::uint32_t pinned = apart ? whole(demand.pinned) : 0;
    parts.insert(parts.end(), {demand.leading - pinned, pinned});
  }
  std::vector<std::uint32_t> group_of(units.all.size(), none);
  for (UnitId unit = 0; unit < units.all.size(); ++unit) {
    const std::uint32_t first = 2 * node_of[unit];
    if (units.all[unit].realtime)
      group_of[unit] = units.all[unit].pin != none && parts[first + 1] > 0 ? first + 1 : first;
  }
  const std::vector<std::uint32_t> part_of = divide(units, needed, group_of, parts);
  std::vector<WorkerAddress> addresses;
  addresses.reserve(units.all.size());
  for (UnitId unit = 0; unit < units.all.size(); ++unit) {
    const std::uint32_t first = 2 * node_of[unit];
    addresses.push_back(
        {node_of[unit], 1 + (group_of[unit] == first + 1 ? parts[first] : 0) + part_of[unit]});
  }
  return addresses;
}

}  // namespace tw::plan
