#pragma once

#include <array>
#include <deque>
#include <utility>
#include <vector>

#include "storage/open_log.hpp"
#include "storage/runner.hpp"

namespace tw::storage {

/// Runs a job only when told to, on the caller's thread.
class SimRunner final : public Runner {
 public:
  void post(JobLane lane, Job job) override { queue(lane).push_back(std::move(job)); }
  void post_later(JobLane lane, Job job) override { paused_.emplace_back(lane, std::move(job)); }

  [[nodiscard]] bool has_job(JobLane lane) const { return !queues_[static_cast<std::size_t>(lane)].empty(); }
  [[nodiscard]] bool has_job() const {
    return has_job(JobLane::sync) || has_job(JobLane::read) || has_job(JobLane::tidy);
  }
  [[nodiscard]] bool has_paused_job() const { return !paused_.empty(); }

  /// Runs the lane's next job, if it has one.
  bool step(JobLane lane) {
    if (!has_job(lane)) return false;
    const Job job = std::move(queue(lane).front());
    queue(lane).pop_front();
    job();
    return true;
  }

  /// Time has passed: what was given to `post_later` joins its lane. A full disk resumes only this way.
  void end_pauses() {
    for (auto& [lane, job] : std::exchange(paused_, {})) post(lane, std::move(job));
  }

  /// Ends the pauses once, then runs jobs until there is none.
  void run_all() {
    end_pauses();
    while (step(JobLane::sync) || step(JobLane::read) || step(JobLane::tidy)) {
    }
  }

 private:
  std::deque<Job>& queue(JobLane lane) { return queues_[static_cast<std::size_t>(lane)]; }

  std::array<std::deque<Job>, lane_count> queues_;
  std::vector<std::pair<JobLane, Job>> paused_;
};

/// Sizes at which a short run changes segments, recycles them and reads from the disk.
inline LogOptions small_log_options() {
  return {.min_segment_bytes = 1024,
          .max_segment_bytes = 8192,
          .cache_bytes = 2048,
          .read_ahead_bytes = 1024,
          .read_ahead_windows = 16};
}

}  // namespace tw::storage
