#pragma once

#include <cstdint>
#include <string_view>

#include "base/error.hpp"
#include "base/levels.hpp"

namespace tw {

/// The latest, which is also the highest level. Every earlier one is read.
inline constexpr std::uint32_t format_version = 6;

/// Throws Error, naming the file, unless this Tagwarden reads that version.
inline void require_format(std::uint32_t version, std::string_view file) {
  const std::uint32_t latest = own_build().levels.highest;
  if (version >= 1 && version <= latest) return;
  throw Error("{} is in format {}, {} than the format {} that this Tagwarden writes", file, version,
              version > latest ? "newer" : "older", latest);
}

}  // namespace tw
