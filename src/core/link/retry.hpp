#pragma once

#include <algorithm>
#include <utility>

#include "model/link_timing.hpp"

namespace tw::link {

/// Spaces the calls to an end that does not answer: each wait is twice the last, up to the keepalive.
class Retry {
 public:
  explicit Retry(Duration first) : wait_(first) {}

  Duration next_after(Duration now) { return now + std::exchange(wait_, std::min(2 * wait_, keepalive)); }

 private:
  Duration wait_;
};

}  // namespace tw::link
