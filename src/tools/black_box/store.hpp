#pragma once

#include <list>
#include <map>

#include "black_box/files.hpp"

namespace tw::black_box {

/// Writes one node's black box, and keeps it within its size. After a call has thrown, make another.
class Store {
 public:
  /// `node` outlives it.
  Store(const folder::FolderView& node, BlackBoxSpec spec);

  /// On return the block is on the disk.
  void add(ShardId shard, const Block& block);
  /// Deletes what is older than `keep_for` and near no incident or mark, and whatever no steps need any more.
  void expire();
  /// Whether steps have had to go, since the last call, for the disk and not for the size.
  bool take_shortage() { return std::exchange(is_short_of_disk_, false); }

 private:
  /// What is worth less goes first.
  enum class Worth : std::uint8_t { plain, incident, marked };

  struct Shard {
    fs::path generation;
    std::map<WallTime, WallTime> incidents;  // The spans of the files that have any: by each end, its start.
    WallTime newest{};
  };

  struct Steps {
    fs::path path;
    Shard* shard = nullptr;
    WallSpan span;
    std::uint64_t bytes = 0;
    bool is_open = false;
  };
  using Place = std::list<Steps>::iterator;

  /// A plan, or code.
  struct Support {
    std::uint64_t bytes = 0;
    WallTime last_used{};
  };

  void take_stock(const fs::path& generation);
  void keep_support(const std::string& name, WallTime used,
                    const std::function<std::optional<Bytes>()>& content);
  Place file_for(ShardId shard, const Label& label);
  [[nodiscard]] Worth worth_of(const Steps& file, const std::vector<WallTime>& marks) const;
  Place least_needed(const std::vector<WallTime>& marks, bool only_plain);
  void make_room(std::uint64_t bytes);
  Place remove(Place file);
  void remove_unused_support();

  const folder::FolderView& node_;
  BlackBoxSpec spec_;
  fs::path box_ = box_of(node_, spec_);
  fs::path generation_ = generation_path(box_, node_.identity());
  std::map<fs::path, Shard> shards_;
  std::list<Steps> files_;  // Oldest first.
  std::map<fs::path, Support> support_;
  std::uint64_t used_ = 0;
  bool is_short_of_disk_ = false;
  WallTime newest_{};  // Of what this process has added. Ages count from here, so no clock can empty the box.
};

}  // namespace tw::black_box
