#include "plan/packets.hpp"

#include <algorithm>
#include <boost/unordered/unordered_flat_set.hpp>
#include <cmath>
#include <map>

#include "model/link_timing.hpp"

namespace tw::plan {
namespace {

/// Parcels that come while a batch is on its way share the next.
constexpr double most_batches = 700;

constexpr double packet_bytes = 1'400;
/// A seat's holder sends one and gets one at each tick of its fastest port, and some are repeated.
constexpr double datagrams_a_tick = 2.3;

double a_second(Duration period) { return std::chrono::duration<double>{1} / period; }

double at_most_every(Duration spacing, double rate) {
  return spacing > Duration{} ? std::min(rate, a_second(spacing)) : rate;
}

double bytes_of(const Traffic::Flow& flow) { return flow.messages * flow.bytes; }

/// By ShardId: what its log grows by, and what its clients exchange with it.
struct Volumes {
  Volumes(const Topology& topology, const Traffic& traffic, const Plan& plan)
      : logged(plan.shards.size()), with_clients(plan.shards.size()) {
    std::map<std::string_view, double> ticks_of_seats;
    for (FederateId id = 0; id < topology.size(); ++id) {
      const FederateDecl& federate = topology.federate(id);
      const ShardId shard = plan.placements[id].shard;
      for (std::size_t output = 0; output < federate.output_widths.size(); ++output)
        logged[shard] += federate.output_widths[output] * bytes_of(traffic.flows[topology.port(id, output)]);
      if (topology.type(id).kind != abi::Kind::ingress) continue;
      with_clients[shard].bytes += bytes_of(traffic.flows[topology.port(id, 0)]);
      if (!federate.seat) continue;
      double& ticks = ticks_of_seats[federate.seat->name];
      with_clients[shard].packets += datagrams_a_tick * std::max(0.0, federate.rate - ticks);
      ticks = std::max<double>(ticks, federate.rate);
    }
  }

  std::vector<double> logged;
  std::vector<Carried> with_clients;
};

}  // namespace

double link_packets(double parcels) {
  parcels = std::max(parcels, a_second(link::keepalive));
  return parcels + at_most_every(link::ack_delay, 2 * parcels);
}

std::vector<Carried> estimate_packets(const Topology& topology, const Traffic& traffic, const Plan& plan) {
  std::map<Pair, double> ticks;  // By link.
  std::map<Pair, double> bytes;
  boost::unordered_flat_set<std::tuple<PortId, std::uint32_t, ShardId>> sent;
  Volumes volumes{topology, traffic, plan};
  std::vector<double> own_ticks(plan.shards.size());
  for (const Connection& wire : topology.federation.connections) {
    const ShardId from = plan.placements[wire.from].shard;
    const ShardId to = plan.placements[wire.to].shard;
    const double rate = traffic.flows[topology.port(wire)].tags;
    if (!topology.federate(wire.from).timers.empty()) own_ticks[from] = std::max(own_ticks[from], rate);
    if (from == to || !sent.emplace(topology.port(wire), wire.output_slot, to).second) continue;
    ticks[{from, to}] = std::max(ticks[{from, to}], rate);
    bytes[{from, to}] += bytes_of(traffic.flows[topology.port(wire)]);
    volumes.logged[to] += bytes_of(traffic.flows[topology.port(wire)]);
  }

  std::vector<Carried> carried(plan.cluster.nodes.size());
  const auto add = [&](WorkerAddress end, Carried more) {
    carried[end.node].packets += more.packets + more.bytes / packet_bytes;
    carried[end.node].bytes += more.bytes;
  };
  const auto exchange = [&](WorkerAddress one, WorkerAddress other, Carried more) {
    if (one.node == other.node) return;
    add(one, more);
    add(other, more);
  };
  std::vector<double> arrivals(plan.shards.size());
  for (const ShardSpec& shard : plan.shards) {
    for (const OutboundLinkSpec& link : shard.outbound) {
      const double parcels =
          at_most_every(std::max(link.spacing, shard.commit_spacing), ticks[{shard.id, link.to}]);
      arrivals[link.to] += parcels;
      exchange(shard.copies.front(), link.copies.front(),
               {link_packets(parcels), bytes[{shard.id, link.to}]});
    }
  }
  for (const ShardSpec& shard : plan.shards) {
    const double caused = arrivals[shard.id] / (1 + arrivals[shard.id] / most_batches);
    const double batches = at_most_every(shard.commit_spacing, own_ticks[shard.id] + caused);
    // An idle follower gets its heartbeats this often.
    const double beats = a_second(shard.heartbeat());
    // Fitted: runs show about one more exchange at each beat than entries and their receipts account for.
    const double extra = std::min(batches, beats);
    for (const WorkerAddress copy : std::span{shard.copies}.subspan(1))
      exchange(shard.copies.front(), copy,
               {2 * (extra + std::max(batches, beats)), volumes.logged[shard.id]});
    add(shard.copies.front(), volumes.with_clients[shard.id]);
  }
  return carried;
}

}  // namespace tw::plan
