#include "node/descriptors.hpp"

#include <sys/resource.h>

#include <set>

#include "link/search.hpp"
#include "shard/stop/relay_tree.hpp"

namespace tw::node {
namespace {

// The most descriptors that each of these has open at once, with some to spare.
constexpr std::size_t for_process = 80;  // With the edge's threads.
constexpr std::size_t for_worker = 8;
constexpr std::size_t for_copy = 38;   // Its log and its incident log, with their syncs and readers.
constexpr std::size_t for_link = 4;    // TCP and UDP, twice while one connection replaces another.
constexpr std::size_t for_page = 160;  // Its server keeps to 128 connections.
constexpr std::size_t brief_calls_at_once = 128;

}  // namespace

// A stop stays connected to each shard's leader, and the page to each node. Their other calls take turns.
std::size_t descriptors_for_own_calls(const Cluster& cluster, bool has_page) {
  std::size_t calls = 2 * std::min(cluster.nodes.size(), brief_calls_at_once);
  for (const NodeSpec& node : cluster.nodes) calls += node.threads + 1 + (has_page ? 1 : 0);
  return calls;
}

std::size_t own_descriptors(const NodeMap& nodes, NodeId self, std::span<const ShardSpec> shards,
                            const StopPlan& stops) {
  const Cluster& cluster = nodes.cluster();
  const std::size_t roots = std::min<std::size_t>(cluster.nodes.size(), shard::RelayTree::roots);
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
    for (const InboundLinkSpec& in : shard.inbound)
      link_to(link::calls_one_copy(shard) ? std::vector{in.copies.front()} : in.copies);
    link_to(stops.copies);
    if (shard.id != stops.decider) continue;
    for (NodeId node = 0; node < roots; ++node) {
      for (std::uint32_t asker = 0; asker <= cluster.nodes[node].threads; ++asker) link_to({{node, asker}});
    }
  }
  const NodeSpec& node = cluster.nodes[self];
  const std::size_t relayed_for = (node.threads + 1) * std::min<std::size_t>(cluster.nodes.size() - roots,
                                                                             shard::RelayTree::most_children);
  return for_process + for_worker * (node.python_worker() + 1) + for_copy * shards.size() +
         for_link * (links.size() + relayed_for) + descriptors_for_own_calls(cluster, node.web_port != 0) +
         (node.web_port != 0 ? for_page : 0);
}

net::CallerLimits room_for_callers(const NodeMap& nodes, NodeId self, std::span<const ShardSpec> shards,
                                   const StopPlan& stops) {
  rlimit files{};
  ::getrlimit(RLIMIT_NOFILE, &files);
  return net::CallerLimits::within(files.rlim_cur, own_descriptors(nodes, self, shards, stops));
}

}  // namespace tw::node
