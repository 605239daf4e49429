#pragma once

// Waiting so that Python's other threads run, and Ctrl-C is heard.

#include <cxxabi.h>
#include <unistd.h>

#include <future>

#include "base/detached.hpp"
#include "native/casters.hpp"

namespace tw::python {

inline constexpr Duration between_signal_checks = std::chrono::milliseconds{50};

/// Lets go of the GIL for as long as it lasts.
class Unlocked {
 public:
  Unlocked() = default;
  Unlocked(const Unlocked&) = delete;
  Unlocked& operator=(const Unlocked&) = delete;

  ~Unlocked() {
    try {
      PyEval_RestoreThread(state_);
    } catch (const __cxxabiv1::__forced_unwind&) {
      // The interpreter is exiting and ends its daemon threads, which from a destructor would abort.
      while (true) ::pause();
    }
  }

 private:
  PyThreadState* state_ = PyEval_SaveThread();
};

template <class Work>
auto unlocked(Work work) {
  const Unlocked scope;
  return work();
}

inline void check_signals() {
  if (PyErr_CheckSignals() != 0) throw py::error_already_set();
}

/// Runs a call that cannot be interrupted on a thread of its own. After Ctrl-C it goes on there, so `work`
/// must own all that it uses, and none of that may be a Python object.
template <class Work>
auto interruptibly(Work work) {
  std::promise<decltype(work())> promise;
  auto result = promise.get_future();
  run_detached([work = std::move(work), promise = std::move(promise)]() mutable {
    try {
      // What it owns goes first, so that a caller who closes it next is the last owner.
      const auto once = [&] { return Work{std::move(work)}(); };
      if constexpr (std::is_void_v<decltype(once())>) {
        once();
        promise.set_value();
      } else {
        promise.set_value(once());
      }
    } catch (...) {
      promise.set_exception(std::current_exception());
    }
  });
  while (unlocked([&] { return result.wait_for(between_signal_checks); }) != std::future_status::ready)
    check_signals();
  return result.get();
}

}  // namespace tw::python
