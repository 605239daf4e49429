#pragma once

#include <algorithm>
#include <vector>

#include "tagwarden/time.hpp"

namespace tw::order {

/// How far a shard that is short of room may run.
struct Pauses {
  /// No tag after this time is started.
  Time after = forever;
  /// Unless it is empty, each federate goes by its own time instead. One that is held back before `after` is
  /// timed out by its readers, and catches up by itself.
  std::vector<Time> own;

  [[nodiscard]] Time of(std::uint32_t federate) const { return own.empty() ? after : own[federate]; }
  [[nodiscard]] Time earliest() const { return own.empty() ? after : std::ranges::min(own); }
  friend bool operator==(const Pauses&, const Pauses&) = default;
};

}  // namespace tw::order
