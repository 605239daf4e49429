#pragma once

// The files of a data folder. docs/formats.md describes them.

#include <filesystem>

#include "folder/data_folder.hpp"
#include "storage/sealed.hpp"

namespace tw::folder {

inline constexpr const char* label_file = "tagwarden-folder";  // Written last: it makes the folder one.
inline constexpr const char* plan_file = "plan";
inline constexpr const char* node_plan_file = "node-plan";
inline constexpr const char* lock_file = "tagwarden-lock";  // Made first: it claims the directory.
// In the directory of a log that the federation was created with, before and after it is first opened.
inline constexpr const char* unstarted_file = "unstarted";
inline constexpr const char* started_file = "started";

inline std::string log_directory(ShardId shard) { return fmt::format("shard-{}", shard); }

struct Label {
  Identity identity;
  NodeId node = 0;
  std::string node_name;
  std::vector<ShardId> shards;
};

/// Ties a file's checksum to its folder, so that one from another folder is not taken for it.
inline std::uint64_t seed_of(const Identity& identity, NodeId node) {
  return storage::checksum(to_bytes(identity), node);
}

template <class T>
void store(storage::Disk& disk, const char* name, const T& value, std::uint64_t seed) {
  storage::write_atomically(disk, name, storage::seal(to_bytes(value), seed));
}

template <class T>
T load(const std::filesystem::path& directory, const char* name, std::uint64_t seed) {
  const auto disk = storage::open_disk(directory);
  const std::string path = disk->describe(name);
  const auto file = disk->open(name, storage::Access::read, storage::Caching::cached);
  if (!file) throw Error("{} is missing", path);
  auto value = storage::unseal<T>(storage::read_whole(*file), seed, path);
  if (!value) throw Error("{} is damaged, or comes from another folder", path);
  return std::move(*value);
}

}  // namespace tw::folder
