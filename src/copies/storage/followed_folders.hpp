#pragma once

// Files are opened by their whole paths, which a rename of any folder on the way would make wrong.

#include <filesystem>

namespace tw::storage {

/// From now on `present_path` follows this folder, given by its whole path, through renames. Call it before
/// there are other threads. It does nothing if there is no such folder.
void follow_folder(const std::filesystem::path& folder);

/// Where that is now. It is `path` itself unless that is in a followed folder which has been moved. Of two
/// such folders, the one that was followed later counts.
std::filesystem::path present_path(const std::filesystem::path& path);

}  // namespace tw::storage
