#pragma once

#include <map>
#include <mutex>

#include "model/shard_spec.hpp"
#include "protocol/standing.hpp"

namespace tw::node {

/// What is wrong with the drivers and fail-safes of a node. They run beside its shards, which cannot tell.
/// Any thread may call it.
class DeviceFaults {
 public:
  /// It replaces that federate's last, and lapses after `lasts`.
  void raise(const ShardSpec& shard, std::uint32_t federate, std::string text, Duration lasts = forever);
  /// The same, for a fail-safe that has failed.
  void raise_for_fail_safe(const ShardSpec& shard, std::uint32_t federate, std::string text);
  void clear(const ShardSpec& shard, std::uint32_t federate);
  /// All, though only the first few have their own text.
  [[nodiscard]] std::vector<protocol::DeviceFault> in(ShardId shard) const;

 private:
  struct Raised {
    protocol::DeviceFault fault;
    Duration until{};
  };

  void keep(ShardId shard, std::uint32_t federate, Raised raised);

  mutable std::mutex mutex_;
  std::map<std::pair<ShardId, std::uint32_t>, Raised> raised_;
};

}  // namespace tw::node
