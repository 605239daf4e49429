#include "containment/thread_stat.hpp"

#include <fcntl.h>
#include <fmt/core.h>
#include <unistd.h>

#include <array>
#include <cstdlib>
#include <cstring>
#include <tuple>

namespace tw::containment {
namespace {

using StatLine = std::array<char, 384>;

/// Fields are counted from 1, after the thread's name.
const char* read_field(const storage::Descriptor& file, StatLine& line, int field) {
  std::ignore = ::pread(file.get(), line.data(), line.size() - 1, 0);
  const char* before = std::strrchr(line.data(), ')');
  for (; field > 0 && before != nullptr; --field) before = std::strchr(before + 1, ' ');
  return before != nullptr ? before + 1 : "";
}

int open_stat_of(pid_t process, pid_t thread) {
  std::array<char, 64> path{};
  fmt::format_to_n(path.data(), path.size() - 1, "/proc/{}/task/{}/stat", process, thread);
  return ::open(path.data(), O_RDONLY | O_CLOEXEC);
}

}  // namespace

ThreadStat::ThreadStat() : file_(::open("/proc/thread-self/stat", O_RDONLY | O_CLOEXEC)) {}

ThreadStat::ThreadStat(pid_t thread) : file_(open_stat_of(::getpid(), thread)) {}

ThreadStat ThreadStat::of_process(pid_t process) {
  return ThreadStat{storage::Descriptor{open_stat_of(process, process)}};
}

bool ThreadStat::is_asleep() const {
  StatLine line{};
  return *read_field(file_, line, 1) == 'S';
}

std::int64_t ThreadStat::page_faults() const {
  constexpr int minor_faults = 8;
  return number(minor_faults);
}

bool ThreadStat::is_suspended() const {
  StatLine line{};
  const char state = *read_field(file_, line, 1);
  return state == 'T' || state == 't';
}

Duration ThreadStat::cpu_time() const {
  constexpr int user_ticks = 12;
  constexpr int system_ticks = 13;
  return Duration{std::chrono::seconds{1}} / ::sysconf(_SC_CLK_TCK) *
         (number(user_ticks) + number(system_ticks));
}

std::int64_t ThreadStat::resident_bytes() const {
  constexpr int resident_pages = 22;
  return number(resident_pages) * ::sysconf(_SC_PAGESIZE);
}

std::int64_t ThreadStat::number(int field) const {
  StatLine line{};
  return std::strtoll(read_field(file_, line, field), nullptr, 10);
}

}  // namespace tw::containment
