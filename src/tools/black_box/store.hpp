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

  /// On return the block is on the disk. Returns false if the size is too small for it.
  bool add(ShardId shard, const Block& block);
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

  /// A plan, or code.
  struct Support {
    std::uint64_t bytes = 0;
    WallTime last_used{};
  };
  using Needs = std::set<const Support*>;

  struct Steps {
    fs::path path;
    Shard* shard = nullptr;
    WallSpan span;
    std::uint64_t bytes = 0;
    bool is_open = false;
    Needs needs{};
    std::uint64_t written_before = 0;
  };
  using Place = std::list<Steps>::iterator;

  struct Missing {
    fs::path path;
    Bytes content;
  };

  struct Stock {
    std::map<Worth, Place> oldest;     // By their ends.
    std::uint64_t lasting_bytes = 0;   // Of incidents and marks, with their code.
    std::uint64_t evidence_bytes = 0;  // The same without the code.
  };

  void take_stock(const fs::path& generation);
  /// As far as it is in the box.
  [[nodiscard]] Needs needs_of(const fs::path& generation, const std::set<CodeId>& codes) const;
  [[nodiscard]] std::vector<Missing> missing_for(const Block& block) const;
  Place file_for(ShardId shard, const Label& label, const Needs& needs);
  void append_to(Steps& steps, const Block& block, ByteView packed);
  [[nodiscard]] Worth worth_of(const Steps& file, const std::vector<WallTime>& marks) const;
  Stock stock_beside(const Needs& needs, const std::vector<WallTime>& marks);
  /// It spares `needs`. Returns false if the size is too small.
  bool make_room(std::uint64_t bytes, const Needs& needs);
  Place remove(Place file);
  void remove_unused_support(Needs needed);

  const folder::FolderView& node_;
  BlackBoxSpec spec_;
  fs::path box_ = box_of(node_, spec_);
  fs::path generation_ = generation_path(box_, node_.identity());
  std::map<fs::path, Shard> shards_;
  std::list<Steps> files_;  // Oldest first.
  std::map<fs::path, Support> support_;
  std::uint64_t used_ = 0;
  std::uint64_t written_ = 0;
  bool is_short_of_disk_ = false;
  WallTime newest_{};  // Of what this process has added. Ages count from here, so no clock can empty the box.
};

}  // namespace tw::black_box
