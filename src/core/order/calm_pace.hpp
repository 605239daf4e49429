#pragma once

#include "tagwarden/time.hpp"

namespace tw::order {

/// A source surges if its steps are closer than this, which is twice the pace that the planner assumes. Each
/// KiB that it writes counts as one more step.
constexpr Duration calm_spacing_of(std::size_t written_bytes) {
  return std::chrono::milliseconds{5} * static_cast<Duration::rep>(1 + written_bytes / 1024);
}

}  // namespace tw::order
