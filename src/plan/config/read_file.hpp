#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>

namespace tw::config {

/// The bytes of a text file. Throws Error if it cannot be read, is longer than `limit` or is not text.
std::string read_file(const std::filesystem::path& file, std::uint64_t limit);

/// The first, counted from 1.
std::optional<std::uint32_t> line_not_in_utf8(std::string_view text);
inline constexpr const char* not_utf8 = "this line is not UTF-8; save the file with that encoding";

}  // namespace tw::config
