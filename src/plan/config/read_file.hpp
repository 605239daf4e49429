#pragma once

#include <cstdint>
#include <filesystem>
#include <string>

namespace tw::config {

/// The bytes of a text file. Throws Error if it cannot be read, is longer than `limit` or is not text.
std::string read_file(const std::filesystem::path& file, std::uint64_t limit);

}  // namespace tw::config
