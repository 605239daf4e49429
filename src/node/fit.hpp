#pragma once

// A federation runs by the plan that was stored when it was created. These check that the user's files still
// say the same, so that an edit is never silently ignored.

#include <filesystem>
#include <span>
#include <string>
#include <vector>

#include "model/plan.hpp"
#include "tagwarden/abi.hpp"

namespace tw::node {

/// The first few ways in which they differ, in words. Addresses and hints for placement do not count.
std::vector<std::string> differences(const Federation& federation, const Plan& plan);
std::vector<std::string> differences(const Cluster& cluster, const Cluster& before);
std::vector<std::string> differences(const abi::Catalog& catalog, std::span<const ShardSpec> shards);

/// Throws Error if they differ.
void require_fit(const Cluster& cluster, const Cluster& before);
/// Loads a module. Throws Error if its types are not those of these shards.
abi::Catalog load_fitting_module(const std::filesystem::path& file, std::span<const ShardSpec> shards);

struct Code {
  abi::Catalog catalog;
  std::vector<Duration> time_limits;  // For one call, by FederateId.
};

/// Loads the federation file and its module. Throws Error if they, or the cluster, do not fit the plan.
Code load_fitting(const std::filesystem::path& file, const Cluster& cluster, const Plan& plan);

}  // namespace tw::node
