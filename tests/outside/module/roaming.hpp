#pragma once

// What a roaming vehicle and the guard of its seat send each other.

#include <cstdint>
#include <string>
#include <vector>

/// A vehicle's `n`th reading of one sensor in one run of its program.
struct Sample {
  std::string vehicle;
  std::uint32_t run = 0;
  std::uint64_t n = 0;
  std::vector<std::uint8_t> bytes;
};

/// A guard's `n`th command in the tenure that began at `since_ns`.
struct Order {
  std::string holder;
  std::uint32_t zone = 0;
  std::uint32_t seat = 0;
  std::int64_t since_ns = 0;
  std::uint64_t n = 0;
  std::int64_t time_ns = 0;
  std::vector<std::uint8_t> bytes;
};

inline std::uint32_t checksum(const std::vector<std::uint8_t>& bytes) {
  std::uint32_t sum = 0;
  for (const std::uint8_t byte : bytes) sum = (sum * 31U) + byte + 1U;
  return sum;
}

inline std::vector<std::uint8_t> noise(std::uint64_t seed, std::size_t size) {
  std::vector<std::uint8_t> bytes(size);
  for (std::uint8_t& byte : bytes) {
    seed = (seed * 6364136223846793005U) + 1U;
    byte = static_cast<std::uint8_t>(seed >> 56U);
  }
  return bytes;
}
