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

}  // namespace tw::net
