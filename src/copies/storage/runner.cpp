#include "storage/runner.hpp"

#include <pthread.h>

#include <array>
#include <chrono>
#include <condition_variable>
#include <deque>
#include <mutex>
#include <thread>
#include <utility>

namespace tw::storage {
namespace {

constexpr auto pause = std::chrono::milliseconds{50};
constexpr std::array<const char*, lane_count> thread_names{"tw-log-sync", "tw-log-read", "tw-log-tidy"};

class LaneThread {
 public:
  void start(JobLane lane, const std::function<void(JobLane)>& on_start) {
    thread_ = std::thread{[this, lane, on_start] {
      pthread_setname_np(pthread_self(), thread_names[static_cast<std::size_t>(lane)]);
      if (on_start) on_start(lane);
      while (const Job job = next(lane == JobLane::sync)) job();
    }};
  }

  void post(Job job) {
    change([&] { jobs_.push_back(std::move(job)); });
  }

  void post_later(Job job) {
    change([&] { paused_.push_back({Clock::now() + pause, std::move(job)}); });
  }

  void stop() {
    change([&] { stopping_ = true; });
    thread_.join();
  }

 private:
  using Clock = std::chrono::steady_clock;
  struct Paused {
    Clock::time_point until;
    Job job;
  };

  template <class Change>
  void change(Change make) {
    {
      const std::lock_guard lock{mutex_};
      make();
    }
    changed_.notify_one();
  }

  /// Empty when the thread should end.
  Job next(bool finishes_jobs) {
    std::unique_lock lock{mutex_};
    while (true) {
      for (; !paused_.empty() && paused_.front().until <= Clock::now(); paused_.pop_front()) {
        jobs_.push_back(std::move(paused_.front().job));
      }
      if (stopping_ && (jobs_.empty() || !finishes_jobs)) return {};
      if (!jobs_.empty()) break;
      if (paused_.empty()) {
        changed_.wait(lock);
      } else {
        changed_.wait_until(lock, paused_.front().until);
      }
    }
    Job job = std::move(jobs_.front());
    jobs_.pop_front();
    return job;
  }

  std::mutex mutex_;
  std::condition_variable changed_;
  std::deque<Job> jobs_;
  std::deque<Paused> paused_;
  bool stopping_ = false;
  std::thread thread_;
};

class ThreadRunner final : public Runner {
 public:
  explicit ThreadRunner(const std::function<void(JobLane)>& on_start) {
    for (const JobLane lane : {JobLane::sync, JobLane::read, JobLane::tidy})
      thread(lane).start(lane, on_start);
  }
  ~ThreadRunner() override {
    for (LaneThread& each : threads_) each.stop();
  }

  void post(JobLane lane, Job job) override { thread(lane).post(std::move(job)); }
  void post_later(JobLane lane, Job job) override { thread(lane).post_later(std::move(job)); }

 private:
  LaneThread& thread(JobLane lane) { return threads_[static_cast<std::size_t>(lane)]; }

  std::array<LaneThread, lane_count> threads_;
};

}  // namespace

std::unique_ptr<Runner> make_thread_runner(const std::function<void(JobLane)>& on_start) {
  return std::make_unique<ThreadRunner>(on_start);
}

}  // namespace tw::storage
