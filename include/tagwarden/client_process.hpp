#pragma once

#include <pthread.h>
#include <unistd.h>

#include <atomic>
#include <string>

#include "tagwarden/client_error.hpp"

namespace tw::detail {

/// The process that made something which has a thread. A child of `fork` gets the memory and shares the
/// descriptors, but lacks the thread. So it may neither use that thing nor destroy it.
class HomeProcess {
 public:
  [[nodiscard]] bool is_this_one() const { return home_ == current(); }

  void require(const char* what) const {
    if (is_this_one()) return;
    throw ClientError(std::string{"this "} + what +
                      " was made before a fork, and works only in the parent. " +
                      "Make a new one in the child");
  }

 private:
  /// Asking the kernel would cost a call for each message.
  static pid_t current() {
    static std::atomic<pid_t> known = [] {
      ::pthread_atfork(nullptr, nullptr, [] { known = ::getpid(); });
      return ::getpid();
    }();
    return known.load(std::memory_order_relaxed);
  }

  pid_t home_ = current();
};

}  // namespace tw::detail
