#include "containment/undertaker.hpp"

#include <semaphore.h>

#include <atomic>
#include <thread>

#include "os/priority.hpp"

namespace tw::containment {
namespace {

sem_t bell;
std::atomic<int> cause = 0;

}  // namespace

void hire_undertaker(void (*end)(int signal), bool realtime) {
  ::sem_init(&bell, 0, 0);
  std::thread undertaker{[end] {
    ::pthread_setname_np(::pthread_self(), "undertaker");
    while (::sem_wait(&bell) != 0) continue;
    end(cause);
  }};
  // Or a spinning worker could keep it from running.
  if (realtime) os::set_priority(undertaker.native_handle(), os::Priority::sync);
  undertaker.detach();
}

void send_for_undertaker(int signal) {
  cause = signal;
  ::sem_post(&bell);
}

}  // namespace tw::containment
