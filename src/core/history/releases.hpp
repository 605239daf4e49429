#pragma once

// When each budgeted federate's work was released, at about a byte a sample. Files are written through a
// shared mapping, so a sample costs no system call and outlives SIGKILL.

#include <boost/interprocess/mapped_region.hpp>
#include <filesystem>
#include <functional>

#include "base/ids.hpp"
#include "tagwarden/time.hpp"

namespace tw::history {

/// Release times are rounded up to this.
inline constexpr Duration release_grain = std::chrono::microseconds{50};

struct ReleaseSample {
  ShardId shard = 0;
  std::uint32_t federate = 0;  // In ShardSpec::federates.
  Time tag{};
  Time released{};
  friend bool operator==(const ReleaseSample&, const ReleaseSample&) = default;
};

/// One thread's samples.
class ReleaseWriter {
 public:
  /// Starts a series of files with a fresh name in `folder`, which is created if need be.
  explicit ReleaseWriter(const std::filesystem::path& folder);

  /// For Observer::released. `release.released` is read from the true clock, without any injected skew.
  void record(const ReleaseSample& release);

 private:
  void map_next_block();

  std::filesystem::path file_;
  boost::interprocess::mapped_region block_;
  std::uint64_t blocks_ = 0;
  std::uint32_t used_ = 0;
  ReleaseSample last_;
};

/// Visits every sample in the folder, in no particular order. Throws DecodeError.
void read_releases(const std::filesystem::path& folder,
                   const std::function<void(const ReleaseSample&)>& visit);

/// Deletes the files that are full, and have only tags before that time. Throws DecodeError.
void drop_releases(const std::filesystem::path& folder, Time before);

}  // namespace tw::history
