#pragma once

#include <xxhash.h>

#include <array>

#include "tagwarden/bytes.hpp"
#include "tagwarden/time.hpp"

namespace tw::audit {

inline std::uint64_t fingerprint(ByteView bytes) { return XXH3_64bits(bytes.data(), bytes.size()); }

/// Binds a payload's fingerprint to its tag and to one more number, such as its place or its predecessor.
inline std::uint64_t fingerprint(std::uint64_t payload, Tag tag, std::uint64_t context) {
  const std::array words{payload, static_cast<std::uint64_t>(tag.time.count()), std::uint64_t{tag.microstep},
                         context};
  return XXH3_64bits(words.data(), sizeof words);
}

}  // namespace tw::audit
