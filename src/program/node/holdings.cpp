#include "node/holdings.hpp"

namespace tw::node {

Holdings::Holdings(const folder::DataFolder& folder, std::span<const ShardSpec> held) : folder_(folder) {
  for (const ShardSpec& shard : held) copies_[shard.id] = folder.copy_of(shard);
}

std::map<ShardId, std::uint32_t> Holdings::all() const {
  const std::lock_guard lock{mutex_};
  return copies_;
}

void Holdings::take(const ShardSpec& planned, std::uint32_t copy) {
  const std::lock_guard disk_lock{disk_mutex_};
  folder_.take_copy(planned, copy);
  const std::lock_guard lock{mutex_};
  copies_[planned.id] = copy;
}

void Holdings::give_up(ShardId shard) {
  const std::lock_guard disk_lock{disk_mutex_};
  {
    const std::lock_guard lock{mutex_};
    copies_.erase(shard);
  }
  folder_.give_up_copy(shard);
}

}  // namespace tw::node
