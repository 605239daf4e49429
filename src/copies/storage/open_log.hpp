#pragma once

#include <filesystem>
#include <functional>
#include <memory>

#include "storage/disk.hpp"
#include "storage/log.hpp"
#include "storage/runner.hpp"

namespace tw::storage {

inline constexpr std::size_t max_entry_bytes = std::size_t{256} << 20U;

struct LogOptions {
  /// Segments grow from the first size to the second as the log does.
  std::uint64_t min_segment_bytes = std::uint64_t{256} << 10U;
  std::uint64_t max_segment_bytes = std::uint64_t{32} << 20U;
  /// The newest synced entries stay in memory up to this much. Unsynced ones always do, and those from
  /// `Log::keep_cached_from` on up to five times as much.
  std::uint64_t cache_bytes = std::uint64_t{16} << 20U;
  /// How much one fetch brings for a reader of older entries, and how many fetches are kept. For a reader
  /// who keeps waiting for the disk, a fetch grows to half of all that is kept, and to four times that if the
  /// log outpaces the reader.
  std::uint64_t read_ahead_bytes = std::uint64_t{1} << 20U;
  std::size_t read_ahead_windows = 16;
  /// It takes this much of the disk as it opens, and recycles it, so a log that is trimmed in step with its
  /// writes goes on when the disk is full.
  std::uint64_t allotted_bytes = 0;
  /// An entry counts as synced only after a second sync, which tells damage from a torn write for sure.
  bool syncs_mark = false;
  /// Other copies can mend it, so damage does not keep it from opening: it shows in its `repairs`.
  bool opens_damaged = false;
  /// Unless zero, a log that was ever opened with another is refused.
  std::uint64_t owner = 0;
  /// Called from a background job when `Log::poll` has something new. It must be quick, and may be empty.
  std::function<void()> wake;
  /// Sees each entry as it is appended. It must be quick, and may be empty.
  std::function<void(const Entry&)> appended{};
};

/// Makes an empty log on a disk that has none. The id seeds its checksums, and is random unless given.
void create_log(Disk& disk, std::optional<std::uint64_t> id = std::nullopt);

[[nodiscard]] bool has_log(Disk& disk);

/// Opens the log on `disk`, and waits until what it found is synced. Throws Damaged or Error.
///
/// `disk` and `runner` outlive the log. Jobs that run after the log is gone do nothing, so destroying it is
/// like killing its process.
std::unique_ptr<Log> open_log(Disk& disk, Runner& runner, const LogOptions& options);

/// Opens the log in a real directory, with threads of its own (see `make_thread_runner`). An empty log is
/// made if there is none. Destroying it waits for the entries appended so far, unless the disk is full.
std::unique_ptr<Log> open_log(const std::filesystem::path& directory, const LogOptions& options = {},
                              const std::function<void(JobLane)>& on_thread_start = {});

}  // namespace tw::storage
