#pragma once

// Reads federation and cluster files. docs/federation-file.md describes both.

#include <filesystem>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "model/cluster.hpp"
#include "model/federation.hpp"
#include "model/plan.hpp"
#include "module/declared.hpp"

namespace tw::config {

/// `federation` is set unless one of the problems is more than a warning.
struct LoadedFederation {
  std::optional<Federation> federation;
  abi::Catalog catalog;
  std::vector<Problem> problems;
};

struct LoadedCluster {
  std::optional<Cluster> cluster;
  std::vector<Problem> problems;
};

/// Reads the file, its data tables and the modules that it names. The cluster resolves pins.
/// Members with keys keep the indices that they have in the `stored` plan.
LoadedFederation load_federation(const std::filesystem::path& file, const Cluster& cluster,
                                 const Plan* stored = nullptr);

/// The same for text whose types are already at hand, so that it needs no `module`.
/// Problems name `file`, and data tables are looked for beside it.
LoadedFederation parse_federation(std::string_view text, const abi::Catalog& catalog, const Cluster& cluster,
                                  const std::filesystem::path& file = "federation.toml",
                                  const Plan* stored = nullptr);

/// For options such as --module. A federation file stands for its modules with their `files`, and any other
/// path for a module without files. It loads none of them. Throws Error.
std::vector<module::Declared> declared_modules(std::span<const std::filesystem::path> paths);

LoadedCluster load_cluster(const std::filesystem::path& file);
LoadedCluster parse_cluster(std::string_view text, const std::filesystem::path& file = "cluster.toml");

/// The text of a cluster file that reads back as `cluster`, once every node has a port.
std::string cluster_file_text(const Cluster& cluster);

/// Nodes "node0", "node1"... on 127.0.0.1, with port 0 for the caller to fill in. Throws Error on a bad
/// count.
Cluster local_cluster(std::uint32_t nodes);

/// One line for each: "port.toml:12: error: ...".
std::string describe(const std::vector<Problem>& problems);

/// All that is needed to run a federation.
struct Prepared {
  abi::Catalog catalog;
  Federation federation;
  Plan plan;
};

/// Plans what was loaded, and adds the planner's problems to `loaded.problems`.
std::optional<Plan> plan_loaded(LoadedFederation& loaded, const Cluster& cluster);

// For commands and tests: each prints any warnings to stderr, or throws an Error that lists every problem.

Prepared prepare(const std::filesystem::path& file, const Cluster& cluster);
Prepared prepare(LoadedFederation loaded, const Cluster& cluster);
Prepared prepare_text(std::string_view text, const abi::Catalog& catalog, const Cluster& cluster);
Cluster read_cluster(const std::filesystem::path& file);

}  // namespace tw::config
