#include "storage/runner.hpp"

#include <pthread.h>

#include <algorithm>
#include <array>
#include <chrono>
#include <deque>
#include <mutex>
#include <optional>
#include <thread>
#include <utility>
#include <vector>

#include "base/bell.hpp"
#include "base/inheriting_mutex.hpp"

namespace tw::storage {
namespace {

constexpr auto pause = std::chrono::milliseconds{50};
constexpr std::array<const char*, lane_count> thread_names{"tw-log-sync", "tw-log-read", "tw-log-tidy"};

/// One job runs at a time, on any of the lane's threads. The thread that ran a job goes on to its wait and
/// then to what follows that, so overlapping wakes no thread unless another job comes meanwhile. Then it
/// wakes the one that slept last, whose caches are the warmest.
class LaneThreads {
 public:
  void start(JobLane lane, const std::function<void(JobLane)>& on_start) {
    const std::lock_guard lock{mutex_};
    lane_ = lane;
    on_start_ = on_start;
    add_thread();
  }

  void post(Job job) {
    change([&] { jobs_.push_back(std::move(job)); });
  }

  void post_later(Job job) {
    change([&] { paused_.push_back({Clock::now() + pause, std::move(job)}); });
  }

  void overlap(Job wait, Job then) {
    const std::lock_guard lock{mutex_};
    waits_.push_back({std::move(wait), std::move(then)});
    if (++unfinished_waits_ < threads_.size() || stopping_) return;
    try {
      add_thread();
    } catch (const std::system_error&) {
      return;  // Without it, later jobs only wait their turn.
    }
  }

  void stop() {
    change([&] { stopping_ = true; });
    for (Bell& bell : bells_) bell.ring();
    for (std::thread& thread : threads_) thread.join();
  }

 private:
  using Clock = std::chrono::steady_clock;
  using Lock = std::unique_lock<std::mutex>;
  struct Paused {
    Clock::time_point until;
    Job job;
  };
  struct Wait {
    Job wait;
    Job then;
  };

  void add_thread() {
    threads_.emplace_back([this, &bell = bells_.emplace_back()] {
      pthread_setname_np(pthread_self(), thread_names[static_cast<std::size_t>(lane_)]);
      if (on_start_) on_start_(lane_);
      serve(bell);
    });
  }

  template <class Change>
  void change(Change make) {
    Lock lock{mutex_};
    make();
    unlock_and_wake(lock, !runs_job_);  // That thread looks again when it is done.
  }

  /// If none sleeps, the first to be done looks for work.
  void unlock_and_wake(Lock& lock, bool is_needed) {
    Bell* const sleeper = is_needed && !sleepers_.empty() ? sleepers_.back() : nullptr;
    if (sleeper != nullptr) sleepers_.pop_back();
    lock.unlock();
    if (sleeper != nullptr) sleeper->ring();
  }

  void serve(Bell& bell) {
    for (Lock lock{mutex_}; !stopping_ || lane_ == JobLane::sync;) {
      for (; !paused_.empty() && paused_.front().until <= Clock::now(); paused_.pop_front())
        jobs_.push_back(std::move(paused_.front().job));
      if (!runs_job_ && !waits_.empty()) {
        run_wait(lock);
      } else if (!runs_job_ && !jobs_.empty()) {
        run_job(lock);
      } else if (stopping_) {
        return;
      } else {
        sleepers_.push_back(&bell);
        const auto until = paused_.empty() ? std::nullopt : std::optional{paused_.front().until};
        lock.unlock();
        bell.wait(until);
        lock.lock();
        std::erase(sleepers_, &bell);
      }
    }
  }

  void run_job(Lock& lock) {
    Job job = std::move(jobs_.front());
    jobs_.pop_front();
    runs_job_ = true;
    lock.unlock();
    std::exchange(job, {})();
    lock.lock();
    runs_job_ = false;
  }

  void run_wait(Lock& lock) {
    Wait next = std::move(waits_.front());
    waits_.pop_front();
    unlock_and_wake(lock, !jobs_.empty() || !waits_.empty());
    std::exchange(next.wait, {})();
    lock.lock();
    --unfinished_waits_;
    jobs_.push_front(std::move(next.then));
  }

  JobLane lane_{};
  std::function<void(JobLane)> on_start_;
  InheritingMutex mutex_;
  std::deque<Bell> bells_;  // One for each thread.
  std::vector<Bell*> sleepers_;
  std::deque<Job> jobs_;
  std::deque<Paused> paused_;
  std::deque<Wait> waits_;  // Not begun yet.
  std::size_t unfinished_waits_ = 0;
  bool runs_job_ = false;
  bool stopping_ = false;
  std::vector<std::thread> threads_;
};

class ThreadRunner final : public Runner {
 public:
  explicit ThreadRunner(const std::function<void(JobLane)>& on_start) {
    for (const JobLane lane : {JobLane::sync, JobLane::read, JobLane::tidy})
      threads(lane).start(lane, on_start);
  }
  ~ThreadRunner() override {
    for (LaneThreads& each : lanes_) each.stop();
  }

  void post(JobLane lane, Job job) override { threads(lane).post(std::move(job)); }
  void post_later(JobLane lane, Job job) override { threads(lane).post_later(std::move(job)); }
  void overlap(Job wait, Job then) override {
    threads(JobLane::sync).overlap(std::move(wait), std::move(then));
  }

 private:
  LaneThreads& threads(JobLane lane) { return lanes_[static_cast<std::size_t>(lane)]; }

  std::array<LaneThreads, lane_count> lanes_;
};

}  // namespace

std::unique_ptr<Runner> make_thread_runner(const std::function<void(JobLane)>& on_start) {
  return std::make_unique<ThreadRunner>(on_start);
}

}  // namespace tw::storage
