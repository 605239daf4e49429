#pragma once

#include <bit>
#include <cstdint>

#include "tagwarden/time.hpp"

namespace tw::order {

/// Counts distinct times in one word. The count is close while it is small, and never passes 64.
class DistinctTimes {
 public:
  void add(Time time) {
    auto mixed = static_cast<std::uint64_t>(time.count()) * golden_ratio;
    mixed = (mixed ^ (mixed >> 32U)) * golden_ratio;
    seen_ |= std::uint64_t{1} << (mixed >> 58U);
  }
  [[nodiscard]] int count() const { return std::popcount(seen_); }

 private:
  static constexpr std::uint64_t golden_ratio = 0x9E3779B97F4A7C15;

  std::uint64_t seen_ = 0;
};

}  // namespace tw::order
