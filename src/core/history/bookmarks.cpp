#include "history/bookmarks.hpp"

#include <atomic>
#include <boost/interprocess/file_mapping.hpp>
#include <fstream>

#include "base/error.hpp"

namespace tw::history {

namespace ipc = boost::interprocess;

Bookmarks Bookmarks::create(const std::filesystem::path& file, std::size_t shards) {
  if (!(std::ofstream{file} << std::string(shards * sizeof(Index), '\0') << std::flush))
    throw Error("cannot create {}: {}", file.string(), std::strerror(errno));
  return Bookmarks{file};
}

Bookmarks::Bookmarks(const std::filesystem::path& file) {
  try {
    region_ = {ipc::file_mapping{file.c_str(), ipc::read_write}, ipc::read_write};
  } catch (const ipc::interprocess_exception& failure) {
    throw Error("cannot open the bookmarks in {}: {}", file.string(), failure.what());
  }
}

Index& Bookmarks::slot(ShardId shard) const {
  if (shard >= region_.get_size() / sizeof(Index)) throw Error("there is no bookmark for shard {}", shard);
  return static_cast<Index*>(region_.get_address())[shard];
}

void Bookmarks::place(ShardId shard, Index index) { std::atomic_ref{slot(shard)}.store(index); }

Index Bookmarks::of(ShardId shard) const { return std::atomic_ref{slot(shard)}.load(); }

}  // namespace tw::history
