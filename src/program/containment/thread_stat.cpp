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

using StatLine = std::array<char, 192>;

/// Fields are counted from 1, after the thread's name.
const char* read_field(const storage::Descriptor& file, StatLine& line, int field) {
  std::ignore = ::pread(file.get(), line.data(), line.size() - 1, 0);
  const char* before = std::strrchr(line.data(), ')');
  for (; field > 0 && before != nullptr; --field) before = std::strchr(before + 1, ' ');
  return before != nullptr ? before + 1 : "";
}

int open_stat_of(pid_t thread) {
  std::array<char, 64> path{};
  fmt::format_to_n(path.data(), path.size() - 1, "/proc/self/task/{}/stat", thread);
  return ::open(path.data(), O_RDONLY | O_CLOEXEC);
}

}  // namespace

ThreadStat::ThreadStat() : file_(::open("/proc/thread-self/stat", O_RDONLY | O_CLOEXEC)) {}

ThreadStat::ThreadStat(pid_t thread) : file_(open_stat_of(thread)) {}

bool ThreadStat::is_asleep() const {
  StatLine line{};
  return *read_field(file_, line, 1) == 'S';
}

std::int64_t ThreadStat::page_faults() const {
  constexpr int minor_faults = 8;
  StatLine line{};
  return std::strtoll(read_field(file_, line, minor_faults), nullptr, 10);
}

}  // namespace tw::containment
