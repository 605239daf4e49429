#pragma once

#include <algorithm>

#include "tagwarden/time.hpp"

namespace tw::net {

inline constexpr Duration longest_gathering = std::chrono::milliseconds{1};

/// How long a busy thread that serves so many clients lets their packets gather between its turns. A wake-up
/// costs more than several packets, and costs their sender too. A few clients are answered at once.
constexpr Duration gathering_for(std::size_t clients) {
  using namespace std::chrono_literals;
  return clients < 8 ? Duration{}
                     : std::min<Duration>(60us * static_cast<Duration::rep>(clients), longest_gathering);
}

/// The same for a thread that waits so long for a processor in each turn. Its host is nearly full, and fewer
/// turns leave it more room than anything else can (journal/full-size.md).
constexpr Duration stretched(Duration gathering, Duration usual_wait) {
  constexpr int stretch_per_wait = 12;
  return gathering + std::min(usual_wait * stretch_per_wait, gathering * 3 / 2);
}

}  // namespace tw::net
