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
  void overlap(Job wait, Job then) override { waits_.emplace_back(std::move(wait), std::move(then)); }

  /// From now on a wait lasts until `end_wait` or `run_all`. Otherwise it is part of the job that began it.
  void hold_waits() { holds_waits_ = true; }
  [[nodiscard]] std::size_t waits() const { return waits_.size(); }
  /// Counted from the oldest.
  void end_wait(std::size_t which) {
    const auto [wait, then] = std::move(waits_.at(which));
    waits_.erase(waits_.begin() + static_cast<std::ptrdiff_t>(which));
    wait();
    then();
  }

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
    while (lane == JobLane::sync && !holds_waits_ && end_oldest_wait()) {
    }
    return true;
  }

  /// Time has passed: what was given to `post_later` joins its lane. A full disk resumes only this way.
  void end_pauses() {
    for (auto& [lane, job] : std::exchange(paused_, {})) post(lane, std::move(job));
  }

  /// Ends the pauses once, then runs jobs until there is none.
  void run_all() {
    end_pauses();
    while (step(JobLane::sync) || end_oldest_wait() || step(JobLane::read) || step(JobLane::tidy)) {
    }
  }

 private:
  bool end_oldest_wait() {
    if (waits_.empty()) return false;
    end_wait(0);
    return true;
  }

  std::deque<Job>& queue(JobLane lane) { return queues_[static_cast<std::size_t>(lane)]; }

  std::array<std::deque<Job>, lane_count> queues_;
  std::vector<std::pair<JobLane, Job>> paused_;
  std::deque<std::pair<Job, Job>> waits_;
  bool holds_waits_ = false;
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
