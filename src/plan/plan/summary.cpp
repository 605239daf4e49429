#include "plan/summary.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <boost/unordered/unordered_flat_set.hpp>
#include <map>
#include <set>

#include "base/text.hpp"
#include "base/units.hpp"
#include "model/heir_timing.hpp"
#include "plan/bearing.hpp"
#include "plan/lookup.hpp"
#include "plan/maxwaits.hpp"
#include "plan/packets.hpp"
#include "plan/paths.hpp"
#include "plan/stakes.hpp"
#include "plan/traffic.hpp"
#include "plan/units.hpp"

namespace tw::plan {
namespace {

NodeId leader(const Plan& plan, ShardId shard) { return plan.shards[shard].copies.front().node; }

void add_shards_and_nodes(const Plan& plan, const Traffic& traffic, Summary& summary) {
  for (const NodeSpec& node : plan.cluster.nodes) summary.nodes.push_back({.name = node.name});
  std::vector<std::set<NodeId>> peers(summary.nodes.size());
  for (const ShardSpec& shard : plan.shards) {
    const NodeId home = leader(plan, shard.id);
    const auto meet = [&](NodeId other) {
      if (other == home) return;
      peers[home].insert(other);
      peers[other].insert(home);
    };
    Summary::Shard row{.id = shard.id,
                       .realtime = shard.realtime,
                       .python = shard.runs_python(),
                       .pinned = shard.pinned,
                       .worker = shard.copies.front().worker,
                       .federates = shard.federates.size(),
                       .links_in = shard.inbound.size(),
                       .links_out = shard.outbound.size()};
    for (const FederateSpec& federate : shard.federates) row.load += traffic.load[federate.id];
    for (const OutboundLinkSpec& link : shard.outbound) meet(leader(plan, link.to));
    for (const WorkerAddress copy : shard.copies) {
      row.copies.push_back(summary.nodes[copy.node].name);
      meet(copy.node);
    }
    for (const LoopSpec& loop : shard.loops)
      summary.loops = std::max<std::size_t>(summary.loops, loop.id + 1);
    summary.nodes[home].federates += row.federates;
    summary.nodes[home].load += row.load;
    summary.shards.push_back(std::move(row));
  }
  for (NodeId node = 0; node < peers.size(); ++node) summary.nodes[node].peers = peers[node].size();
}

std::string heir_trouble(const ShardSpec& shard, bool has_room) {
  using Lack = HeirTiming::Lack;
  const HeirTiming timing = heir_timing(shard);
  switch (timing.lack) {
    case Lack::pinned:
      return "no heir: only one node may lead a pinned shard";
    case Lack::too_few_copies:
      return "no heir: that takes three copies";
    case Lack::too_little_slack:
      return fmt::format("no heir: a takeover needs {} of slack, and its budgets and maxwaits leave {}",
                         to_text(shortest_heir_wait + takeover_time(shard)), to_text(timing.slack));
    case Lack::none:
      return has_room ? "" : "no follower's thread has room to lead it too; add threads or nodes";
    case Lack::not_needed:
      break;
  }
  return {};
}

void add_heirs(const Plan& plan, Summary& summary) {
  std::map<WorkerAddress, double> loads;
  for (const ShardSpec& shard : plan.shards) loads[shard.copies.front()] += summary.shards[shard.id].load;
  for (const ShardSpec& shard : plan.shards) {
    Summary::Shard& row = summary.shards[shard.id];
    const auto has_room = [&](WorkerAddress follower) { return loads[follower] + row.load <= thread_load; };
    row.heir_wait_ms = in_ms(heir_timing(shard).wait);
    row.heir_trouble =
        heir_trouble(shard, std::any_of(shard.copies.begin() + 1, shard.copies.end(), has_room));
  }
}

void add_rates(const Topology& topology, const Plan& plan, const Traffic& traffic, Summary& summary) {
  const auto add = [](Summary::Rate& rate, const Traffic::Flow& flow) {
    rate.messages += flow.messages;
    rate.bytes += flow.messages * flow.bytes;
  };
  boost::unordered_flat_set<std::tuple<PortId, std::uint32_t, ShardId>> sent;
  for (const Connection& wire : topology.federation.connections) {
    const Traffic::Flow& flow = traffic.flows[topology.port(wire)];
    const ShardId from = plan.placements[wire.from].shard;
    const ShardId to = plan.placements[wire.to].shard;
    add(summary.delivered, flow);
    if (from == to || !sent.emplace(topology.port(wire), wire.output_slot, to).second) continue;
    add(summary.between_shards, flow);
    if (leader(plan, from) != leader(plan, to)) add(summary.between_nodes, flow);
  }
}

std::string limit_text(const Federation& federation, const Path& path) {
  if (path.budget != none)
    return fmt::format("budget '{}' of {}", federation.budgets[path.budget].name, to_text(path.limit));
  return fmt::format("the {} that {} waits", to_text(path.limit), federation.federates[path.last].name);
}

void add_maxwaits(const Topology& topology, const Plan& plan, const Slack& slack, Summary& summary) {
  std::map<std::tuple<std::uint32_t, Duration, std::uint32_t>, Summary::Wait> groups;
  Paths paths{slack};
  for (FederateId id = 0; id < topology.size(); ++id) {
    const auto& federate = topology.federate(id);
    if (!federate.auto_maxwait) continue;
    const PhaseId phase = slack.waiting_phase(id);
    const Duration maxwait = spec_of(plan, id).maxwait.initial;
    Summary::Wait& group = groups[{federate.bank, maxwait, slack.budget(phase)}];
    if (group.federates++ > 0) continue;
    const Path path = paths.from(phase);
    group = {.bank = federate.name.substr(0, federate.name.find('[')),
             .federates = 1,
             .maxwait = maxwait,
             .limit = limit_text(topology.federation, path),
             .path = paths.names(path),
             .takes = paths.sum(path)};
  }
  for (auto& [key, group] : groups) summary.maxwaits.push_back(std::move(group));
}

void add_budgets(const Topology& topology, const Slack& slack, Summary& summary) {
  const std::vector<PhaseId> tightest = tightest_phases(topology, slack);
  Paths paths{slack};
  for (std::uint32_t index = 0; index < tightest.size(); ++index) {
    const Budget& budget = topology.federation.budgets[index];
    Summary::CriticalPath& row = summary.budgets.emplace_back();
    row.name = budget.name;
    row.within = budget.within;
    row.longest_hop = longest_hop(slack.precedence(), index);
    row.longest_sync = std::chrono::floor<std::chrono::microseconds>(row.longest_hop / syncs_in_a_hop);
    if (tightest[index] == none) continue;
    const Path path = paths.from(tightest[index]);
    row.slack = slack.latest(tightest[index]) - (slack.precedence().within(index) - bounded(budget.within));
    row.path = paths.names(path);
    row.takes = paths.sum(path);
  }
}

void add_commits(const Topology& topology, const Plan& plan, const Stakes& stakes, Summary& summary) {
  std::vector<bool> crosses;
  crosses.reserve(topology.federation.connections.size());
  for (const Connection& wire : topology.federation.connections)
    crosses.push_back(plan.placements[wire.from].shard != plan.placements[wire.to].shard);
  const std::vector<std::uint32_t> crossings = stakes.crossings_before(crosses);
  for (std::size_t index = 0; index < summary.budgets.size(); ++index) {
    std::vector<std::size_t>& counts = summary.budgets[index].federates_by_commits;
    for (const FederateId id : topology.federation.budgets[index].federates) {
      const std::size_t before = crossings[topology.last_phase(id)];
      counts.resize(std::max(counts.size(), before + 1));
      ++counts[before];
    }
  }
}

}  // namespace

Summary summarize(const Federation& federation, const Plan& plan) {
  const Topology topology{federation};
  const Traffic traffic = estimate_traffic(topology);
  std::vector<std::uint32_t> ranks(topology.phases());
  for (FederateId id = 0; id < topology.size(); ++id) {
    ranks[id] = spec_of(plan, id).rank;
    ranks[topology.last_phase(id)] = spec_of(plan, id).second_phase_rank;
  }

  Summary summary{
      .name = plan.name, .federates = topology.size(), .connections = federation.connections.size()};
  add_shards_and_nodes(plan, traffic, summary);
  add_heirs(plan, summary);
  const std::vector<Carried> carried = estimate_packets(topology, traffic, plan);
  for (NodeId node = 0; node < carried.size(); ++node) {
    summary.nodes[node].packets = carried[node].packets;
    summary.nodes[node].bytes = carried[node].bytes;
  }
  add_rates(topology, plan, traffic, summary);
  const Precedence precedence{topology, plan, ranks};
  add_maxwaits(topology, plan, slack_with_margins(precedence), summary);
  add_budgets(topology, {precedence, Slack::Limits::budgets}, summary);
  add_commits(topology, plan, {topology, ranks}, summary);
  return summary;
}

}  // namespace tw::plan
