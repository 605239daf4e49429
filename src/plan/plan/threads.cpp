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
constexpr double most_chosen_threads = 16;
/// A tag that no other timer of the node shares is a visit of its own to all that it reaches, in cold memory.
constexpr double events_for_a_lone_tag = 6;
/// A seat's holder shares its frames with no other, and each is checked, logged and answered by itself.
constexpr double events_for_a_holders_message = 12;
/// A unit leaves an overloaded thread only for one that is lighter by this many times its work.
constexpr double least_gap = 1.1;

/// By UnitId, in events a second. Zero for those that are not on a realtime thread.
std::vector<double> estimate_work(const Topology& topology, const Units& units,
                                  std::span<const NodeId> node_of) {
  std::vector<double> work = units.loads();
  boost::unordered_flat_set<std::tuple<NodeId, Duration::rep, Duration::rep>> grids;
  for (FederateId id = 0; id < topology.size(); ++id) {
    const UnitId unit = units.of[id];
    if (paces_itself(topology.type(id))) work[unit] += events_for_a_lone_tag * topology.federate(id).rate;
    if (topology.type(id).kind == abi::Kind::ingress && topology.federate(id).seat)
      work[unit] += events_for_a_holders_message * topology.federate(id).rate;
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

std::vector<WorkerAddress> assign_threads(const Topology& topology, const Units& units,
                                          std::span<const NodeId> node_of, const Cluster& cluster) {
  const std::vector<double> work = estimate_work(topology, units, node_of);
  std::vector<NodeId> sharing(units.all.size(), none);
  std::vector<std::vector<UnitId>> members(cluster.nodes.size());
  std::vector<double> needed(cluster.nodes.size());
  for (UnitId unit = 0; unit < units.all.size(); ++unit) {
    if (!units.all[unit].realtime) continue;
    sharing[unit] = node_of[unit];
    members[node_of[unit]].push_back(unit);
    needed[node_of[unit]] += std::min(1.0, work[unit] / thread_load);
  }
  std::vector<std::uint32_t> threads;
  threads.reserve(cluster.nodes.size());
  for (NodeId node = 0; node < cluster.nodes.size(); ++node) {
    const auto chosen =
        static_cast<std::uint32_t>(std::clamp(std::ceil(needed[node]), 1.0, most_chosen_threads));
    threads.push_back(cluster.nodes[node].threads == auto_threads ? chosen : cluster.nodes[node].threads);
  }

  std::vector<std::uint32_t> thread_of = partition_each(work, units.ties, sharing, threads);
  for (NodeId node = 0; node < cluster.nodes.size(); ++node)
    relieve_overloaded(std::move(members[node]), work, threads[node], thread_of);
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
    most = std::max(most, std::min(2 * most, static_cast<std::uint32_t>(most_chosen_threads)));
  std::vector<NodeId> settled;
  for (NodeId node = 0; node < cluster.nodes.size(); ++node) {
    if (cluster.nodes[node].threads != auto_threads) continue;
    cluster.nodes[node].threads = most;
    settled.push_back(node);
  }
  return settled;
}

}  // namespace tw::plan
