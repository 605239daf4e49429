#pragma once

// The envelope of everything stored but entries: a magic word, the format version, the body's size, the body
// and a checksum. It is the same in every version, so that a newer format can be told from damage.

#include <optional>
#include <string>

#include "base/stored_fields.hpp"
#include "storage/disk.hpp"
#include "tagwarden/codec.hpp"

namespace tw::storage {

inline constexpr std::size_t seal_front_bytes = 16;

std::uint64_t checksum(ByteView bytes, std::uint64_t seed);

Bytes seal(ByteView body, std::uint64_t seed = 0, std::uint32_t version = allowed_levels().lowest);

/// The size of the envelope that starts with `front`, or nothing if none does.
std::optional<std::uint64_t> sealed_size(ByteView front);

struct Unsealed {
  ByteView body;
  std::uint32_t format = 0;
};

/// What the envelope at the front of `bytes` holds, or nothing if there is no whole one with this seed.
/// Throws Error, naming `what`, if it is of a later format.
std::optional<Unsealed> unseal_body(ByteView bytes, std::uint64_t seed, const std::string& what);

template <class T>
std::optional<T> unseal(ByteView bytes, std::uint64_t seed, const std::string& what) {
  const auto unsealed = unseal_body(bytes, seed, what);
  if (!unsealed) return std::nullopt;
  return from_stored<T>(unsealed->body, unsealed->format, what);
}

}  // namespace tw::storage
