#pragma once

// The threads that call fail-safes.

#include <semaphore.h>

#include "tagwarden/client_timekeeper.hpp"

namespace tw::detail {

/// One thread makes the calls in turn, and is given helpers if they fall behind. Watchdogs may share a crew,
/// so that many lapses wake one thread.
class Crew {
 public:
  /// A call that has waited this long for its turn gets more threads.
  static constexpr Duration longest_turn = std::chrono::milliseconds{5};

  /// `on_start` runs first on each thread, to raise its priority. The timekeeper takes the highest.
  explicit Crew(std::function<void()> on_start = nullptr) : on_start_(std::move(on_start)) {
    ::sem_init(&woken_, 0, 0);
    const std::scoped_lock lock(mutex_);
    threads_.emplace_back(&Crew::work, this);
  }

  /// No call may be waiting.
  ~Crew() {
    {
      const std::scoped_lock lock(mutex_);
      closing_ = true;
      wake_all();
    }
    for (std::thread& thread : threads_) thread.join();
  }
  Crew(const Crew&) = delete;
  Crew& operator=(const Crew&) = delete;

  void add(std::function<void()> call) {
    const Duration now = boot_time();
    {
      const std::scoped_lock lock(mutex_);
      queue_.push_back({std::move(call), now});
      if (queue_.size() > 1) return;
      alarm_.set(now + longest_turn);
    }
    ::sem_post(&woken_);
  }

 private:
  struct Waiting {
    std::function<void()> call;
    Duration since{};
  };

  void work() {
    ::pthread_setname_np(::pthread_self(), "fail-safe");
    if (on_start_) on_start_();
    alarm_.lend_priority();
    for (std::unique_lock lock(mutex_); !closing_; lock.lock()) {
      if (queue_.empty()) {
        alarm_.set(forever);
        lock.unlock();
        ::sem_wait(&woken_);
        continue;
      }
      const std::function<void()> call = std::move(queue_.front().call);
      queue_.pop_front();
      ++busy_;
      lock.unlock();
      call();
      --busy_;
    }
  }

  void wake_all() {
    for (std::size_t idle = threads_.size() - busy_; idle > 0; --idle) ::sem_post(&woken_);
  }

  /// Doubling the threads gets past any number of blocked calls in a few turns.
  void look_at_queue() {
    const std::scoped_lock lock(mutex_);
    if (!queue_.empty() && boot_time() - queue_.front().since >= longest_turn) {
      const std::size_t busy = busy_;
      wake_all();
      try {
        for (std::size_t more = busy < threads_.size() ? 0 : std::min(busy, queue_.size()); more > 0; --more)
          threads_.emplace_back(&Crew::work, this);
      } catch (const std::system_error&) {  // NOLINT(bugprone-empty-catch): the next turn tries again.
      }
    }
    alarm_.set_again(queue_.empty() ? forever : boot_time() + longest_turn);
  }

  std::function<void()> on_start_;
  InheritingMutex mutex_;
  sem_t woken_{};
  std::deque<Waiting> queue_;
  std::vector<std::thread> threads_;
  std::atomic<std::size_t> busy_ = 0;
  bool closing_ = false;
  Timekeeper::Alarm alarm_{[this] { look_at_queue(); }};  // Last, so that it is the first to go.
};

}  // namespace tw::detail
