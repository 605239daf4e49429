#include "plan/work.hpp"

#include <algorithm>
#include <boost/unordered/unordered_flat_set.hpp>

#include "base/units.hpp"

namespace tw::plan {
namespace {

constexpr std::uint32_t most_copies = 3;

// Fitted to the port and the benchmark's shapes; see journal/machine.md.
constexpr double link_end_events = 1.5;      // For a message, at each end of a link.
constexpr double sent_bytes_an_event = 120;  // Encrypted and sent, or received and decrypted.
constexpr double record_bytes = 5;           // Of a step, or in front of a payload.
constexpr double with_snapshots = 1.1;

}  // namespace

std::uint32_t count_copies(const FederateDecl& federate, const Cluster& cluster) {
  return std::clamp(federate.copies == 0 ? cluster.copies : federate.copies, 1U,
                    std::min(most_copies, static_cast<std::uint32_t>(cluster.nodes.size())));
}

std::vector<Work> estimate_work(const Topology& topology, const Traffic& traffic, const Cluster& cluster,
                                std::span<const std::uint32_t> places) {
  std::vector<double> events = traffic.load;
  std::vector<Work> work(topology.size());
  boost::unordered_flat_set<std::tuple<PortId, std::uint32_t, std::uint32_t>> linked;
  for (const Connection& wire : topology.federation.connections) {
    const Traffic::Flow& flow = traffic.flows[topology.port(wire)];
    const double logged = flow.messages * (flow.bytes + record_bytes);
    if (topology.type(wire.to).kind == abi::Kind::sink) work[wire.to].log_bytes += logged;
    if (places[wire.from] == places[wire.to] ||
        !linked.emplace(topology.port(wire), wire.output_slot, places[wire.to]).second)
      continue;
    work[wire.to].log_bytes += logged;
    for (const FederateId end : {wire.from, wire.to})
      events[end] += flow.messages * link_end_events + logged / sent_bytes_an_event;
  }
  for (FederateId id = 0; id < topology.size(); ++id) {
    const FederateDecl& federate = topology.federate(id);
    double logged = work[id].log_bytes + traffic.steps[id] * record_bytes;
    for (std::size_t output = 0; output < federate.output_widths.size(); ++output) {
      const Traffic::Flow& flow = traffic.flows[topology.port(id, output)];
      logged += std::max(1U, federate.output_widths[output]) * flow.messages * (flow.bytes + record_bytes);
    }
    logged *= with_snapshots;
    const double copied = 2 * (count_copies(federate, cluster) - 1) * logged;
    work[id] = {(events[id] + copied / sent_bytes_an_event) * in_seconds(one_event), logged};
  }
  return work;
}

std::vector<Work> estimate_work(const Topology& topology, const Traffic& traffic, const Plan& plan) {
  std::vector<ShardId> shards;
  shards.reserve(plan.placements.size());
  for (const Placement& placement : plan.placements) shards.push_back(placement.shard);
  return estimate_work(topology, traffic, plan.cluster, shards);
}

std::vector<Work> work_of_nodes(const Plan& plan, std::span<const Work> work) {
  std::vector<Work> nodes(plan.cluster.nodes.size());
  for (FederateId id = 0; id < work.size(); ++id) {
    const std::vector<WorkerAddress>& copies = plan.shards[plan.placements[id].shard].copies;
    nodes[copies.front().node].cores += work[id].cores;
    for (const WorkerAddress copy : copies) nodes[copy.node].log_bytes += work[id].log_bytes;
  }
  return nodes;
}

}  // namespace tw::plan
