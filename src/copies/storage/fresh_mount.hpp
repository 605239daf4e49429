#pragma once

#include "storage/disk.hpp"

namespace tw::storage {

/// The names in a directory, without the one that the root of a fresh file system has. Throws Error.
inline std::vector<std::string> contents_of(const std::filesystem::path& directory) {
  std::vector<std::string> names = open_disk(directory)->list();
  std::erase(names, "lost+found");
  return names;
}

/// Whether there is nothing at `path`, or a directory with no such contents.
inline bool is_vacant(const std::filesystem::path& path) {
  return !exists(path) || (is_directory(path) && contents_of(path).empty());
}

}  // namespace tw::storage
