#pragma once

// What a takeover obeys and the planner judges budgets by.

#include "model/shard_spec.hpp"

namespace tw {

/// How late a leader may be before its heir takes over. Zero if the shard has no deadline to keep. It is what
/// a whole hop may take, as for the flush time: more would leave a slow leader to use up the maxwaits.
inline Duration allowance(const ShardSpec& spec) {
  constexpr Duration least = std::chrono::milliseconds{5};  // Any host stalls for that long now and then.
  return spec.realtime ? std::max(spec.hop + std::min(spec.spare, spec.hop), least) : Duration{};
}

/// How long the shard stands still when its leader does. `forever` if it has no heir.
inline Duration takeover_time(const ShardSpec& spec) {
  if (!spec.realtime || spec.pinned || spec.copies.size() < 3) return forever;
  // The heir is owed a word every half allowance. The vote and the first commit take a hop together.
  return allowance(spec) * 3 / 2 + spec.hop;
}

}  // namespace tw
