#pragma once

#include <algorithm>
#include <cstdint>

#include "tagwarden/time.hpp"

namespace tw {

/// Messages that were dropped for a reader with `when_full = "gap"`, because it was too far behind.
struct MessageGap {
  /// Zero if there is no gap. It includes any that the reader had got, but not yet confirmed.
  std::uint64_t messages = 0;
  Tag first = Tag::never();  // The least and the greatest of their tags.
  Tag last;

  explicit operator bool() const { return messages > 0; }
  friend bool operator==(const MessageGap&, const MessageGap&) = default;

  void add(const MessageGap& more) {
    messages += more.messages;
    first = std::min(first, more.first);
    last = std::max(last, more.last);
  }
};

}  // namespace tw
