#pragma once

#include "folder/data_folder.hpp"

namespace tw::folder {

/// If the folder is an earlier generation's, the node's folder that keeps it.
inline std::optional<std::filesystem::path> keeper_of(const FolderView& folder) {
  const std::filesystem::path path = std::filesystem::canonical(folder.path());
  if (path != earlier_generation(path.parent_path(), folder.identity().generation)) return std::nullopt;
  return path.parent_path();
}

}  // namespace tw::folder
