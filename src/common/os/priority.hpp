#pragma once

#include <pthread.h>

#include <cstdint>

namespace tw::os {

/// A sync thread outranks its worker: it runs for microseconds, and everything waits for it.
enum class Priority : std::uint8_t { normal = 0, worker = 10, sync = 11 };

/// Sets the calling thread's priority; any but `normal` is SCHED_FIFO. False if that is not permitted.
bool set_priority(Priority priority);
/// The same for another thread, which need not have run yet.
bool set_priority(pthread_t thread, Priority priority);

/// Raises the niceness of the calling thread alone.
void make_nicer(int steps);

}  // namespace tw::os
