#include "node/priority.hpp"

#include <sched.h>

namespace tw::node {

bool set_priority(Priority priority) {
  const sched_param parameters{.sched_priority = static_cast<int>(priority)};
  const int policy = priority == Priority::normal ? SCHED_OTHER : SCHED_FIFO;
  // Threads that this one starts, such as a sink's, get normal priority.
  return ::sched_setscheduler(0, policy | SCHED_RESET_ON_FORK, &parameters) == 0;
}

}  // namespace tw::node
