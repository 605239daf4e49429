#pragma once

#include <filesystem>

namespace tw {

/// The folder above this program's bin/: an installation's prefix, or a build folder, which is laid out
/// alike.
inline std::filesystem::path installation() {
  return std::filesystem::read_symlink("/proc/self/exe").parent_path().parent_path();
}

}  // namespace tw
