#pragma once

#include <algorithm>
#include <boost/container/small_vector.hpp>
#include <cstdint>
#include <span>

namespace tw::net {

struct Range {
  std::uint64_t begin = 0;
  std::uint64_t end = 0;

  bool operator==(const Range&) const = default;
};

/// A set of numbers, as ascending ranges that do not touch. It is meant for sets with few gaps.
template <std::size_t Inline = 1>
class Ranges {
 public:
  void add(Range range) {
    if (!ranges_.empty() && range.begin == ranges_.back().end) {
      ranges_.back().end = range.end;
      return;
    }
    const auto first = std::ranges::lower_bound(ranges_, range.begin, {}, &Range::end);
    const auto last = std::ranges::upper_bound(first, ranges_.end(), range.end, {}, &Range::begin);
    if (first == last) {
      ranges_.insert(first, range);
      return;
    }
    *first = {std::min(range.begin, first->begin), std::max(range.end, std::prev(last)->end)};
    ranges_.erase(first + 1, last);
  }

  [[nodiscard]] bool covers(Range range) const {
    const auto found = std::ranges::lower_bound(ranges_, range.end, {}, &Range::end);
    return found != ranges_.end() && found->begin <= range.begin;
  }

  /// Every number below this is in the set.
  [[nodiscard]] std::uint64_t first_missing() const {
    return ranges_.empty() || ranges_.front().begin > 0 ? 0 : ranges_.front().end;
  }

  /// Forgets the lowest ranges beyond `most`, and returns the end of the last that it forgot, or zero.
  std::uint64_t keep_highest(std::size_t most) {
    if (ranges_.size() <= most) return 0;
    const auto kept = ranges_.end() - static_cast<std::ptrdiff_t>(most);
    const std::uint64_t end = std::prev(kept)->end;
    ranges_.erase(ranges_.begin(), kept);
    return end;
  }

  [[nodiscard]] std::span<const Range> all() const { return {ranges_.data(), ranges_.size()}; }

 private:
  boost::container::small_vector<Range, Inline> ranges_;
};

}  // namespace tw::net
