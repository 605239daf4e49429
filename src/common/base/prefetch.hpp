#pragma once

#include <cstddef>

namespace tw {

inline constexpr std::size_t cache_line_bytes = 64;

/// Starts fetching that many cache lines. Any address will do, valid or not.
template <std::size_t Lines = 1>
inline void prefetch(const void* start) {
#pragma GCC unroll 8
  for (std::size_t line = 0; line < Lines; ++line)
    __builtin_prefetch(static_cast<const char*>(start) + line * cache_line_bytes);
  asm volatile("");  // Or GCC drops the callers that do nothing else.
}

template <class Object>
inline void prefetch_all(const Object* object) {
  prefetch<sizeof(Object) / cache_line_bytes + 1>(object);
}

}  // namespace tw
