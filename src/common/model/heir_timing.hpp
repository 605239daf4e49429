#pragma once

// Which shards have an heir, and how long it waits. The runtime obeys this, and `plan` prints it.

#include "model/shard_spec.hpp"

namespace tw {

struct HeirTiming {
  enum class Lack : std::uint8_t { none, not_needed, pinned, too_few_copies, too_little_slack };

  Lack lack = Lack::none;
  Duration slack{};      // The least latest start of the shard's federates.
  Duration wait{};       // How late the leader may be at one time. Zero with no heir.
  Duration tolerance{};  // How late it may be again and again.
};

/// Any host stalls for nearly this long now and then.
inline constexpr Duration shortest_heir_wait = std::chrono::milliseconds{8};

/// After that wait. A hop is a commit and a crossing at their worst, so this holds the vote and the first
/// commit.
inline Duration takeover_time(const ShardSpec& shard) { return shard.hop * 3 / 2; }

HeirTiming heir_timing(const ShardSpec& shard);

}  // namespace tw
