#pragma once

// A value in a file of its own: compressed, in the envelope, and written whole or not at all.

#include <filesystem>

#include "base/error.hpp"
#include "tagwarden/codec.hpp"

namespace tw::folder {

// Each throws Error.

/// The file's bytes. `seed` ties them to their owner.
Bytes pack_bytes(ByteView body, std::uint64_t seed);
/// `path` names them in a complaint.
Bytes unpack_bytes(ByteView file, std::uint64_t seed, const std::filesystem::path& path);

Bytes read_file(const std::filesystem::path& path);
void write_file(const std::filesystem::path& path, ByteView content);

template <class T>
void store(const std::filesystem::path& path, const T& value, std::uint64_t seed) {
  write_file(path, pack_bytes(to_bytes(value), seed));
}

template <class T>
T load(const std::filesystem::path& path, std::uint64_t seed) {
  try {
    return from_bytes<T>(unpack_bytes(read_file(path), seed, path));
  } catch (const DecodeError& error) {
    throw Error("{} was written by a different build of Tagwarden: {}", path.string(), error.what());
  }
}

}  // namespace tw::folder
