#pragma once

#include <map>
#include <optional>
#include <string_view>
#include <vector>

#include "base/ids.hpp"
#include "tagwarden/time.hpp"

namespace tw::node {

bool tells_of_shortage(std::string_view reason);

/// Says when to start a copy again that has halted for want of memory, descriptors or threads.
class Shortages {
 public:
  /// Returns how long the copy is to rest, or nothing if `reason` tells of no shortage.
  std::optional<Duration> on_halted(ShardId shard, std::string_view reason, Duration now);
  std::vector<ShardId> take_due(Duration now);
  [[nodiscard]] Duration until_due(Duration now) const;
  void forget(ShardId shard) { rests_.erase(shard); }

 private:
  struct Rest {
    Duration length{};
    Duration end{};
    bool is_over = false;
  };

  std::map<ShardId, Rest> rests_;  // The latest of each copy.
};

}  // namespace tw::node
