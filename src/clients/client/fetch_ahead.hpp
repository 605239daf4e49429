#pragma once

// When a thread serves hundreds of clients, none of a client's objects is in the cache at its next turn, and
// following their pointers waits for one after another. So before it serves a batch of them, the thread goes
// over the batch once for each step of that chain, and the waits of all its members overlap.
//
// An object on the chain has `bool fetch_ahead(unsigned depth) const`. At depth zero it starts fetching
// itself, and reads nothing. Each further depth reaches what is one more pointer away. It returns whether
// there is more.

#include <algorithm>
#include <cstdint>

#include "base/dense_memory.hpp"
#include "base/prefetch.hpp"

namespace tw::client {

/// From `first` up to `end`, which lie in one object.
inline void prefetch_between(const void* first, const void* end) {
  const auto* const last = static_cast<const char*>(end) - 1;
  for (const auto* at = static_cast<const char*>(first); at < last; at += cache_line_bytes) prefetch(at);
  prefetch(last);
}

/// At most so many of the first bytes.
inline void prefetch_start(ByteView bytes, std::size_t most) {
  if (!bytes.empty()) prefetch_between(bytes.data(), bytes.data() + std::min(most, bytes.size()));
}

/// The room for that many more bytes at the end of a queue.
template <class Queue>
void prefetch_room(const Queue& queue, std::size_t more) {
  for (std::size_t at = 0; at < more; at += cache_line_bytes)
    // NOLINTNEXTLINE(*-no-int-to-ptr): it may lie beyond the queue's memory.
    prefetch(reinterpret_cast<const void*>(reinterpret_cast<std::uintptr_t>(queue.end()) + at));
}

}  // namespace tw::client
