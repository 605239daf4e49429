#pragma once

// A federation runs by the plan that was stored when it was created, and by the settings in its logs. These
// check that the user's files still say the same, so that an edit is never silently ignored.

#include <filesystem>
#include <span>
#include <vector>

#include "base/error.hpp"
#include "model/plan.hpp"
#include "tagwarden/abi.hpp"

namespace tw::node {

/// The files do not fit the plan. Their modules are loaded, if that was possible.
struct Misfit : Error {
  Misfit(const std::string& reason, const abi::Catalog& loaded)
      : Error("{}", reason), catalog(std::make_shared<const abi::Catalog>(loaded)) {}

  std::shared_ptr<const abi::Catalog> catalog;
};

std::string describe_misfits(std::span<const std::string> misfits, const std::string& what);

/// Throws Error if they differ in more than which nodes they have, since the file may be of any version.
void require_fit(const Cluster& cluster, const Cluster& before);
/// Throws Misfit, which names `what`, if the types are not those of these shards.
void require_fit(const abi::Catalog& catalog, std::span<const ShardSpec> shards, const std::string& what);
/// Loads modules. Throws Misfit if their types are not those of these shards.
abi::Catalog load_fitting_module(std::span<const std::filesystem::path> files,
                                 std::span<const ShardSpec> shards);

struct Code {
  abi::Catalog catalog;
  std::vector<Duration> time_limits;    // For one call, by FederateId.
  std::vector<std::string> live_edits;  // How the file differs from the plan in what `apply` changes.
};

/// Loads the federation file and its module. Throws Misfit if they do not fit the plan.
/// Live settings may differ, since the file may be of any version.
/// Unless it `runs_python`, a node takes the Python types on trust from the plan, and needs no Python.
Code load_fitting(const std::filesystem::path& file, Plan plan, bool runs_python = true);

}  // namespace tw::node
