#pragma once

#include <cstdint>
#include <filesystem>

namespace tw::os {

/// The processors that this process may run on, as far as its container's quota pays for them.
std::uint32_t usable_cores();

struct Space {
  std::filesystem::path folder;  // The one that was asked about, or else the nearest above it that exists.
  std::uint64_t free_bytes = 0;  // In memory, no more than half of the machine's.
  bool is_memory = false;
};

Space space_at(const std::filesystem::path& folder);

}  // namespace tw::os
