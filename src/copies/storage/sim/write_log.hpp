#pragma once

#include <filesystem>
#include <span>
#include <vector>

#include "storage/log.hpp"

namespace tw::storage {

/// Every entry of the log in `directory`. For small logs; see LogReader.
std::vector<Entry> read_log(const std::filesystem::path& directory);

/// Makes `entries`, whose indexes are consecutive, the whole log in `directory`, and waits until they are
/// synced. An existing log keeps its ballot, and must not be in use. With `read_log`, a test can doctor a
/// history and still have right checksums.
void write_log(const std::filesystem::path& directory, std::span<const Entry> entries, Term term_before = 0);

}  // namespace tw::storage
