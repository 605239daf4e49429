#pragma once

#include <cstdint>
#include <deque>

#include "base/ids.hpp"
#include "tagwarden/bytes.hpp"

namespace tw::replication {

inline constexpr std::size_t mebibyte = std::size_t{1} << 20U;

/// What an entry costs to hold or send. Even an empty one costs something, so byte limits bound counts too.
inline std::size_t cost_of(const SharedBytes& payload) { return 256 + (payload ? payload->size() : 0); }

/// The cost of a run of entries that wait for something, such as a sync.
class Backlog {
 public:
  void add(Index index, std::size_t cost) {
    items_.push_back({index, cost});
    bytes_ += cost;
  }
  void drop_through(Index index) {
    for (; !items_.empty() && items_.front().index <= index; items_.pop_front())
      bytes_ -= items_.front().cost;
  }
  void drop_after(Index index) {
    for (; !items_.empty() && items_.back().index > index; items_.pop_back()) bytes_ -= items_.back().cost;
  }
  [[nodiscard]] std::size_t bytes() const { return bytes_; }
  [[nodiscard]] std::size_t first_bytes() const { return items_.empty() ? 0 : items_.front().cost; }

 private:
  struct Item {
    Index index;
    std::size_t cost;
  };
  std::deque<Item> items_;
  std::size_t bytes_ = 0;
};

}  // namespace tw::replication
