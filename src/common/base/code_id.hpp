#pragma once

#include <fmt/core.h>

#include <cstdint>
#include <string>

namespace tw {

/// The fingerprint of a module, with the libraries or Python files that it brings along.
using CodeId = std::uint64_t;

/// A log of format 1 does not say which code ran.
inline constexpr CodeId unknown_code = 0;

inline std::string code_name(CodeId code) { return fmt::format("{:016x}", code); }

}  // namespace tw
