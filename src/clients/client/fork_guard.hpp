#pragma once

#include <shared_mutex>

namespace tw::client {

/// A `fork` on another thread waits while this is held. Hold it round each use of OpenSSL, whose global locks
/// a child would otherwise inherit locked, and never round the user's code.
[[nodiscard]] std::shared_lock<std::shared_mutex> hold_off_forks();

}  // namespace tw::client
