#pragma once

// Every connection takes one of the process's descriptors. Callers get a share of those that the node itself
// will never need.

#include <cstddef>
#include <limits>
#include <memory>
#include <string>
#include <unordered_map>

namespace tw::net {

/// How many connections callers may have.
struct CallerLimits {
  std::size_t handshakes = 2048;
  std::size_t seats = std::numeric_limits<std::size_t>::max();  // For those that have finished theirs.

  /// For a process that may open `allowed` files, of which the node needs `own`. Throws Error if that leaves
  /// too few.
  static CallerLimits within(std::size_t allowed, std::size_t own);
};

/// Goes with a connection to whichever thread serves it, and is free again once it is destroyed.
struct Seat {
  std::shared_ptr<const void> among_all;
  std::shared_ptr<const void> among_holders_own;

  explicit operator bool() const { return among_all != nullptr; }
};

/// One thread hands them out.
class Seats {
 public:
  explicit Seats(std::size_t count) : count_(count) {}

  /// A holder gets none once it has as many as are left, so it never has over half. The last eighth are only
  /// for the `privileged`.
  Seat take(const std::string& holder, bool privileged);

 private:
  std::size_t count_;
  std::shared_ptr<const void> taken_ = std::make_shared<char>();
  std::unordered_map<std::string, std::shared_ptr<const void>> taken_by_;
};

}  // namespace tw::net
