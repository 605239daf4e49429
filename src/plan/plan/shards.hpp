#pragma once

#include "model/plan.hpp"
#include "plan/lanes.hpp"
#include "plan/traffic.hpp"

namespace tw::plan {

/// Whether two federates would be in one shard if they were on one thread.
bool may_share_shard(const Topology& topology, std::span<const ShardLane> lanes, const Cluster& cluster,
                     FederateId one, FederateId other);

/// Groups placed federates into shards and chooses where each shard's copies go. Fills in `plan.placements`,
/// and of each shard all but its types, federates, links, loops and subscribers.
void form_shards(const Topology& topology, const Traffic& traffic, std::span<const ShardLane> lanes,
                 std::span<const WorkerAddress> homes, std::span<const std::uint32_t> ranks, Plan& plan);

/// Spaces out the parcels to, and the commits of, each wired shard that has no deadline and many links, so
/// that its node's packets do not grow with their number. So too the parcels that busy realtime shards send.
void space_bulk_links(std::span<const ShardLane> lanes, Plan& plan);

}  // namespace tw::plan
