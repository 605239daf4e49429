#pragma once

// What a link obeys and the planner counts its packets by.

#include "tagwarden/time.hpp"

namespace tw::link {

/// Each end says something at least this often.
inline constexpr Duration keepalive = std::chrono::milliseconds{200};
inline constexpr Duration silence_limit = 3 * keepalive;
/// Acknowledgements only free disk and open the sender's window, so they can wait.
inline constexpr Duration ack_delay = std::chrono::milliseconds{50};

}  // namespace tw::link
