#pragma once

#include <future>
#include <thread>

namespace tw {

/// Runs `work` on a thread that nobody joins. Throws std::system_error if there is none to be had.
template <class Work>
void run_detached(Work work) {
  // glibc reads a thread's memory after it has marked it as detached. One that ended just then has freed it.
  std::promise<void> detached;
  std::thread{[work = std::move(work), may_end = detached.get_future()]() mutable {
    work();
    may_end.wait();
  }}.detach();
  detached.set_value();
}

}  // namespace tw
