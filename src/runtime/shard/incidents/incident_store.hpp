#pragma once

#include <algorithm>
#include <bit>

#include "model/federation.hpp"
#include "storage/open_log.hpp"

namespace tw::shard {

/// Where one copy's incident log lives. Its entries are history::IncidentPage.
class IncidentStore {
 public:
  virtual ~IncidentStore() = default;
  virtual storage::Log& log() = 0;
  /// Replaces a damaged log with an empty one. It may wait for the disk. Throws Error.
  virtual void start_afresh() = 0;
  /// Whether the log has failed only for want of memory, descriptors or threads.
  [[nodiscard]] virtual bool may_reopen() const { return false; }
  /// Opens such a log again. It may wait for the disk, and the new one may have failed too.
  virtual void reopen() {}
};

/// What a copy takes of its disk from the start. Its records may always use half of that.
inline std::uint64_t allotted_to_incidents(const Retention& retention) {
  return std::min(retention.incident_quota_bytes / 16, std::uint64_t{1} << 20U);
}

/// Small segments, so that the files stay within the quota, and next to no memory.
inline storage::LogOptions incident_log_options(const Retention& retention, std::function<void()> wake) {
  constexpr std::uint64_t kibibyte = 1024;
  const std::uint64_t segment =
      std::min(std::bit_floor(retention.incident_quota_bytes / 32), 8192 * kibibyte);
  return {.min_segment_bytes = std::min(segment, 64 * kibibyte),
          .max_segment_bytes = segment,
          .cache_bytes = 0,
          .read_ahead_bytes = 128 * kibibyte,
          .read_ahead_windows = 4,
          .allotted_bytes = allotted_to_incidents(retention),
          .wake = std::move(wake)};
}

}  // namespace tw::shard
