#pragma once

// Where late turns into not healthy. docs/operations.md and docs/internals/audits.md state these.

#include "tagwarden/time.hpp"

namespace tw::health {

/// On top of every limit that the user has set. A failover or a loaded host costs less.
inline constexpr Duration grace = std::chrono::seconds{2};
/// For work on which the user has set no limit.
inline constexpr Duration open_ended_patience = std::chrono::seconds{10};
/// A budget is being missed once its misses have not let up for this long.
inline constexpr Duration lasting = std::chrono::seconds{5};
/// A second with at least this share on time is a let-up.
inline constexpr double tolerable_share = 0.99;
/// Misses that come in bouts are trouble under this share. A loaded host costs less.
inline constexpr double tolerable_share_in_bouts = 0.9;
/// A class is blind while under this share of its steps had all their inputs. A few dead sensors cost less.
inline constexpr double least_informed_share = 0.9;
/// Shares on time are over this much of the past.
inline constexpr Duration recent_span = std::chrono::seconds{10};

/// For what a whole shard owes: its commits, and keeping in touch.
constexpr Duration patience_with_shard(bool realtime) { return realtime ? grace : open_ended_patience; }

}  // namespace tw::health
