#pragma once

#include <boost/interprocess/mapped_region.hpp>
#include <filesystem>

#include "base/ids.hpp"

namespace tw::history {

/// How far a checker has read each shard's log, so that the nodes on its host trim nothing that it has yet to
/// see. They share a mapped file, so a look costs no system call. Any thread may call it.
class Bookmarks {
 public:
  /// Makes the file afresh, with nothing read. Throws Error.
  static Bookmarks create(const std::filesystem::path& file, std::size_t shards);
  /// Throws Error.
  explicit Bookmarks(const std::filesystem::path& file);

  void place(ShardId shard, Index index);
  /// The last entry that was read, or 0. Throws Error if the file has no such shard.
  [[nodiscard]] Index of(ShardId shard) const;

 private:
  [[nodiscard]] Index& slot(ShardId shard) const;

  boost::interprocess::mapped_region region_;
};

}  // namespace tw::history
