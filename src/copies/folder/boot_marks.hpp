#pragma once

#include <filesystem>
#include <map>
#include <memory>
#include <mutex>

#include "folder/data_folder.hpp"
#include "replication/boot_mark.hpp"
#include "storage/descriptor.hpp"

namespace tw::folder {

/// The boot marks of a node's copies, in one file on tmpfs. It is named after the federation and the node, so
/// that a run of that node from any other folder of this host voids it.
class BootMarks {
 public:
  /// The service's runtime directory, or else /dev/shm.
  static std::filesystem::path usual_place();
  static std::filesystem::path file_for(const std::filesystem::path& place, const FolderView& folder);

  /// Marks are kept only if they were made for that folder, in this boot, and with the same `resumptions`,
  /// which changes when the machine goes back to a snapshot. Throws Error if `place` is unfit, or another
  /// process has the file.
  BootMarks(const std::filesystem::path& place, const FolderView& folder, std::uint64_t resumptions);

  /// It lasts as long as this does. Null if there is no memory for it. Any thread may call it.
  replication::BootMark* of(ShardId shard);

 private:
  struct Unmap {
    void operator()(replication::BootMark* mark) const;
  };

  storage::Descriptor file_{-1};
  std::mutex mutex_;
  std::map<ShardId, std::unique_ptr<replication::BootMark, Unmap>> marks_;
};

}  // namespace tw::folder
