#pragma once

#include "folder/data_folder.hpp"
#include "protocol/directory.hpp"

namespace tw::node {

/// Follows the node's incident logs on disk, for a page that some node serves. It never touches a worker.
class IncidentNewsReader {
 public:
  explicit IncidentNewsReader(const folder::FolderView& folder) : folder_(folder) {}

  /// A log that cannot be read just now has no news.
  protocol::IncidentNews read(protocol::PageCursor cursor);

 private:
  const folder::FolderView& folder_;
  std::map<ShardId, storage::LogReader> readers_;
};

}  // namespace tw::node
