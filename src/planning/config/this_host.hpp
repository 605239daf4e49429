#pragma once

#include <filesystem>

#include "model/cluster.hpp"

namespace tw::config {

/// As `local_cluster`, with this machine's cores and the room in `data`, and the threads left to the planner.
/// `data` need not exist yet.
Cluster cluster_on_this_host(std::uint32_t nodes, const std::filesystem::path& data);

}  // namespace tw::config
