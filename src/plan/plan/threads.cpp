#include "plan/threads.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <boost/unordered/unordered_flat_set.hpp>
#include <cmath>
#include <map>

#include "base/units.hpp"

namespace tw::plan {
namespace {

/// The estimate overrates outputs that are mostly silent, and each shard costs syncs.
constexpr std::uint32_t most_chosen_threads = 16;
/// A tag that no other timer of the node shares is a visit of its own to all that it reaches, in cold memory.
constexpr double events_for_a_lone_tag = 6;
/// A seat's holder shares its frames with no other, and each is checked, logged and answered by itself.
constexpr double events_for_a_holders_message = 12;
/// A pool with this much work, or whose stated peak adds this much, gets a thread of its own.
constexpr double large_pool = 0.35 * thread_load;
constexpr double large_surge = thread_load / 8;
/// A step in Python crosses to another process and back.
constexpr double events_for_a_python_event = 32;
/// The load is only a guess, and a node's loss should not concern every federate.
constexpr double fewest_leaders = 3;
/// With no more nodes, three leaders cannot all have followers that lead nothing, so little would be gained.
constexpr std::size_t small_cluster = 5;
/// A unit leaves an overloaded thread only for one that is lighter by this many times its work.
constexpr double least_gap = 1.1;

bool has_holder(const Topology& topology, FederateId id) {
  return topology.type(id).kind == abi::Kind::ingress && topology.federate(id).seat;
}

/// By UnitId: the events a second that its ports' peak rates add. Each message is written and delivered.
std::vector<double> estimate_surges(const Topology& topology, const Units& units) {
  std::vector<double> surges(units.all.size());
  for (FederateId id = 0; id < topology.size(); ++id) {
    const FederateDecl& port = topology.federate(id);
    if (port.peak_rate <= port.rate) continue;
    const double events = 2.0 + static_cast<double>(topology.outgoing(id).size()) +
                          (has_holder(topology, id) ? events_for_a_holders_message : 0);
    surges[units.of[id]] += events * (port.peak_rate - port.rate);
  }
  return surges;
}

/// By UnitId: whether its clients could make the others on a thread late.
std::vector<bool> find_loners(const Topology& topology, const Units& units, std::span<const double> work) {
  const std::vector<double> surges = estimate_surges(topology, units);
  std::vector<bool> loners(units.all.size());
  for (FederateId id = 0; id < topology.size(); ++id) {
    const UnitId unit = units.of[id];
    if (surges[unit] > large_surge || (has_holder(topology, id) && work[unit] > large_pool))
      loners[unit] = true;
  }
  return loners;
}

/// METIS leaves threads idle where it has only a few large units to give out. So the units of an overloaded
/// thread go to the lightest, the heaviest first, as long as that helps.
void relieve_overloaded(std::vector<UnitId> members, std::span<const double> work, std::uint32_t threads,
                        std::vector<std::uint32_t>& thread_of) {
  std::vector<double> totals(threads);
  for (const UnitId unit : members) totals[thread_of[unit]] += work[unit];
  std::ranges::stable_sort(members, std::greater{}, [&](UnitId unit) { return work[unit]; });
  for (const UnitId unit : members) {
    double& own = totals[thread_of[unit]];
    const auto lightest = std::ranges::min_element(totals);
    if (own <= thread_load || own - *lightest < least_gap * work[unit]) continue;
    own -= work[unit];
    *lightest += work[unit];
    thread_of[unit] = static_cast<std::uint32_t>(lightest - totals.begin());
  }
}

/// After failovers, a thread may lead each shard of which it has a copy.
bool lacks_room_for_followers(const Topology& topology, const Units& units,
                              std::span<const WorkerAddress> homes, std::span<const ShardLane> lanes) {
  std::vector<NodeId> node_of(units.all.size());
  std::vector<std::uint32_t> thread_of(units.all.size());
  for (FederateId id = 0; id < homes.size(); ++id) {
    if (lanes[id] != ShardLane::realtime) continue;
    node_of[units.of[id]] = homes[id].node;
    thread_of[units.of[id]] = homes[id].worker;
  }
  const std::vector<double> work = estimate_work(topology, units, node_of);
  std::map<WorkerAddress, double> totals;
  for (UnitId unit = 0; unit < work.size(); ++unit) totals[{node_of[unit], thread_of[unit]}] += work[unit];
  return std::ranges::any_of(totals, [](const auto& total) { return 3 * total.second > thread_load; });
}

}  // namespace

std::vector<double> estimate_work(const Topology& topology, const Units& units,
                                  std::span<const NodeId> node_of) {
  std::vector<double> work = estimate_surges(topology, units);
  for (UnitId unit = 0; unit < work.size(); ++unit) work[unit] += units.all[unit].load;
  boost::unordered_flat_set<std::tuple<NodeId, Duration::rep, Duration::rep>> grids;
  for (FederateId id = 0; id < topology.size(); ++id) {
    const UnitId unit = units.of[id];
    if (paces_itself(topology.type(id))) work[unit] += events_for_a_lone_tag * topology.federate(id).rate;
    if (has_holder(topology, id)) work[unit] += events_for_a_holders_message * topology.federate(id).rate;
    for (const TimerSpec& timer : topology.federate(id).timers) {
      if (!units.all[unit].realtime || timer.period <= Duration{}) continue;
      if (grids.emplace(node_of[unit], timer.period.count(), (timer.offset % timer.period).count()).second)
        work[unit] += events_for_a_lone_tag / in_seconds(timer.period);
    }
  }
  for (UnitId unit = 0; unit < work.size(); ++unit) {
    if (!units.all[unit].realtime) work[unit] = 0;
  }
  return work;
}

void check_loads(const Topology& topology, const Traffic& traffic, std::span<const ShardLane> lanes,
                 Findings& findings) {
  for (FederateId id = 0; id < topology.size(); ++id) {
    const double cores = traffic.cores[id];
    if (lanes[id] != ShardLane::realtime || cores <= 1) continue;
    findings.warning("load", topology.federate(id).location, [&] {
      return fmt::format(
          "{} needs about {:.1f} cores if its senders write all that they may, but a federate runs on one "
          "thread; "
          "split its work between several",
          topology.federate(id).name, cores);
    });
  }
}

std::size_t count_leaders(const Topology& topology, const Units& units, const Cluster& cluster) {
  if (cluster.nodes.size() <= small_cluster) return cluster.nodes.size();
  std::vector<double> work = estimate_work(topology, units, std::vector<NodeId>(units.all.size()));
  double stated_seconds = 0;
  for (FederateId id = 0; id < topology.size(); ++id) {
    const UnitId unit = units.of[id];
    if (units.all[unit].realtime) stated_seconds += in_seconds(topology.federate(id).cost);
    const double weight = topology.type(id).python ? events_for_a_python_event : 1;
    work[unit] = std::max(work[unit], weight * units.all[unit].load);
  }
  const double total = std::accumulate(work.begin(), work.end(), 0.0);
  const auto nodes = static_cast<double>(cluster.nodes.size());
  const auto at_most = [&](double leaders, double load_of_each) {
    return std::min(std::floor(leaders), std::ceil(total / load_of_each));
  };
  // Up to a third of the nodes, each leader has two followers to itself. Up to half, no follower leads.
  double leaders =
      std::max({fewest_leaders, at_most(nodes / 3, roomy_load), at_most(nodes / 2, thread_load / 3)});
  // A node keeps half a thread free if it must follow as well as lead, or has no second thread.
  const auto has_one_thread = [](const NodeSpec& node) { return node.leads && node.threads == 1; };
  if (total > std::floor(nodes / 2) * thread_load || std::ranges::any_of(cluster.nodes, has_one_thread))
    leaders = std::max(leaders, at_most(nodes, thread_load / 2));
  // Reactions that may come at one tag should not take a thread longer than a hop.
  const double hops = stated_seconds / in_seconds(std::max(cluster.hop, Duration{1}));
  return static_cast<std::size_t>(std::max(leaders, std::min(nodes, std::ceil(hops))));
}

std::vector<WorkerAddress> assign_threads(const Topology& topology, const Units& units,
                                          std::span<const NodeId> node_of, const Cluster& cluster) {
  const std::vector<double> work = estimate_work(topology, units, node_of);
  const std::vector<bool> is_loner = find_loners(topology, units, work);
  const auto most_threads = [&](NodeId node) {
    const std::uint32_t stated = cluster.nodes[node].threads;
    return stated == auto_threads ? most_chosen_threads : stated;
  };
  std::vector<NodeId> sharing(units.all.size(), none);
  std::vector<std::vector<UnitId>> members(cluster.nodes.size());
  std::vector<std::vector<UnitId>> loners(cluster.nodes.size());
  std::vector<double> needed(cluster.nodes.size());
  for (UnitId unit = 0; unit < units.all.size(); ++unit) {
    const NodeId node = node_of[unit];
    if (!units.all[unit].realtime) continue;
    // Half of a node's threads are left for the rest.
    if (is_loner[unit] && loners[node].size() < most_threads(node) / 2) {
      loners[node].push_back(unit);
      continue;
    }
    sharing[unit] = node;
    members[node].push_back(unit);
    needed[node] += std::min(1.0, work[unit] / thread_load);
  }
  std::vector<std::uint32_t> threads;
  threads.reserve(cluster.nodes.size());
  for (NodeId node = 0; node < cluster.nodes.size(); ++node) {
    const auto left = static_cast<std::uint32_t>(most_threads(node) - loners[node].size());
    const auto chosen = std::min(left, static_cast<std::uint32_t>(std::ceil(needed[node])));
    threads.push_back(cluster.nodes[node].threads == auto_threads ? chosen : left);
  }

  std::vector<std::uint32_t> thread_of = partition_each(work, units.ties, sharing, threads);
  for (NodeId node = 0; node < cluster.nodes.size(); ++node) {
    relieve_overloaded(std::move(members[node]), work, threads[node], thread_of);
    for (const UnitId unit : loners[node]) thread_of[unit] = threads[node]++;
  }
  std::vector<WorkerAddress> addresses;
  addresses.reserve(units.all.size());
  for (UnitId unit = 0; unit < units.all.size(); ++unit)
    addresses.push_back({node_of[unit], 1 + thread_of[unit]});
  return addresses;
}

std::vector<NodeId> settle_threads(const Topology& topology, const Units& units,
                                   std::span<const WorkerAddress> homes, std::span<const ShardLane> lanes,
                                   Cluster& cluster) {
  std::uint32_t most = 1;
  for (FederateId id = 0; id < homes.size(); ++id) {
    if (lanes[id] == ShardLane::realtime) most = std::max(most, homes[id].worker);
  }
  if (cluster.copies > 1 && cluster.nodes.size() > 1 &&
      lacks_room_for_followers(topology, units, homes, lanes))
    most = std::max(most, std::min(2 * most, most_chosen_threads));
  std::vector<NodeId> settled;
  for (NodeId node = 0; node < cluster.nodes.size(); ++node) {
    if (cluster.nodes[node].threads != auto_threads) continue;
    cluster.nodes[node].threads = most;
    settled.push_back(node);
  }
  return settled;
}

}  // namespace tw::plan
