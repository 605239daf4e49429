#include "os/canary.hpp"

#include <pthread.h>

#include <utility>

#include "os/system_clock.hpp"

namespace tw::os {

Canary::Canary() {
  ::sem_init(&call_, 0, 0);
  thread_ = std::thread{&Canary::live, this};
}

Canary::~Canary() {
  is_over_ = true;
  ::sem_post(&call_);
  thread_.join();
  ::sem_destroy(&call_);
}

Duration Canary::waited() {
  const Duration woke_at = woke_at_;
  const Duration now = read_clock(CLOCK_MONOTONIC);
  if (woke_at < called_at_) return waited_ + (now - called_at_);
  waited_ += woke_at - std::exchange(called_at_, now);
  ::sem_post(&call_);
  return waited_;
}

void Canary::live() {
  ::pthread_setname_np(::pthread_self(), "canary");
  while (!is_over_) {
    if (::sem_wait(&call_) == 0) woke_at_ = read_clock(CLOCK_MONOTONIC);
  }
}

}  // namespace tw::os
