#pragma once

#include <fmt/core.h>

#include <algorithm>
#include <array>
#include <cstdint>
#include <span>
#include <string>

namespace tw {

/// The fingerprint of a module, with the libraries or Python files that it brings along.
using CodeId = std::uint64_t;

/// A log of format 1 does not say which code ran.
inline constexpr CodeId unknown_code = 0;

inline std::string code_name(CodeId code) { return fmt::format("{:016x}", code); }

/// A name only tells modules apart. Files that come from a peer are checked by this.
struct CodeDigest {
  CodeId code = unknown_code;
  std::array<std::uint8_t, 32> sha256{};
  friend bool operator==(const CodeDigest&, const CodeDigest&) = default;
};

/// The module that a type comes from.
struct TypeCode {
  std::string type;
  CodeId code = unknown_code;
  friend bool operator==(const TypeCode&, const TypeCode&) = default;
};

/// `unknown_code` if the type is not among them.
inline CodeId module_of(std::span<const TypeCode> types, std::string_view type) {
  const auto found = std::ranges::find(types, type, &TypeCode::type);
  return found == types.end() ? unknown_code : found->code;
}

}  // namespace tw
