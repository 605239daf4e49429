#pragma once

#include <sqlite3.h>

#include <filesystem>
#include <fstream>
#include <map>
#include <optional>
#include <set>
#include <utility>

namespace tw::client::spool_test {

/// Watches SQLite's syncs, so that it can undo all that was written after them. As on a read-only root, there
/// is no folder for temporary files.
class Power {
 public:
  Power() {
    own = this;
    watching_ = *real_;
    watching_.zName = "power";
    watching_.xOpen = open;
    sqlite3_vfs_register(&watching_, 1);
  }
  Power(const Power&) = delete;
  Power& operator=(const Power&) = delete;
  ~Power() {
    sqlite3_vfs_unregister(&watching_);
    sqlite3_vfs_register(real_, 1);
  }

  /// Passes a point at which the power may fail, or just that one step.
  bool is_on() {
    is_cut = is_cut || cuts.contains(++points);
    return !is_cut && !failures.contains(points);
  }

  void restore(const std::filesystem::path& folder) {
    std::filesystem::remove_all(folder);
    std::filesystem::create_directory(folder);
    for (const auto& [name, content] : synced) std::ofstream{name} << content;
    is_cut = false;
  }

  std::set<int> cuts;
  std::set<int> failures;
  std::optional<std::int64_t> free_bytes;  // What a file gives back goes to some other program.
  int points = 0;
  bool is_cut = false;
  std::map<std::string, std::string> synced;

 private:
  static int open(sqlite3_vfs* /*unused*/, const char* name, sqlite3_file* file, int flags, int* given) {
    file->pMethods = nullptr;
    if (name == nullptr) return SQLITE_CANTOPEN;
    const int result = own->real_->xOpen(own->real_, name, file, flags, given);
    if (result != SQLITE_OK) return result;
    auto& [path, methods] = own->files_[file] = {name, *file->pMethods};
    own->real_write_ = std::exchange(methods.xWrite, write);
    methods.xSync = sync;
    file->pMethods = &methods;
    return result;
  }

  static int write(sqlite3_file* file, const void* bytes, int count, sqlite3_int64 at) {
    if (std::optional<std::int64_t>& left = own->free_bytes) {
      sqlite3_int64 size = 0;
      file->pMethods->xFileSize(file, &size);
      const std::int64_t more = std::max<std::int64_t>(at + count - size, 0);
      if (more > *left) return SQLITE_FULL;
      *left -= more;
    }
    return own->real_write_(file, bytes, count, at);
  }

  static int sync(sqlite3_file* file, int /*flags*/) {
    if (!own->is_on()) return SQLITE_IOERR_FSYNC;
    const std::string& path = own->files_.at(file).first;
    sqlite3_int64 size = 0;
    file->pMethods->xFileSize(file, &size);
    std::string content(size, '\0');
    file->pMethods->xRead(file, content.data(), static_cast<int>(size), 0);
    own->synced[path] = std::move(content);
    return own->is_on() ? SQLITE_OK : SQLITE_IOERR_FSYNC;
  }

  static inline Power* own = nullptr;
  sqlite3_vfs* real_ = sqlite3_vfs_find(nullptr);
  decltype(sqlite3_io_methods::xWrite) real_write_ = nullptr;
  sqlite3_vfs watching_{};
  std::map<sqlite3_file*, std::pair<std::string, sqlite3_io_methods>> files_;
};

}  // namespace tw::client::spool_test
