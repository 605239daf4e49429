#pragma once

#include <semaphore.h>

#include <chrono>
#include <optional>

namespace tw {

/// Notifying a condition variable can wait for a thread that was woken earlier and has had no processor
/// since. Ringing this never waits. A wait may end for no reason.
class Bell {
 public:
  Bell() { ::sem_init(&rings_, 0, 0); }
  ~Bell() { ::sem_destroy(&rings_); }
  Bell(const Bell&) = delete;
  Bell& operator=(const Bell&) = delete;

  void ring() { ::sem_post(&rings_); }
  void wait(std::optional<std::chrono::steady_clock::time_point> until = {}) {
    if (until) {
      const std::chrono::nanoseconds time = until->time_since_epoch();
      const timespec end{time / std::chrono::seconds{1}, (time % std::chrono::seconds{1}).count()};
      ::sem_clockwait(&rings_, CLOCK_MONOTONIC, &end);
    } else {
      ::sem_wait(&rings_);
    }
  }

 private:
  sem_t rings_{};
};

}  // namespace tw
