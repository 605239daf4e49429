#pragma once

// For hot loops. std::min and std::max go through memory, where a tag is written as 12 bytes and read back as
// 16. The processor cannot forward that, and waits for every earlier store.

#include "tagwarden/time.hpp"

namespace tw {

constexpr Tag earlier(Tag a, Tag b) { return b < a ? b : a; }
constexpr Tag later(Tag a, Tag b) { return a < b ? b : a; }

}  // namespace tw
