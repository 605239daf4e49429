#pragma once

// A federation runs by the plan that was stored when it was created. These check that the user's files still
// say the same, so that an edit is never silently ignored.

#include <filesystem>
#include <functional>
#include <span>
#include <vector>

#include "base/facts.hpp"
#include "folder/data_folder.hpp"
#include "model/plan.hpp"
#include "tagwarden/abi.hpp"

namespace tw::node {

/// Throws Error if they differ.
void require_fit(const Cluster& cluster, const Cluster& before);
/// Loads modules. Throws Error if their types are not those of these shards.
abi::Catalog load_fitting_module(std::span<const std::filesystem::path> files,
                                 std::span<const ShardSpec> shards);

/// Any kept version may still run, or have sent what waits. So what a type adds to the plan's facts must
/// agree with every version of it, and of the other ends of its connections. Call it before the catalog's
/// modules are kept, so that refused code bars no rollback. The node may have missed a version, so it
/// calls `ask_others` about what is new to it. Throws Error.
void require_fit_with_kept(const abi::Catalog& catalog, std::span<const ShardSpec> shards,
                           const folder::DataFolder& folder,
                           const std::function<std::vector<TypeFacts>()>& ask_others);

struct Code {
  abi::Catalog catalog;
  std::vector<Duration> time_limits;  // For one call, by FederateId.
};

/// Loads the federation file and its module. Throws Error if they, or the cluster, do not fit the plan.
/// Unless it `runs_python`, a node takes the Python types on trust from the plan, and needs no Python.
Code load_fitting(const std::filesystem::path& file, const Cluster& cluster, const Plan& plan,
                  bool runs_python = true);

}  // namespace tw::node
