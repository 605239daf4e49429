#pragma once

// The files that go from host to host during a change. docs/internals/formats.md describes them.

#include "change/carry_records.hpp"
#include "change/room.hpp"
#include "change/seed.hpp"
#include "folder/code_bundle.hpp"
#include "folder/files.hpp"

namespace tw::change {

/// A folder that has been read for a change. It has the same token for as long as it has not run since.
struct Frozen {
  std::string node;
  std::uint64_t token = 0;
};

struct KeptModule {
  CodeId id = unknown_code;
  std::vector<folder::CodeBundle::File> files;
};

namespace old {

struct Export {
  folder::Identity identity;
  Frozen folder;
  Bytes plan;
  std::vector<SavedShard> shards;
  std::vector<SavedRecords> records;
  std::vector<EarlierRecords> left_behind;
  NodeList nodes;
  std::vector<CodeId> replaced;
  std::vector<KeptModule> code;
  std::vector<Duration> replaced_time_limits;

  static constexpr std::size_t format_2_fields = 4;
  static constexpr std::size_t format_3_fields = 5;
  static constexpr std::size_t format_4_fields = 7;
};

}  // namespace old

/// What one node has saved.
struct Export {
  using UpToFormat5 = old::Export;

  folder::Identity identity;
  Frozen folder;
  Bytes plan;  // The plan's file, from the nodes that have a copy of the first shard.
  std::vector<SavedShard> shards;
  std::vector<SavedRecords> records;
  std::vector<EarlierRecords> left_behind;
  NodeList nodes{};
  std::vector<KeptModule> code{};
  std::vector<TypeCode> first_modules{};   // None if the folder is from before format 6.
  std::vector<TypeCode> device_modules{};  // What its drivers and devices last ran. A backup has none.
  DiskRoom room{};
  bool is_current = false;  // Its node had run without a break since it took the order of an `apply --stop`.
};

namespace old {

inline change::Export upgraded(Export saved) {
  return {saved.identity,          std::move(saved.folder),  std::move(saved.plan),
          std::move(saved.shards), std::move(saved.records), std::move(saved.left_behind),
          std::move(saved.nodes),  std::move(saved.code)};
}

}  // namespace old

/// Written last into a change's pack, beside the plan, its parts and the seeds.
struct Manifest {
  folder::Identity before;
  folder::Identity after;
  std::vector<Frozen> exported;
  std::vector<std::string> nodes;  // After the change.
};

inline constexpr const char* manifest_file = "change";
inline constexpr std::uint64_t export_seed = 0x6578706f7274;  // So that no other file passes for these.
inline constexpr std::uint64_t manifest_seed = 0x6368616e6765;

inline std::string seed_file(ShardId shard) { return fmt::format("shard-{}.seed", shard); }
/// The name stays as it was released, so that a change that was cut short can be finished.
inline std::string pieces_file(ShardId shard) { return fmt::format("shard-{}.bequest", shard); }

/// Told of each step, as a line for a person.
using Progress = std::function<void(const std::string&)>;

}  // namespace tw::change
