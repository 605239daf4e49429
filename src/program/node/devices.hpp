#pragma once

// Drivers, and sinks with a command period, are devices. They have no schedule: their node opens them with
// the modules that its folder lists for them.

#include <filesystem>
#include <functional>

#include "base/code_id.hpp"
#include "model/shard_spec.hpp"

namespace tw::node {

/// Those of the types that are the node's devices.
std::vector<TypeCode> of_own_devices(std::span<const TypeCode> types, std::span<const ShardSpec> shards,
                                     NodeId self);

/// Each of those types, from its module in the folder. A C++ module comes from `shared`, so that it is loaded
/// once. Throws Error.
abi::Catalog load_devices(const std::filesystem::path& folder, std::span<const TypeCode> types,
                          const std::function<abi::Catalog(CodeId)>& shared);

}  // namespace tw::node
