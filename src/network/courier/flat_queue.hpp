#pragma once

#include <cstddef>
#include <utility>

namespace tw::net {

/// A queue in one vector. A deque would reach for new memory again and again, and with thousands of tunnels
/// on a thread, none of that is in the cache.
template <class Vector>
class FlatQueue {
 public:
  [[nodiscard]] bool empty() const { return size() == 0; }
  [[nodiscard]] std::size_t size() const { return items_.size() - first_; }
  auto* begin() { return items_.data() + first_; }
  auto* end() { return items_.data() + items_.size(); }
  [[nodiscard]] const auto* begin() const { return items_.data() + first_; }
  [[nodiscard]] const auto* end() const { return items_.data() + items_.size(); }
  auto& front() { return *begin(); }
  [[nodiscard]] const auto& front() const { return *begin(); }

  /// Add at its back, and take nothing out.
  Vector& tail() { return items_; }

  /// They may be destroyed only later.
  void pop_front(std::size_t count = 1) {
    first_ += count;
    if (first_ < size()) return;
    items_.erase(items_.begin(), items_.begin() + static_cast<std::ptrdiff_t>(std::exchange(first_, 0)));
    if (items_.empty() && items_.capacity() * sizeof(*begin()) > most_kept_bytes) items_.shrink_to_fit();
  }
  void clear() { pop_front(size()); }

 private:
  static constexpr std::size_t most_kept_bytes = std::size_t{1} << 20U;

  std::size_t first_ = 0;
  Vector items_;
};

}  // namespace tw::net
