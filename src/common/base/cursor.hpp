#pragma once

#include "base/ids.hpp"

namespace tw {

/// A place in a stream of committed messages: all of the entries before `index`, and `taken` from that one.
struct Cursor {
  Index index = 1;
  std::uint32_t taken = 0;
  friend auto operator<=>(Cursor, Cursor) = default;
};

}  // namespace tw
