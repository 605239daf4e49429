#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "tagwarden/time.hpp"

namespace tw {

/// Exact and short: "40ms", "1.5s", "forever".
std::string to_text(Duration duration);

/// "1.5s", or "1.5s+2" at microstep 2.
std::string to_text(Tag tag);

/// Reads "40ms", "40 ms", "-1.5s", "2min" or "forever". Throws Error.
Duration parse_duration(std::string_view text);

/// Reads "512MiB", "4 GB" or "100B". Throws Error.
std::uint64_t parse_size(std::string_view text);

}  // namespace tw
