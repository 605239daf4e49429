#include "plan/planner.hpp"

#include <fmt/core.h>

#include "model/answers.hpp"
#include "plan/completeness.hpp"
#include "plan/maxwaits.hpp"
#include "plan/placement.hpp"
#include "plan/pools.hpp"
#include "plan/ranks.hpp"
#include "plan/shards.hpp"
#include "plan/threads.hpp"
#include "plan/wiring.hpp"

namespace tw::plan {
namespace {

void check_nodes(const Federation& federation, const Cluster& cluster, Findings& findings) {
  if (std::ranges::none_of(cluster.nodes, &NodeSpec::leads))
    findings.error("nodes", {},
                   [&] { return cluster.nodes.empty() ? "the cluster has no nodes" : "no node may lead"; });
  for (const auto& federate : federation.federates) {
    const bool is_known = federate.pin < cluster.nodes.size();
    if (federate.pin == none || (is_known && cluster.nodes[federate.pin].leads)) continue;
    findings.error("pin", federate.location, [&] {
      if (is_known)
        return fmt::format("{} is pinned to {}, which has leads = false", federate.name,
                           cluster.nodes[federate.pin].name);
      return fmt::format("{} is pinned to node {}, but nodes count from 0 and the cluster has {}",
                         federate.name, federate.pin, cluster.nodes.size());
    });
  }
}

std::vector<WorkerAddress> stay_at(std::span<const WorkerAddress> given, const Federation& federation) {
  std::vector<WorkerAddress> homes{given.begin(), given.end()};
  for (const Grouping& group : federation.together) {
    for (const FederateId id : group.federates) homes[id].node = homes[group.federates.front()].node;
  }
  for (const std::vector<FederateId>& pool : members_of_pools(federation)) {
    for (const FederateId id : pool) homes[id] = homes[pool.front()];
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
  const std::vector<std::uint32_t> ranks = rank_phases(topology, findings);
  const bool placeable = !findings.failed();
  check_completeness(topology, findings);
  check_allowances(topology, findings);
  if (!placeable) return std::nullopt;

  const Loops loops = find_loops(topology);
  const Traffic traffic = estimate_traffic(topology);
  const std::vector<ShardLane> lanes = assign_lanes(topology);
  check_loads(topology, traffic, lanes, findings);
  const auto nodes = static_cast<std::uint32_t>(std::ranges::count(cluster.nodes, true, &NodeSpec::leads));
  Units units = form_units(topology, loops, traffic, lanes, nodes, findings);
  if (homes.empty()) units.stakes = avoidable_stakes(topology, {topology, ranks}, units, lanes, cluster);

  Plan plan{.name = federation.name, .cluster = cluster, .budgets = federation.budgets, .plain_math = true};
  const std::vector<WorkerAddress> workers =
      homes.empty() ? place(topology, units, cluster, findings) : stay_at(homes, federation);
  plan.auto_threaded = settle_threads(topology, units, workers, lanes, plan.cluster);
  form_shards(topology, traffic, lanes, workers, ranks, plan);
  const std::vector<Maxwait> maxwaits = derive_maxwaits(topology, plan, ranks, findings);
  if (findings.failed()) return std::nullopt;
  wire_shards(topology, loops, ranks, maxwaits, plan);
  set_latest_starts(topology, ranks, plan);
  space_bulk_links(lanes, plan);
  mark_awaited_presence(plan);
  mark_answers(plan);
  check_pools(federation, plan, findings);
  if (findings.failed()) return std::nullopt;
  for (ShardSpec& shard : plan.shards) {
    shard.hop = cluster.hop;
    shard.max_skew = cluster.max_skew;
  }
  return plan;
}

}  // namespace

Outcome make_plan(const Federation& federation, const Cluster& cluster,
                  std::span<const WorkerAddress> homes) {
  Findings findings{federation};
  std::optional<Plan> plan = try_plan(federation, cluster, homes, findings);
  return {std::move(plan), findings.problems()};
}

}  // namespace tw::plan
