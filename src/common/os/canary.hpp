#pragma once

#include <semaphore.h>

#include <atomic>
#include <thread>

#include "tagwarden/time.hpp"

namespace tw::os {

/// A thread of normal priority that does nothing but wake, to show how long such threads wait for a
/// processor. Asking takes no lock that it could hold.
class Canary {
 public:
  /// Throws std::system_error if there is no thread to be had.
  Canary();
  ~Canary();
  Canary(const Canary&) = delete;
  Canary& operator=(const Canary&) = delete;

  /// How long it has waited in all. If it has woken since the last call, it is woken again.
  Duration waited();

 private:
  void live();

  sem_t call_{};
  Duration called_at_{};
  Duration waited_{};  // Before that.
  std::atomic<Duration> woke_at_{};
  std::atomic<bool> is_over_ = false;
  std::thread thread_;
};

}  // namespace tw::os
