#include "plan/planner.hpp"

#include <fmt/core.h>

#include "plan/completeness.hpp"
#include "plan/followers.hpp"
#include "plan/leases.hpp"
#include "plan/maxwaits.hpp"
#include "plan/placement.hpp"
#include "plan/ranks.hpp"
#include "plan/shards.hpp"
#include "plan/skips.hpp"
#include "plan/spare.hpp"
#include "plan/threads.hpp"
#include "plan/wiring.hpp"
#include "plan/work.hpp"

namespace tw::plan {
namespace {

void check_nodes(const Federation& federation, const Cluster& cluster, Findings& findings) {
  if (cluster.nodes.empty()) findings.error("nodes", {}, [] { return "the cluster has no nodes"; });
  for (const auto& federate : federation.federates) {
    if (federate.pin == none || federate.pin < cluster.nodes.size()) continue;
    findings.error("pin", federate.location, [&] {
      return fmt::format("{} is pinned to node {}, but nodes count from 0 and the cluster has {}",
                         federate.name, federate.pin, cluster.nodes.size());
    });
  }
}

void check_room_for_copies(const Federation& federation, const Cluster& cluster, Findings& findings) {
  if (cluster.nodes.empty()) return;
  const std::size_t room = room_for_copies(cluster);
  const auto crowded = std::ranges::find_if(
      federation.federates, [&](const FederateDecl& each) { return count_copies(each, cluster) > room; });
  if (crowded == federation.federates.end()) return;
  findings.error("copies", crowded->location, [&] {
    const char* const place = cluster.nodes.front().site.empty() ? "rack" : "site";
    return fmt::format(
        "{0} is to have {1} copies, but the cluster has only {2} {3}{4}, and copies never share one. Add "
        "nodes "
        "elsewhere, lower `copies`, or leave `{3}` out of the cluster file",
        crowded->name, count_copies(*crowded, cluster), room, place, room == 1 ? "" : "s");
  });
}

std::vector<WorkerAddress> place_afresh(const Topology& topology, const Traffic& traffic, const Units& units,
                                        Cluster& cluster, Findings& findings) {
  const std::vector<NodeId> node_of =
      place(topology.federation, units, static_cast<std::uint32_t>(cluster.nodes.size()), findings);
  const std::vector<WorkerAddress> addresses = assign_threads(topology, traffic, units, node_of, cluster);
  std::vector<WorkerAddress> homes;
  homes.reserve(units.of.size());
  for (const UnitId unit : units.of) homes.push_back(addresses[unit]);
  return homes;
}

std::vector<WorkerAddress> stay_at(std::span<const WorkerAddress> given, const Federation& federation) {
  std::vector<WorkerAddress> homes{given.begin(), given.end()};
  for (const Grouping& group : federation.together) {
    for (const FederateId id : group.federates) homes[id].node = homes[group.federates.front()].node;
  }
  for (FederateId id = 0; id < homes.size(); ++id) {
    if (federation.federates[id].pin != none) homes[id].node = federation.federates[id].pin;
  }
  return homes;
}

std::optional<Plan> try_plan(const Federation& federation, const Cluster& cluster,
                             std::span<const WorkerAddress> homes, Findings& findings) {
  const Topology topology{federation};
  check_nodes(federation, cluster, findings);
  check_room_for_copies(federation, cluster, findings);
  const std::vector<std::uint32_t> ranks = rank_phases(topology, findings);
  const bool placeable = !findings.failed();
  check_completeness(topology, findings);
  if (!placeable) return std::nullopt;

  const Loops loops = find_loops(topology);
  const Traffic traffic = estimate_traffic(topology);
  const std::vector<Lane> lanes = assign_lanes(topology);
  const auto nodes = static_cast<std::uint32_t>(cluster.nodes.size());
  const Units units = form_units(topology, loops, traffic, lanes, nodes, findings);

  Plan plan{.name = federation.name, .cluster = cluster, .budgets = federation.budgets, .plain_math = true};
  const std::vector<WorkerAddress> addresses =
      homes.empty() ? place_afresh(topology, traffic, units, plan.cluster, findings)
                    : stay_at(homes, federation);
  form_shards(topology, traffic, lanes, addresses, ranks, plan);
  const Precedence precedence{topology, plan, ranks};
  const Slack slack{precedence, Slack::Limits::budgets_and_waits};
  const std::vector<Maxwait> maxwaits = derive_maxwaits(slack, findings);
  if (findings.failed()) return std::nullopt;
  wire_shards(topology, loops, ranks, maxwaits, plan);
  mark_urgent_timers(topology, plan);
  share_spare_time(slack, plan);
  spare_hubs(lanes, plan);
  for (ShardSpec& shard : plan.shards) {
    shard.hop = cluster.hop;
    shard.max_skew = cluster.max_skew;
  }
  allow_leases(plan);
  return plan;
}

}  // namespace

Outcome make_plan(const Federation& federation, const Cluster& cluster,
                  std::span<const WorkerAddress> homes) {
  Findings findings{federation};
  std::optional<Plan> plan = try_plan(federation, cluster, homes, findings);
  if (plan || std::ranges::count(cluster.nodes, 0U, &NodeSpec::threads) == 0)
    return {std::move(plan), findings.problems()};

  // Each cut between threads takes a hop from the budgets, which they may not have to spare.
  Cluster uncut = cluster;
  for (NodeSpec& node : uncut.nodes) {
    if (node.threads > 0) continue;
    node.threads = 1;
    node.threads_chosen = true;
  }
  return make_plan(federation, uncut, homes);
}

}  // namespace tw::plan
