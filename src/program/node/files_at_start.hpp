#pragma once

#include <map>

#include "node/last_start.hpp"
#include "storage/descriptor.hpp"

namespace tw::node {

/// What the modules' files were as their node started. By its end a new release may have replaced them.
class FilesAtStart {
 public:
  /// Takes what it can read, and runs none of it. `folder` is the node's.
  /// A child reads the Python modules' folders, and nothing waits for it, since any file there may stall.
  FilesAtStart(std::span<const LastStart::Module> modules, const std::filesystem::path& folder);

  /// Clears that child away if it has ended.
  void reap_reader();

  [[nodiscard]] bool has_files_for_python() const { return static_cast<bool>(for_python_); }

  // These two are for a child of the process that made it.

  /// Python will read the files in its modules' folders as they were, or only note if one is missed.
  void tell_python(bool in_place_of_todays) const;
  /// Whether code in this process has looked in vain for one of them.
  static bool python_has_missed_one();
  /// Puts the node's copies of the modules in another folder.
  void copy_code_to(const std::filesystem::path& folder) const;

 private:
  [[nodiscard]] std::string path_of(const storage::Descriptor& file) const;

  pid_t keeper_ = ::getpid();
  pid_t reader_ = -1;
  std::map<std::filesystem::path, storage::Descriptor> code_;  // By path from the node's folder.
  storage::Descriptor for_python_{-1};
};

}  // namespace tw::node
