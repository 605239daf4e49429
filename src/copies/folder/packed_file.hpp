#pragma once

// A value in a file of its own: compressed, in the envelope, and written whole or not at all.

#include <filesystem>

#include "base/stored_fields.hpp"
#include "model/answers.hpp"

namespace tw::folder {

// Each throws Error.

/// The levels of zstd. The first takes half the time.
enum class Effort : std::uint8_t { low = 1, usual = 3 };

/// The file's bytes. `seed` ties them to their owner.
Bytes pack_bytes(ByteView body, std::uint64_t seed, Effort effort = Effort::usual);

struct Unpacked {
  Bytes body;
  std::uint32_t format = 0;
};

/// `path` names them in a complaint.
Unpacked unpack_bytes(ByteView file, std::uint64_t seed, const std::filesystem::path& path);

Bytes read_file(const std::filesystem::path& path);
void write_file(const std::filesystem::path& path, ByteView content);

template <class T>
void store(const std::filesystem::path& path, const T& value, std::uint64_t seed) {
  write_file(path, pack_bytes(to_bytes(value), seed));
}

template <class T>
T unpack(ByteView file, std::uint64_t seed, const std::filesystem::path& path) {
  const Unpacked unpacked = unpack_bytes(file, seed, path);
  T value = from_stored<T>(unpacked.body, unpacked.format, path.string());
  if constexpr (std::is_same_v<T, Plan>) mark_answers(value);  // Before format 5.
  return value;
}

template <class T>
T load(const std::filesystem::path& path, std::uint64_t seed) {
  return unpack<T>(read_file(path), seed, path);
}

}  // namespace tw::folder
