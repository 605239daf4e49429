#pragma once

#include <algorithm>

#include "model/shard_spec.hpp"

namespace tw {

/// Where the loop with that id is among the shard's, which ascend by id. `none` if the shard has no part in
/// it.
inline std::uint32_t loop_position(const ShardSpec& shard, std::uint32_t id) {
  const auto found = std::ranges::lower_bound(shard.loops, id, {}, &LoopSpec::id);
  if (found == shard.loops.end() || found->id != id) return none;
  return static_cast<std::uint32_t>(found - shard.loops.begin());
}

}  // namespace tw
