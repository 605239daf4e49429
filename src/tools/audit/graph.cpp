#include "audit/graph.hpp"

#include <algorithm>

#include "base/error.hpp"

namespace tw::audit {

const std::vector<Channel>& exports(const Plan& plan, ShardId from, ShardId to) {
  const std::vector<OutboundLinkSpec>& links = plan.shards[from].outbound;
  const auto link = std::ranges::find(links, to, &OutboundLinkSpec::to);
  if (link == links.end()) throw Error("the plan's link from shard {} to {} has only one end", from, to);
  return link->channels;
}

Graph::Graph(const Plan& plan) : plan_(plan), sources_(plan.placements.size()) {
  std::vector<std::vector<Source>> writers(plan.shards.size());  // By shard and channel.
  for (const ShardSpec& shard : plan.shards) {
    for (const FederateSpec& federate : shard.federates) {
      std::uint16_t port = 0;
      for (const OutputSpec& output : federate.outputs) {
        for (std::uint32_t slot = 0; slot < output.width; ++slot)
          writers[shard.id].push_back(
              {.sender = federate.id, .output = port, .channel = output.first_channel + slot});
        ++port;
      }
    }
  }
  for (const ShardSpec& shard : plan.shards) {
    std::vector<Source>& channels = writers[shard.id];
    for (const InboundLinkSpec& link : shard.inbound) {
      for (const Channel channel : exports(plan, link.from, shard.id))
        channels.push_back(writers[link.from][channel]);
    }
    for (const FederateSpec& federate : shard.federates) {
      for (const InputSpec& input : federate.inputs) {
        const Source& writer = channels[input.channel];
        sources_[federate.id].push_back(
            {writer.sender, writer.output, input.port, input.delay, writer.channel});
      }
    }
  }
}

std::vector<bool> need_the_whole_picture(const Graph& graph) {
  std::vector<bool> marked(graph.size());
  std::vector<FederateId> unvisited;
  for (FederateId id = 0; id < graph.size(); ++id) {
    if (graph.federate(id).complete) unvisited.push_back(id);
  }
  while (!unvisited.empty()) {
    const FederateId id = unvisited.back();
    unvisited.pop_back();
    if (marked[id]) continue;
    marked[id] = true;
    for (const Source& source : graph.sources(id)) unvisited.push_back(source.sender);
  }
  return marked;
}

std::vector<bool> may_wait_for_clients(const Graph& graph) {
  std::vector<std::vector<FederateId>> receivers(graph.size());
  std::vector<FederateId> unvisited;
  for (FederateId id = 0; id < graph.size(); ++id) {
    if (graph.federate(id).ingress.client_tags) unvisited.push_back(id);
    for (const Source& source : graph.sources(id)) receivers[source.sender].push_back(id);
  }
  std::vector<bool> marked(graph.size());
  while (!unvisited.empty()) {
    const FederateId id = unvisited.back();
    unvisited.pop_back();
    if (marked[id]) continue;
    marked[id] = true;
    unvisited.insert(unvisited.end(), receivers[id].begin(), receivers[id].end());
  }
  return marked;
}

}  // namespace tw::audit
