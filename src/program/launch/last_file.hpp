#pragma once

// `up` keeps the loop of editing, building and running, although no start brings code. It remembers what its
// file said at the last run, and applies the file if that has changed. So a stale file undoes no `apply`.

#include <sys/types.h>

#include <filesystem>
#include <optional>

#include "folder/modules.hpp"
#include "model/federation.hpp"

namespace tw::launch {

/// Covers all that the file, its tables and its modules say, and not how or where they say it.
std::uint64_t meaning_of(Federation federation, const folder::ModuleList& modules);

/// Nothing if `up` has never run on that data.
std::optional<std::uint64_t> recall_file(const std::filesystem::path& data);
void remember_file(const std::filesystem::path& data, std::uint64_t meaning);

/// What `up` remembers while it applies a file. Any file differs from that.
inline constexpr std::uint64_t half_applied = 0;

/// A `tagwarden apply` in a child process. It outlasts the nodes if it has them stop for a change.
class FileApplier {
 public:
  FileApplier() = default;
  /// Ends the process if it still runs.
  ~FileApplier();
  FileApplier(const FileApplier&) = delete;
  FileApplier& operator=(const FileApplier&) = delete;

  /// Throws Error.
  void start(const std::filesystem::path& file, const std::filesystem::path& cluster_file,
             std::uint64_t meaning);
  /// Remembers the file once it is in force. Returns false, once, if it was not applied.
  bool poll();
  [[nodiscard]] bool running() const { return process_ > 0; }

 private:
  std::filesystem::path data_;
  std::uint64_t meaning_ = half_applied;
  pid_t process_ = 0;
};

}  // namespace tw::launch
