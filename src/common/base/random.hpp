#pragma once

#include <cstdint>
#include <random>

namespace tw {

/// From the system, for ids and seeds. It is never zero.
inline std::uint64_t random_number() {
  std::random_device device;
  return std::uniform_int_distribution<std::uint64_t>{1}(device);
}

}  // namespace tw
