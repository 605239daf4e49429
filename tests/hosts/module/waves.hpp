#pragma once

#include <bit>
#include <cmath>
#include <cstdint>

/// Covers enough results of the C library's functions that two versions of them all but surely differ.
inline std::uint64_t waves(std::uint64_t tick) {
  std::uint64_t digest = tick;
  for (int i = 1; i <= 500; ++i) {
    const double x = static_cast<double>(tick) / 7 + i / 37.0;
    for (const double y : {std::sin(x), std::cos(x / 3), std::exp(-x / 9), std::pow(x, 0.3), std::sinh(1 / x),
                           std::tgamma(1 + 1 / x)})
      digest = digest * 1'000'003 + std::bit_cast<std::uint64_t>(y);
  }
  return digest;
}
