#include "node/descriptors.hpp"

#include <sys/resource.h>

#include <set>

namespace tw::node {
namespace {

// The most descriptors that each of these has open at once, with some to spare.
constexpr std::size_t for_process = 80;  // With the edge's threads.
constexpr std::size_t for_worker = 8;
constexpr std::size_t for_copy = 38;   // Its log and its incident log, with their syncs and readers.
constexpr std::size_t for_link = 4;    // TCP and UDP, twice while one connection replaces another.
constexpr std::size_t for_node = 5;    // Calls that the page and a stop make to it and its shards.
constexpr std::size_t for_page = 160;  // Its server keeps to 128 connections.

}  // namespace

net::CallerLimits room_for_callers(const NodeMap& nodes, NodeId self, std::span<const ShardSpec> shards,
                                   const StopPlan& stops) {
  const Cluster& cluster = nodes.cluster();
  std::set<std::pair<std::uint32_t, WorkerAddress>> links;
  for (const ShardSpec& shard : shards) {
    const std::uint32_t worker = nodes.worker_on(self, shard.copies).worker;
    const auto link_to = [&](const std::vector<WorkerAddress>& copies) {
      for (const WorkerAddress copy : copies) {
        if (copy.node != self) links.emplace(worker, copy);
      }
    };
    link_to(shard.copies);
    for (const OutboundLinkSpec& link : shard.outbound) link_to(link.copies);
    for (const InboundLinkSpec& link : shard.inbound) link_to(link.copies);
    link_to(stops.copies);
    if (shard.id != stops.decider) continue;
    for (NodeId node = 0; node < cluster.nodes.size(); ++node) {
      for (std::uint32_t asker = 0; asker <= cluster.nodes[node].threads; ++asker) link_to({{node, asker}});
    }
  }
  const NodeSpec& node = cluster.nodes[self];
  const std::size_t own = for_process + for_worker * (node.python_worker() + 1) + for_copy * shards.size() +
                          for_link * links.size() + for_node * cluster.nodes.size() +
                          (node.web_port != 0 ? for_page : 0);
  rlimit files{};
  ::getrlimit(RLIMIT_NOFILE, &files);
  return net::CallerLimits::within(files.rlim_cur, own);
}

}  // namespace tw::node
