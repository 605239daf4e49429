#pragma once

#include <chrono>
#include <cstdint>
#include <string>

inline constexpr std::chrono::milliseconds conveyor_period{50};

struct Crate {
  std::int64_t number = 0;
  std::string label;
};

struct Tally {
  Crate crate;
  std::int64_t total = 0;  // Of the numbers so far.
};

/// Large enough that the crates fill several segments.
inline Crate crate(std::int64_t number) {
  return {number, std::string(1000, static_cast<char>('a' + number % 26))};
}
