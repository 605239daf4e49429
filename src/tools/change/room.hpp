#pragma once

// `apply --stop` cannot go back once its verdict is out, and no shard starts without every node. So each must
// have room for all that it writes after that, and a change that would not fit is refused before.

#include <filesystem>
#include <span>
#include <string>
#include <vector>

#include "model/plan.hpp"

namespace tw::change {

struct DiskRoom {
  std::string disk;  // The same for nodes that share one. Empty if it is not known.
  std::uint64_t free_bytes = 0;
};

DiskRoom measure_room(const std::filesystem::path& folder);

struct NodeRoom {
  std::string node;
  DiskRoom room;  // Before it wrote its export.
  std::uint64_t export_bytes = 0;
};

/// What the new generation starts with.
struct PackSizes {
  std::vector<std::uint64_t> shards;
  std::uint64_t common = 0;  // The plan and the modules.
};

/// An obstacle for each disk that is too small. The `keepers` have every node's part, and the first of them
/// has the whole pack too.
std::vector<std::string> find_lack_of_room(const Plan& after, const PackSizes& sizes,
                                           std::span<const NodeRoom> nodes,
                                           std::span<const std::string> keepers);

}  // namespace tw::change
