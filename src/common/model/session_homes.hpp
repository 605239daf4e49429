#pragma once

// A named session has a *home*: the shard that orders its publishers and lists the shards that it has used.
// Logs depend on these choices, so they are part of the stored format.

#include <algorithm>
#include <optional>
#include <span>
#include <string_view>
#include <vector>

#include "model/member_name.hpp"
#include "model/plan.hpp"

namespace tw {

inline bool has_ingress(const ShardSpec& shard) {
  return std::ranges::count(shard.types, abi::Kind::ingress, &abi::TypeInfo::kind) > 0;
}

/// The shards that are homes. They are those that publishers need anyway, if that can be had without making
/// all of them depend on one pinned host.
inline std::vector<ShardId> session_homes(const Plan& plan) {
  std::vector<ShardId> fed;
  std::vector<ShardId> unpinned;
  std::vector<ShardId> both;
  for (const ShardSpec& shard : plan.shards) {
    const bool is_fed = has_ingress(shard);
    if (is_fed) fed.push_back(shard.id);
    if (!shard.pinned) unpinned.push_back(shard.id);
    if (is_fed && !shard.pinned) both.push_back(shard.id);
  }
  if (fed.size() == 1 || unpinned.empty()) return fed;
  return both.empty() ? unpinned : both;
}

/// A driver's session has none, since it has one port and one publisher.
inline std::optional<ShardId> home_of_session(std::string_view name, std::span<const ShardId> homes) {
  if (homes.empty() || name.starts_with(driver_session(""))) return std::nullopt;
  std::uint32_t hash = 0;
  for (const char each : name) hash = hash * 31 + static_cast<unsigned char>(each);
  return homes[hash % homes.size()];
}

/// A spool's session has no home, but a change that removes its port, or takes that to another pool, leaves
/// the count with this shard. So a count that is nowhere is zero, and a spool can tell a change from a
/// restore.
inline ShardId keeper_of_spool_count(std::string_view name, std::span<const ShardId> homes) {
  return home_of_session(name, homes).value_or(0);
}

}  // namespace tw
