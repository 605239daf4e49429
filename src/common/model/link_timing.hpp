#pragma once

// What a link obeys and the planner counts its packets by.

#include "tagwarden/time.hpp"

namespace tw::link {

/// Each end says something at least this often.
inline constexpr Duration keepalive = std::chrono::milliseconds{200};
inline constexpr Duration silence_limit = 3 * keepalive;
/// Acknowledgements only free disk and open the sender's window, so they can wait.
inline constexpr Duration ack_delay = std::chrono::milliseconds{50};
/// Between the commits of a shard that is not realtime, on a busy node. One with many links may get more.
inline constexpr Duration bulk_commit_spacing = std::chrono::milliseconds{10};

}  // namespace tw::link
