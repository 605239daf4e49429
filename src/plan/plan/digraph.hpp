#pragma once

#include <cstdint>
#include <numeric>
#include <span>
#include <utility>
#include <vector>

namespace tw::plan {

using Pair = std::pair<std::uint32_t, std::uint32_t>;

/// A list of numbers for each key below a count, stored flat. With vertices for keys it is a directed graph.
class Lists {
 public:
  Lists() = default;
  /// From (key, value) pairs. Each list keeps the pairs' order.
  Lists(std::size_t keys, std::span<const Pair> pairs);
  /// The positions at which each key stands in `key_of`.
  static Lists positions(std::size_t keys, std::span<const std::uint32_t> key_of);

  [[nodiscard]] std::uint32_t size() const { return static_cast<std::uint32_t>(starts_.size() - 1); }
  [[nodiscard]] std::span<const std::uint32_t> operator[](std::uint32_t key) const {
    return std::span{values_}.subspan(starts_[key], starts_[key + 1] - starts_[key]);
  }

 private:
  std::vector<std::uint32_t> starts_{0};
  std::vector<std::uint32_t> values_;
};

/// The strongly connected components of a graph. An edge never leads to a higher number.
struct Components {
  std::uint32_t count = 0;
  std::vector<std::uint32_t> of;  // By vertex.
};

Components strong_components(std::size_t vertices, std::span<const Pair> edges);

/// 0, 1, ... up to but not including `count`.
inline std::vector<std::uint32_t> counting(std::size_t count) {
  std::vector<std::uint32_t> numbers(count);
  std::iota(numbers.begin(), numbers.end(), 0U);
  return numbers;
}

}  // namespace tw::plan
