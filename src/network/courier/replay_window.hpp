#pragma once

#include <cstdint>

namespace tw::net {

/// Which of the latest 64 numbers have come. Any before those counts as having come.
class ReplayWindow {
 public:
  [[nodiscard]] bool is_fresh(std::uint64_t number) const {
    return number > highest_ || (highest_ - number < width && (seen_ >> (highest_ - number) & 1U) == 0);
  }

  /// For a fresh one. Returns whether it is the highest so far.
  bool add(std::uint64_t number) {
    if (number > highest_) {
      seen_ = number - highest_ < width ? seen_ << (number - highest_) : 0;
      highest_ = number;
    }
    seen_ |= std::uint64_t{1} << (highest_ - number);
    return number == highest_;
  }

 private:
  static constexpr std::uint64_t width = 64;

  std::uint64_t highest_ = 0;
  std::uint64_t seen_ = 0;
};

}  // namespace tw::net
