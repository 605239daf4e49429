#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>

#include "tagwarden/time.hpp"

namespace tw::doctor {

struct Spread {
  Duration p50{};
  Duration p99{};
  Duration p999{};
  Duration worst{};
};

/// What was measured on one host.
struct Readings {
  std::optional<Duration> clock_error;  // As the time daemon estimates it. None: not synchronised.
  bool realtime = false;
  Spread wake;  // How late a sleeping thread wakes, at a worker's priority.
  Spread sync;  // Writing and syncing a small batch.
  double disk_bytes_per_second = 0;
  std::uint64_t free_bytes = 0;
  bool disk_is_memory = false;
  std::uint64_t socket_buffer_bytes = 0;  // The smaller of the two limits.
};

/// Takes about `length`. It writes an unnamed file in `folder`, or else in the nearest folder above it that
/// exists. Throws Error.
Readings measure(const std::filesystem::path& folder, Duration length);

}  // namespace tw::doctor
