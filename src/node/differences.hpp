#pragma once

#include <span>
#include <string>
#include <vector>

#include "model/plan.hpp"
#include "tagwarden/abi.hpp"

namespace tw::node {

/// The first few ways in which the user's files differ from a stored plan, in words. Addresses and hints for
/// placement do not count.
std::vector<std::string> differences(const Federation& federation, const Plan& plan);
std::vector<std::string> differences(const Cluster& cluster, const Cluster& before);
std::vector<std::string> differences(const abi::Catalog& catalog, std::span<const ShardSpec> shards);

}  // namespace tw::node
