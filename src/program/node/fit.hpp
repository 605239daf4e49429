#pragma once

// A federation runs by the plan that was stored when it was created. These check that a cluster file or a
// module fits that.

#include <span>

#include "model/plan.hpp"
#include "tagwarden/abi.hpp"

namespace tw::node {

std::string describe_misfits(std::span<const std::string> misfits, const std::string& what);

/// Throws Error if they differ in more than which nodes they have, since the file may be of any version.
void require_fit(const Cluster& cluster, const Cluster& before);
/// Throws Error, which names `what`, if the types are not those of these shards.
void require_fit(const abi::Catalog& catalog, std::span<const ShardSpec> shards, const std::string& what);

}  // namespace tw::node
