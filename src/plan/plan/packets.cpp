#include "plan/packets.hpp"

#include <algorithm>
#include <cmath>
#include <map>

#include "model/link_timing.hpp"

namespace tw::plan {
namespace {

/// Parcels that come while a batch is on its way share the next.
constexpr double most_batches = 700;

double a_second(Duration period) { return std::chrono::duration<double>{1} / period; }

double at_most_every(Duration spacing, double rate) {
  return spacing > Duration{} ? std::min(rate, a_second(spacing)) : rate;
}

}  // namespace

double link_packets(double parcels) {
  parcels = std::max(parcels, a_second(link::keepalive));
  return parcels + at_most_every(link::ack_delay, 2 * parcels);
}

std::vector<double> estimate_packets(const Topology& topology, const Traffic& traffic, const Plan& plan) {
  std::map<Pair, double> ticks;  // By link.
  std::vector<double> own_ticks(plan.shards.size());
  for (const Connection& wire : topology.federation.connections) {
    const ShardId from = plan.placements[wire.from].shard;
    const ShardId to = plan.placements[wire.to].shard;
    const double rate = traffic.flows[topology.port(wire)].tags;
    if (!topology.federate(wire.from).timers.empty()) own_ticks[from] = std::max(own_ticks[from], rate);
    if (from != to) ticks[{from, to}] = std::max(ticks[{from, to}], rate);
  }

  std::vector<double> packets(plan.cluster.nodes.size());
  const auto exchange = [&](WorkerAddress one, WorkerAddress other, double rate) {
    if (one.node == other.node) return;
    packets[one.node] += rate;
    packets[other.node] += rate;
  };
  std::vector<double> arrivals(plan.shards.size());
  for (const ShardSpec& shard : plan.shards) {
    for (const OutboundLinkSpec& link : shard.outbound) {
      const double parcels =
          at_most_every(std::max(link.spacing, shard.commit_spacing), ticks[{shard.id, link.to}]);
      arrivals[link.to] += parcels;
      exchange(shard.copies.front(), link.copies.front(), link_packets(parcels));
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
      exchange(shard.copies.front(), copy, 2 * (extra + std::max(batches, beats)));
  }
  return packets;
}

}  // namespace tw::plan
