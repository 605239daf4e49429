#pragma once

#include <cstdint>
#include <functional>
#include <memory>

namespace tw::storage {

/// A log's background work runs in three lanes, so that nothing slow stands in front of a sync.
enum class JobLane : std::uint8_t {
  sync,  // Writes and syncs entries and ballots.
  read,  // Fetches old entries.
  tidy,  // Prepares, recycles, thins and deletes segments.
};
inline constexpr std::size_t lane_count = 3;

using Job = std::function<void()>;

/// Runs each lane's jobs one at a time, in order. Lanes may overlap. No job runs inside `post`.
class Runner {
 public:
  virtual ~Runner() = default;
  virtual void post(JobLane lane, Job job) = 0;
  /// Posts the job after a short pause, to try again what found the disk full.
  virtual void post_later(JobLane lane, Job job) = 0;
  /// For a job of the sync lane. Once that job has ended, `wait` runs beside the lane's later jobs and other
  /// waits. After it, `then` joins the lane.
  virtual void overlap(Job wait, Job then) = 0;
};

/// One thread for each lane, and one more for each of the most waits that have overlapped. Each first calls
/// `on_start`, if given. Destroying the runner finishes the sync lane's jobs and drops the others.
std::unique_ptr<Runner> make_thread_runner(const std::function<void(JobLane)>& on_start = {});

}  // namespace tw::storage
