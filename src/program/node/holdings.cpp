#include "node/holdings.hpp"

#include <ranges>

namespace tw::node {

Holdings::Holdings(const folder::DataFolder& folder, std::span<const ShardSpec> held) : folder_(folder) {
  for (const ShardSpec& shard : held) {
    copies_[shard.id] = folder.copy_of(shard);
    specs_[shard.id] = &shard;
  }
}

void Holdings::expect(const ShardSpec& planned, std::uint32_t worker) {
  const std::lock_guard lock{mutex_};
  specs_[planned.id] = &planned;
  workers_[planned.id] = worker;
}

std::optional<std::uint32_t> Holdings::worker_of(ShardId shard) const {
  const std::lock_guard lock{mutex_};
  const auto found = workers_.find(shard);
  return found == workers_.end() ? std::nullopt : std::optional{found->second};
}

std::vector<const ShardSpec*> Holdings::expected() const {
  const std::lock_guard lock{mutex_};
  const auto all = std::views::values(specs_);
  return {all.begin(), all.end()};
}

std::vector<const ShardSpec*> Holdings::held() const {
  const std::lock_guard lock{mutex_};
  std::vector<const ShardSpec*> shards;
  shards.reserve(copies_.size());
  for (const auto& [shard, copy] : copies_) shards.push_back(specs_.at(shard));
  return shards;
}

std::map<ShardId, std::uint32_t> Holdings::all() const {
  const std::lock_guard lock{mutex_};
  return copies_;
}

void Holdings::note_halt(ShardId shard) {
  const std::lock_guard lock{mutex_};
  if (copies_.contains(shard)) halted_.insert(shard);
}

std::set<ShardId> Holdings::halted() const {
  const std::lock_guard lock{mutex_};
  return halted_;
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
    halted_.erase(shard);
  }
  folder_.give_up_copy(shard);
}

}  // namespace tw::node
