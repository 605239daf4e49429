#pragma once

#include <pthread.h>

#include <mutex>

namespace tw {

/// For what a real-time thread shares with a normal one. Its holder runs at the priority of whoever waits, or
/// a busy host could leave both standing for most of a second. See journal/shedding.md.
class InheritingMutex : public std::mutex {
 public:
  InheritingMutex() {
    pthread_mutexattr_t attributes{};
    ::pthread_mutexattr_init(&attributes);
    ::pthread_mutexattr_setprotocol(&attributes, PTHREAD_PRIO_INHERIT);
    ::pthread_mutex_init(native_handle(), &attributes);  // If the kernel cannot, it stays a plain one.
    ::pthread_mutexattr_destroy(&attributes);
  }
};

}  // namespace tw
