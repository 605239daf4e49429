#pragma once

#include "model/plan.hpp"
#include "plan/units.hpp"

namespace tw::plan {

/// Groups placed federates into shards and chooses where each shard's copies go. Fills in `plan.placements`,
/// and of each shard all but its types, federates, links, loops and subscribers.
void form_shards(const Topology& topology, const Traffic& traffic, std::span<const Lane> lanes,
                 const Units& units, std::span<const WorkerAddress> addresses,
                 std::span<const std::uint32_t> ranks, Plan& plan);

/// Spaces out the parcels to, and the commits of, each wired shard that has no deadline and many links, so
/// that its node's packets do not grow with their number.
void spare_hubs(std::span<const Lane> lanes, Plan& plan);

}  // namespace tw::plan
