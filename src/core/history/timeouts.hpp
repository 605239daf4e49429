#pragma once

#include <bit>

#include "tagwarden/bytes.hpp"
#include "tagwarden/time.hpp"

namespace tw::history {

/// While holding `event`, the federate stopped waiting for an input. Its tags in [from, until) count as timed
/// out, and a message before `until` is tardy from now on. `until` is the tag after `event`, except when a
/// reply input is closed so that `event` can start: then it is `event`.
struct Timeout {
  std::uint32_t federate = 0;
  std::uint32_t input = 0;
  Tag event;
  Tag from;
  Tag until;
};

/// Timeouts that differ only in their input. A reader that does not take this is given them one by one.
struct Timeouts {
  static constexpr std::uint32_t byte_bits = 8;
  /// A longer run of zeros takes more room than another record.
  static constexpr std::size_t longest_gap_bytes = 32;

  Timeout first;
  Bytes inputs;  // Bit n, from the lowest of the first byte, is for the input n places after `first`'s.

  /// Returns false if that one needs another record. Inputs come in order.
  bool add(const Timeout& timeout) {
    if (inputs.empty()) first = timeout;
    const std::uint32_t bit = timeout.input - first.input;
    if (timeout.from != first.from || timeout.until != first.until ||
        bit / byte_bits > inputs.size() + longest_gap_bytes)
      return false;
    while (inputs.size() <= bit / byte_bits) inputs.push_back(0);
    inputs.back() |= 1U << (bit % byte_bits);
    return true;
  }

  [[nodiscard]] bool is_single() const { return inputs.size() == 1 && inputs.front() == 1; }

  void each(const auto& visit) const {
    Timeout timeout = first;
    for (std::uint32_t byte = 0; byte < inputs.size(); ++byte) {
      for (unsigned left = inputs[byte]; left != 0; left &= left - 1) {
        timeout.input = first.input + byte * byte_bits + std::countr_zero(left);
        visit(timeout);
      }
    }
  }
};

}  // namespace tw::history
