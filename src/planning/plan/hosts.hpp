#pragma once

#include "base/ids.hpp"
#include "model/cluster.hpp"

namespace tw::plan {

/// Where the cluster file says nothing: a small server, with a SATA disk.
inline constexpr Machine assumed_machine{.cores = 8, .disk_bytes_per_second = 600'000'000};

/// The nodes that have one `host`. They are taken to share its cores and one disk.
struct Host {
  std::vector<NodeId> nodes;
  Machine stated;   // The most that any of them says.
  Machine machine;  // The same, with assumptions in the gaps.
};

/// In the order of their first nodes.
std::vector<Host> hosts_of(const Cluster& cluster);

}  // namespace tw::plan
