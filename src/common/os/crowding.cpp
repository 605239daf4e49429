#include "os/crowding.hpp"

#include <sched.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <fstream>
#include <limits>
#include <memory>

namespace tw::os {
namespace {

using namespace std::chrono_literals;

constexpr Duration between_looks = 20ms;
/// Being woken takes a few hundredths of a busy thread's time on a calm host.
constexpr int time_per_usual_wait = 8;
constexpr Duration crowded_debt = 4ms;
/// It is paid off half a second after the shortage.
constexpr Duration most_debt = 60ms;

}  // namespace

Duration time_kept_waiting() {
  // A client's thread asks too, and its program's children must not inherit the file.
  thread_local const std::unique_ptr<std::FILE, int (*)(std::FILE*)> counts{
      std::fopen("/proc/thread-self/schedstat", "re"), std::fclose};
  std::array<char, 64> text{};
  if (!counts || ::pread(::fileno(counts.get()), text.data(), text.size() - 1, 0) <= 0) return {};
  const char* const after_running = std::strchr(text.data(), ' ');
  return Duration{after_running == nullptr ? 0 : std::strtoll(after_running, nullptr, 10)};
}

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
  return Duration{std::chrono::seconds{1}} / ::sysconf(_SC_CLK_TCK) * ticks /
         std::max(CPU_COUNT(&allowed), 1);
}

bool Crowding::is_crowded(Duration now) {
  if (const Duration passed = now - looked_at_; passed >= between_looks) {
    const Duration before = std::exchange(waited_, kept_waiting_());
    debt_ = std::clamp(debt_ + (waited_ - before) - passed / time_per_usual_wait, Duration{}, most_debt);
    looked_at_ = now;
  }
  return debt_ > crowded_debt;
}

}  // namespace tw::os
