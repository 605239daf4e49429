#pragma once

#include "mqtt/queues.hpp"
#include "mqtt/shard_feed.hpp"
#include "mqtt/spare.hpp"

namespace tw::mqtt {

/// What the legs from topics to ingress ports share. To make it takes no session, and waits for no shard.
struct Inbound {
  Inbound(Client& client, const Routing& routing, const Shared& shared, std::uint32_t naming,
          std::function<void(const std::string&)> drain)
      : routing(routing),
        shared(shared),
        complaints(shared),
        spare(shared, routing.filters()),
        queues(routing, shared, naming, std::move(drain)) {
    for (const auto& [shard, ports] : routing.ports_by_shard())
      feeds.try_emplace(shard, client, ports, shared, complaints);
  }

  const Routing& routing;
  const Shared& shared;
  Complaints complaints;
  Spare spare;
  Queues queues;
  std::map<ShardId, ShardFeed> feeds;
};

/// Reads a shard's own queue. To make it waits for that shard.
std::unique_ptr<Leg> make_shard_queue(Inbound& inbound, ShardId shard);
/// Hands a former queue's topics to its heirs, saves what it holds, and removes it from the broker.
std::unique_ptr<Leg> make_former_queue(Inbound& inbound, const std::string& name);

}  // namespace tw::mqtt
