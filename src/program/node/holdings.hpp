#pragma once

#include <map>
#include <mutex>
#include <set>

#include "folder/data_folder.hpp"

namespace tw::node {

/// The copies that a node has now, and the shards that it may be given one of. Any thread may call it.
class Holdings {
 public:
  Holdings(const folder::DataFolder& folder, std::span<const ShardSpec> held);

  /// From now on that worker has a copy of the shard, or may be given one. `planned` outlives this.
  void expect(const ShardSpec& planned, std::uint32_t worker);
  [[nodiscard]] std::optional<std::uint32_t> worker_of(ShardId shard) const;
  [[nodiscard]] std::vector<const ShardSpec*> expected() const;
  [[nodiscard]] std::vector<const ShardSpec*> held() const;

  /// By shard: which of its copies this is.
  [[nodiscard]] std::map<ShardId, std::uint32_t> all() const;
  /// That copy takes no further part, for as long as it is here.
  void note_halt(ShardId shard);
  [[nodiscard]] std::set<ShardId> halted() const;
  /// These two wait for the disk, and throw Error. The shard's logs are not open.
  void take(const ShardSpec& planned, std::uint32_t copy);
  void give_up(ShardId shard);

 private:
  const folder::DataFolder& folder_;
  std::mutex disk_mutex_;
  mutable std::mutex mutex_;
  std::map<ShardId, std::uint32_t> copies_;
  std::set<ShardId> halted_;
  std::map<ShardId, const ShardSpec*> specs_;
  std::map<ShardId, std::uint32_t> workers_;
};

}  // namespace tw::node
