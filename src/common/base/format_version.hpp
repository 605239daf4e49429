#pragma once

#include <cstdint>
#include <string_view>

#include "base/error.hpp"

namespace tw {

/// Of everything that is written. Every earlier one is read. docs/formats.md says what a change to it takes.
inline constexpr std::uint32_t format_version = 6;

/// Throws Error, naming the file, unless this Tagwarden reads that version.
inline void require_format(std::uint32_t version, std::string_view file) {
  if (version >= 1 && version <= format_version) return;
  throw Error("{} is in format {}, {} than the format {} that this Tagwarden writes", file, version,
              version > format_version ? "newer" : "older", format_version);
}

}  // namespace tw
