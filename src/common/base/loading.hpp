#pragma once

#include <cstdint>
#include <filesystem>

namespace tw {

/// While this lasts, the thread that made it runs what a module does as it loads.
class Loading {
 public:
  /// Throws Error if that file is refused.
  explicit Loading(const std::filesystem::path& module);
  ~Loading();
  Loading(const Loading&) = delete;
  Loading& operator=(const Loading&) = delete;

  /// It may be null. Safe in a signal handler.
  static const Loading* on_this_thread();
  /// Call it before any module is loaded.
  static void refuse(std::uint64_t file, const char* why);

  /// Stands for its path and the time at which it was written.
  [[nodiscard]] std::uint64_t file() const { return file_; }

 private:
  std::uint64_t file_;
  const Loading* outer_;
};

}  // namespace tw
