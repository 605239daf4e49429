#pragma once

// The files of one node's black box. See docs/internals/formats.md. Calls throw std::runtime_error.

#include "black_box/block.hpp"
#include "folder/data_folder.hpp"

namespace tw::black_box {

namespace fs = std::filesystem;

inline constexpr const char* identity_file = "identity";  // Written after the plan beside it.
inline constexpr const char* steps_extension = ".steps";
inline constexpr const char* incident_extension = ".incident";  // Empty, and beside the steps that have one.

/// A moment that an operator wants kept.
struct Mark {
  WallTime at{};
  std::string note;
  friend auto operator<=>(const Mark&, const Mark&) = default;
};

/// A file of blocks.
struct StepsFile {
  fs::path path;
  Index first = 0;
  WallTime from{};
};

struct StoredBlock {
  Label label;
  std::uint64_t offset = 0;  // Of its batches.
};

struct Labels {
  std::vector<StoredBlock> blocks;  // Those whose labels are whole.
  bool has_damage = false;
};

/// Where that node records.
fs::path box_of(const folder::FolderView& node, const BlackBoxSpec& spec);
void make_box(const fs::path& box);
/// `path` if it is one node's black box, or else those that it holds.
std::vector<fs::path> boxes_at(const fs::path& path);

/// Sorted. None if there is no such directory.
std::vector<fs::path> paths_in(const fs::path& directory, std::string_view prefix = {});

fs::path generation_path(const fs::path& box, const folder::Identity& identity);
std::vector<fs::path> generations_in(const fs::path& box);
fs::path shard_path(const fs::path& generation, ShardId shard);
ShardId shard_at(const fs::path& path);
std::vector<fs::path> shards_in(const fs::path& generation);

fs::path steps_path(const fs::path& shard, Index first, WallTime from);
/// In the order of their entries.
std::vector<StepsFile> steps_in(const fs::path& shard);

/// Ties blocks to their generation and shard.
std::uint64_t block_seed(const folder::Identity& identity, ShardId shard);
Bytes pack_block(const Block& block, std::uint64_t seed);
/// None if the file is gone.
Labels read_labels(const fs::path& file, std::uint64_t seed,
                   std::size_t most = std::numeric_limits<std::size_t>::max());
std::vector<Bytes> read_batches(const fs::path& file, std::uint64_t offset, std::uint64_t seed);

/// The code that a node's folder keeps, as one file. None if it lacks that.
std::optional<Bytes> pack_code(const folder::FolderView& node, CodeId code);

fs::path mark_path(const fs::path& box, WallTime at);
/// Adds its note to those of that moment, unless it is empty or among them.
void add_mark(const fs::path& box, const Mark& mark);
/// One for each note of that moment, or one without a note.
std::vector<Mark> read_marks(const fs::path& box, WallTime at);
/// Ascending.
std::vector<WallTime> marks_in(const fs::path& box);

}  // namespace tw::black_box
