#include "os/priority.hpp"

#include <sched.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>
#include <limits>
#include <tuple>
#include <utility>

#include "os/system_clock.hpp"

namespace tw::os {
namespace {

constexpr Duration window = std::chrono::milliseconds{100};
/// On a busy host any normal thread waits for a window now and then, and a worker that is lowered for that
/// loses its shard.
constexpr int windows_per_probe = 5;
/// A normal thread is starved if it gets less in those. A worker's rests alone do not give it that much.
constexpr Duration least_normal_work = windows_per_probe * window / 10;
/// A worker rests for one part in so many. Otherwise the kernel's own threads on that processor would starve,
/// or the kernel would stop it for 50 ms in each second.
constexpr int work_per_rest = 16;
constexpr Duration one_rest = std::chrono::microseconds{250};
/// Sleep spares later rests up to this much, so that a burst of work needs none.
constexpr Duration most_saved_rest = std::chrono::milliseconds{5};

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

std::future<void> start_probe(Duration work) {
  try {
    return std::async(std::launch::async, [work] {
      while (read_clock(CLOCK_THREAD_CPUTIME_ID) < work) {
      }
    });
  } catch (const std::system_error&) {
    return {};  // A host with no thread to spare counts as starved.
  }
}

void PriorityGovernor::end_window() {
  const Duration total = working_ + sleeping_;
  const bool is_saturated = sleeping_ <= total / (realtime_ ? 20 : 10);
  working_ = sleeping_ = {};
  const bool probe_ended = probe_.valid() && probe_.wait_for(Duration{}) == std::future_status::ready;
  const bool is_judged = windows_to_verdict_ == 1;
  windows_to_verdict_ = std::max(windows_to_verdict_ - 1, 0);
  if (!is_saturated) {
    realtime_ = true;
    windows_to_verdict_ = 0;
  } else if (!realtime_ || (is_judged && !probe_ended)) {
    const Duration before = std::exchange(idle_before_, host_.idle_time());
    realtime_ = !realtime_ && idle_before_ - before > total / 2;
  }
  if (!is_saturated || !realtime_ || windows_to_verdict_ > 0) return;
  windows_to_verdict_ = windows_per_probe;
  if (probe_ended || !probe_.valid()) probe_ = host_.start_probe(least_normal_work);
}

PriorityGovernor::Verdict PriorityGovernor::account(Duration working, Duration sleeping) {
  working_ += working;
  sleeping_ += sleeping;
  if (working_ + sleeping_ >= (realtime_ ? window : 2 * window)) end_window();
  if (!realtime_) return {false};
  owed_rest_ = std::clamp(owed_rest_ + working / work_per_rest - sleeping, -most_saved_rest, 2 * one_rest);
  return {true, owed_rest_ >= one_rest ? std::exchange(owed_rest_, {}) : Duration{}};
}

}  // namespace tw::os
