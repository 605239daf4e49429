#pragma once

// An exclusive lock on a directory. It lasts as long as its descriptor, or its process. Both throw Error.

#include <filesystem>
#include <string_view>

#include "storage/descriptor.hpp"

namespace tw::storage {

/// Does not wait. The complaint names the `rivals` that may hold it.
Descriptor lock_directory(const std::filesystem::path& directory, std::string_view rivals);
Descriptor await_directory_lock(const std::filesystem::path& directory);

}  // namespace tw::storage
