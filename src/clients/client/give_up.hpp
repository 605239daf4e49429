#pragma once

#include <stop_token>

namespace tw::client {

/// Once this is stopped, every wait of this thread for a federation soon throws Unavailable.
inline thread_local std::stop_token thread_gives_up;

}  // namespace tw::client
