#include "os/priority.hpp"

#include <sched.h>
#include <unistd.h>

#include <fstream>
#include <limits>
#include <tuple>
#include <utility>

namespace tw::os {
namespace {

constexpr Duration window = std::chrono::milliseconds{200};
/// Also keeps a worker under the 95% of a processor at which the kernel would stop it for 50 ms.
constexpr Duration first_lowered_window = std::chrono::milliseconds{30};

}  // namespace

bool set_priority(Priority priority) { return set_priority(::pthread_self(), priority); }

bool set_priority(pthread_t thread, Priority priority) {
  const sched_param parameters{.sched_priority = static_cast<int>(priority)};
  const int policy = priority == Priority::normal ? SCHED_OTHER : SCHED_FIFO;
  // Threads that this one starts, such as a sink's, get normal priority.
  return ::pthread_setschedparam(thread, policy | SCHED_RESET_ON_FORK, &parameters) == 0;
}

void make_nicer(int steps) { std::ignore = ::nice(steps); }

Duration idle_time() {
  cpu_set_t allowed{};
  ::sched_getaffinity(0, sizeof allowed, &allowed);
  std::ifstream file{"/proc/stat"};
  const auto next_line = [&] {
    return !file.ignore(std::numeric_limits<std::streamsize>::max(), '\n').eof();
  };
  // After the total, lines read "cpuN user nice system idle ...".
  std::int64_t ticks = 0;
  while (next_line() && file.get() == 'c' && file.get() == 'p' && file.get() == 'u') {
    std::size_t processor = 0;
    std::int64_t busy = 0;
    std::int64_t idle = 0;
    if (file >> processor >> busy >> busy >> busy >> idle && CPU_ISSET(processor, &allowed)) ticks += idle;
  }
  return Duration{std::chrono::seconds{1}} / ::sysconf(_SC_CLK_TCK) * ticks;
}

bool PriorityGovernor::account(Duration working, Duration sleeping) {
  working_ += working;
  sleeping_ += sleeping;
  const Duration total = working_ + sleeping_;
  if (total < (just_lowered_ ? first_lowered_window : window)) return realtime_;
  const bool was_realtime = realtime_;
  realtime_ = sleeping_ > total / (realtime_ ? 20 : 10);
  if (!realtime_) {
    const Duration before = std::exchange(idle_before_, idle_time_());
    realtime_ = !was_realtime && idle_before_ - before > total / 2;
  }
  just_lowered_ = was_realtime && !realtime_;
  working_ = sleeping_ = {};
  return realtime_;
}

}  // namespace tw::os
