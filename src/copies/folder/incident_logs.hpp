#pragma once

#include "folder/data_folder.hpp"

namespace tw::folder {

/// Beside the shard's log, so that it stays when that is set aside.
inline std::filesystem::path incident_log_path(const FolderView& folder, ShardId shard) {
  return folder.log_path(shard) += ".incidents";
}

}  // namespace tw::folder
