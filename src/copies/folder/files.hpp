#pragma once

// The files of a data folder. docs/internals/formats.md describes them.

#include <filesystem>

#include "folder/data_folder.hpp"
#include "folder/packed_file.hpp"
#include "storage/sealed.hpp"

namespace tw::folder {

inline constexpr const char* label_file = "tagwarden-folder";  // Written last: it makes the folder one.
inline constexpr const char* plan_file = "plan";
inline constexpr const char* node_plan_file = "node-plan";
inline constexpr const char* nodes_file = "nodes";  // Only once a node has been added, retired or moved.
inline constexpr const char* lock_file = "tagwarden-lock";  // Made first: it claims the directory.
inline constexpr const char* frozen_file = "frozen";        // A change has read it, so it must not run on.
inline constexpr const char* changing_file = "changing";    // These three are of `apply --stop`.
inline constexpr const char* release_file = "release";
inline constexpr const char* end_file = "end";  // Of an earlier generation.
inline constexpr const char* drained_file = "drained";
inline constexpr const char* promise_file = "promise";
inline constexpr const char* superseded_file = "superseded";
inline constexpr const char* facts_file = "facts";    // Only format 3 wrote it.
inline constexpr const char* claims_file = "claims";  // Only formats 4 and 5 did.
inline constexpr const char* module_list_file = "modules";
inline constexpr const char* packed_modules_file = "first-modules";  // Only in a pack.
inline constexpr const char* code_directory = "code";
inline constexpr const char* offered_directory = "offered";  // What other nodes may download.
// In the directory of a log that the federation was created with, before and after it is first opened.
inline constexpr const char* unstarted_file = "unstarted";
inline constexpr const char* started_file = "started";

inline std::string log_directory(ShardId shard) { return fmt::format("shard-{}", shard); }

struct Label {
  Identity identity;
  NodeId node = 0;
  std::string node_name;
  std::vector<ShardId> shards;  // Those that it has a copy of now.
  std::vector<Guest> guests{};

  static constexpr std::size_t format_3_fields = 4;
};

/// Ties a file's checksum to its folder, so that one from another folder is not taken for it.
inline std::uint64_t seed_of(const Identity& identity, NodeId node) {
  return storage::checksum(to_bytes(identity), node);
}

}  // namespace tw::folder
