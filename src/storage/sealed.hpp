#pragma once

// The envelope of everything stored but entries: a magic word, the format version, the body's size, the body
// and a checksum. It is the same in every version, so that a newer format can be told from damage.

#include <optional>
#include <string>

#include "base/format_version.hpp"
#include "storage/disk.hpp"
#include "tagwarden/codec.hpp"

namespace tw::storage {

inline constexpr std::size_t seal_front_bytes = 16;

std::uint64_t checksum(ByteView bytes, std::uint64_t seed);

Bytes seal(ByteView body, std::uint64_t seed = 0, std::uint32_t version = format_version);

/// The size of the envelope that starts with `front`, or nothing if none does.
std::optional<std::uint64_t> sealed_size(ByteView front);

/// The body of the envelope at the front of `bytes`, or nothing if there is no whole one with this seed.
/// Throws Error, naming `what`, if it is of another version.
std::optional<ByteView> unseal_body(ByteView bytes, std::uint64_t seed, const std::string& what);

template <class T>
std::optional<T> unseal(ByteView bytes, std::uint64_t seed, const std::string& what) {
  const auto body = unseal_body(bytes, seed, what);
  if (!body) return std::nullopt;
  try {
    return from_bytes<T>(*body);
  } catch (const DecodeError& error) {
    throw Error("{} was written by a different build of Tagwarden: {}", what, error.what());
  }
}

}  // namespace tw::storage
