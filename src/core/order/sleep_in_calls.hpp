#pragma once

#include <atomic>

#include "tagwarden/time.hpp"

namespace tw::order {

/// At most how long users' code has slept on this thread since the count was last taken out. To the thread's
/// clocks that looks like a pause of the host, so whoever watches its calls adds to this.
inline constinit thread_local std::atomic<Duration::rep> sleep_in_calls = 0;

}  // namespace tw::order
