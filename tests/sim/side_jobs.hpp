#pragma once

#include <deque>

#include "shard/recover/side_thread.hpp"

namespace tw::sim {

/// A worker's side thread, whose jobs run one at a time when the host says.
class SideJobs final : public shard::SideThread {
 public:
  /// Whether the code that is running is on a side thread.
  static inline bool is_in_job = false;

  /// `later` must have its argument called after a while, unless this is gone by then.
  SideJobs(std::function<void(std::function<void()>)> later, std::function<void()> wake)
      : later_(std::move(later)), wake_(std::move(wake)) {}

  void post(std::function<void()> job) override {
    jobs_.push_back(std::move(job));
    if (jobs_.size() == 1) later_([this] { run_one(); });
  }

 private:
  void run_one() {
    is_in_job = true;
    jobs_.front()();
    jobs_.pop_front();
    is_in_job = false;
    if (!jobs_.empty()) later_([this] { run_one(); });
    wake_();
  }

  std::function<void(std::function<void()>)> later_;
  std::function<void()> wake_;
  std::deque<std::function<void()>> jobs_;
};

}  // namespace tw::sim
