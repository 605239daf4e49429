#pragma once

#include <map>
#include <mutex>

#include "folder/data_folder.hpp"

namespace tw::node {

/// The copies that a node has now. Any thread may call it.
class Holdings {
 public:
  Holdings(const folder::DataFolder& folder, std::span<const ShardSpec> held);

  /// By shard: which of its copies this is.
  [[nodiscard]] std::map<ShardId, std::uint32_t> all() const;
  /// These two wait for the disk, and throw Error. The shard's logs are not open.
  void take(const ShardSpec& planned, std::uint32_t copy);
  void give_up(ShardId shard);

 private:
  const folder::DataFolder& folder_;
  std::mutex disk_mutex_;
  mutable std::mutex mutex_;
  std::map<ShardId, std::uint32_t> copies_;
};

}  // namespace tw::node
