#include "os/priority.hpp"

#include <sched.h>
#include <unistd.h>

#include <tuple>

namespace tw::os {

bool set_priority(Priority priority) { return set_priority(::pthread_self(), priority); }

bool set_priority(pthread_t thread, Priority priority) {
  const sched_param parameters{.sched_priority = static_cast<int>(priority)};
  const int policy = priority == Priority::normal ? SCHED_OTHER : SCHED_FIFO;
  // Threads that this one starts, such as a sink's, get normal priority.
  return ::pthread_setschedparam(thread, policy | SCHED_RESET_ON_FORK, &parameters) == 0;
}

void make_nicer(int steps) { std::ignore = ::nice(steps); }

}  // namespace tw::os
