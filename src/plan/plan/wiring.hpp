#pragma once

#include "model/plan.hpp"
#include "plan/loops.hpp"

namespace tw::plan {

/// Fills in each shard's types, federates, channels, links, loops and subscribers.
void wire_shards(const Topology& topology, const Loops& loops, std::span<const std::uint32_t> ranks,
                 std::span<const Maxwait> maxwaits, Plan& plan);

}  // namespace tw::plan
