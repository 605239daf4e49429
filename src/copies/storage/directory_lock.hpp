#pragma once

// An exclusive lock on a directory. It lasts as long as its descriptor, or its process. Both throw Error.

#include <filesystem>
#include <optional>

#include "storage/descriptor.hpp"

namespace tw::storage {

/// Does not wait, and gives nothing if another holds it.
std::optional<Descriptor> try_directory_lock(const std::filesystem::path& directory);
Descriptor await_directory_lock(const std::filesystem::path& directory);

}  // namespace tw::storage
