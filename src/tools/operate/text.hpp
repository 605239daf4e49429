#pragma once

// Figures for people, who want three digits and not nine.

#include <cstdint>
#include <string>

#include "tagwarden/time.hpp"

namespace tw::operate {

/// "61.3ms"
std::string rough(Duration duration);
/// "12.4 MiB"
std::string rough_size(std::uint64_t bytes);
/// "1 shard", "3 shards"
std::string count_of(std::uint64_t count, const std::string& noun);

}  // namespace tw::operate
