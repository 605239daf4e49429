#pragma once

// Every module has its own version of the type of its inputs, so each release may add fields or take them
// away. Clients send any version that has been claimed, whether or not their shard has heard of it.

#include "apply/coordinator.hpp"
#include "simulation/world.hpp"

namespace tw::simulation {

/// Has the coordinator claim the fields that the file's modules add, as `apply` does, and returns them.
std::vector<TypeFacts> claim_fields(World& world, const File& file, apply::Coordinator& coordinator);

/// For that ingress port.
Bytes compose_message(World& world, const ShardSpec& shard, std::uint32_t port, const std::string& text);

}  // namespace tw::simulation
