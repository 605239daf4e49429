#pragma once

// `apply --stop` cannot go back once its verdict is out. So before anything stops, each node sets room aside
// for all that it will write, and gives that up stage by stage. The real sizes are checked again before the
// verdict.

#include <array>
#include <filesystem>
#include <map>
#include <span>
#include <string>
#include <vector>

#include "model/plan.hpp"

namespace tw::change {

struct DiskRoom {
  std::string disk;  // The same for nodes that share one. Empty if it is not known.
  std::uint64_t free_bytes = 0;
  std::uint64_t held_bytes = 0;  // By this node, for a change.
};

enum class RoomFor : std::uint8_t { export_file, parts, logs };
using RoomNeeded = std::array<std::uint64_t, 3>;  // For each of those.

/// Takes that much for each stage of a change, all or nothing, and leaves at least `kept_free`. Throws Error.
void hold_room(const std::filesystem::path& folder, std::uint64_t change,
               std::span<const std::uint64_t> bytes, std::uint64_t kept_free);
void release_room(const std::filesystem::path& folder, std::uint64_t change, RoomFor stage);
void release_room(const std::filesystem::path& folder, std::uint64_t change);
void release_all_room(const std::filesystem::path& folder);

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

/// By node. The `keepers` have every node's part, and any of them may have to write the whole pack.
std::map<std::string, RoomNeeded> room_needed(const Plan& after, const PackSizes& sizes,
                                              std::span<const NodeRoom> nodes,
                                              std::span<const std::string> keepers);

/// An obstacle for each disk that is too small.
std::vector<std::string> find_lack_of_room(const std::map<std::string, RoomNeeded>& needed,
                                           std::span<const NodeRoom> nodes);

}  // namespace tw::change
