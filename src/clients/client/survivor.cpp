#include "client/survivor.hpp"

#include <fcntl.h>
#include <poll.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <algorithm>
#include <array>
#include <csignal>

#include "client/device_line.hpp"

namespace tw::client {
namespace {

/// A command that never works must not leave a process behind at each of the program's ends.
constexpr Duration commands_are_tried_for = std::chrono::minutes{1};

/// A command for a program that is suspended.
struct StandingCommand : Survivor::Command {
  void look(bool is_suspended) {
    if (is_suspended) {
      if (boot_time() - quiet_since <= patience || !runs.advance()) return;
      runs = StopRuns{*command};
    }
    quiet_since = boot_time();
  }

  StopRuns runs{*command};
  Duration quiet_since = boot_time();
};

std::vector<StopRuns> runs_of(const std::vector<Survivor::Command>& commands) {
  std::vector<StopRuns> runs;
  runs.reserve(commands.size());
  for (const Survivor::Command& each : commands) runs.emplace_back(*each.command);
  return runs;
}

/// The program's successor may be waiting for its ports and locks, and so may a command. `writes` are sorted.
void close_all_but(const std::vector<Survivor::Write>& writes) {
  // During an `exec` the table may still be shared, so the first call makes it this process's own.
  unsigned first = 0;
  for (const Survivor::Write& write : writes) {
    const auto file = static_cast<unsigned>(write.file);
    if (file > first) ::close_range(first, file - 1, CLOSE_RANGE_UNSHARE);
    first = file + 1;
  }
  ::close_range(first, ~0U, CLOSE_RANGE_UNSHARE);
}

/// Whether the line is closed or gone, or only the program could have mended the write.
bool is_hopeless(int file, int error) {
  constexpr std::array lasting{EPIPE, EBADF, ENODEV, ENXIO, ENOTCONN, EDESTADDRREQ, EINVAL, EMSGSIZE};
  return has_hung_up(file) || std::ranges::count(lasting, error) > 0;
}

/// It does not allocate, since the parent had other threads.
void stop_for_good(std::vector<Survivor::Write>& writes, std::vector<StopRuns>& runs) {
  constexpr int ms_between_tries = 5;
  const Duration give_up = boot_time() + commands_are_tried_for;
  // A number that blocks is no longer the line, which was closed.
  std::erase_if(writes, [](const auto& write) { return !is_non_blocking(write.file); });
  for (bool is_first = true; !writes.empty() || !runs.empty(); is_first = false) {
    if (!is_first) ::poll(nullptr, 0, ms_between_tries);
    for (auto& [file, rest, patience] : writes) {
      const int error = write_some(file, rest);
      if (error != 0 && is_hopeless(file, error)) rest = {};
    }
    std::erase_if(writes,
                  [](const auto& write) { return write.bytes.empty() && !has_bytes_under_way(write.file); });
    close_all_but(writes);
    for (auto each = runs.begin(); each != runs.end();)
      each = each->advance() || boot_time() > give_up ? runs.erase(each) : std::next(each);
  }
}

/// As by Ctrl-Z or a debugger. The file is the program's /proc/PID/stat.
bool is_suspended(int status) {
  std::array<char, 64> start{};
  const ssize_t size = ::pread(status, start.data(), start.size(), 0);
  const std::string_view text{start.data(), static_cast<std::size_t>(std::max<ssize_t>(size, 0))};
  const std::size_t name_end = text.rfind(") ");
  return name_end != std::string_view::npos && text.substr(name_end + 2).find_first_of("Tt") == 0;
}

/// The child hears no signals. With none for its end either, the program's own `wait` does not see it.
/// Returns minus the errno if it is refused.
pid_t start_child(unsigned long flags, const auto& job) {
  sigset_t all;
  ::sigfillset(&all);
  sigset_t before;
  ::pthread_sigmask(SIG_SETMASK, &all, &before);
  const auto child = static_cast<pid_t>(::syscall(SYS_clone, flags, nullptr, nullptr, nullptr, nullptr));
  const int error = errno;
  if (child == 0) {
    ::prctl(PR_SET_NAME, "tw-fail-safe");
    std::signal(SIGCHLD, SIG_DFL);  // If that is ignored, no command's status is kept.
    ::syscall(SYS_exit_group, job());
  }
  ::pthread_sigmask(SIG_SETMASK, &before, nullptr);
  if (child < 0) return -error;
  ::setpgid(child, child);  // The program's whole group may be killed.
  return child;
}

int await_exit_code(pid_t child) {
  int status = 0;
  while (::waitpid(child, &status, __WALL) < 0 && errno == EINTR) continue;
  return WEXITSTATUS(status);
}

}  // namespace

Survivor::Pulse::Pulse() {
  constexpr std::size_t size = sizeof(pthread_mutex_t);
  void* const memory = ::mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  if (memory == MAP_FAILED) throw std::system_error(errno, std::generic_category());
  lock_.reset(static_cast<pthread_mutex_t*>(memory), [](void* mapped) { ::munmap(mapped, size); });
  pthread_mutexattr_t kind;
  ::pthread_mutexattr_init(&kind);
  ::pthread_mutexattr_setpshared(&kind, PTHREAD_PROCESS_SHARED);
  ::pthread_mutexattr_setrobust(&kind, PTHREAD_MUTEX_ROBUST);
  ::pthread_mutex_init(lock_.get(), &kind);
  const std::future<void> held = held_.get_future();
  holder_ = std::jthread{[this, over = over_.get_future()] {
    ::pthread_mutex_lock(lock_.get());
    held_.set_value();
    over.wait();
    ::pthread_mutex_unlock(lock_.get());
  }};
  held.wait();
}

int Survivor::Pulse::await_end(Duration patience) const {
  timespec now{};
  ::clock_gettime(CLOCK_MONOTONIC, &now);
  const auto [seconds, rest] = std::lldiv(now.tv_nsec + patience.count(), std::nano::den);
  const timespec until{.tv_sec = now.tv_sec + seconds, .tv_nsec = rest};
  return ::pthread_mutex_clocklock(lock_.get(), CLOCK_MONOTONIC, &until);
}

Survivor::Survivor(std::vector<Write> writes, const std::vector<Command>& commands)
    : status_(std::fopen("/proc/self/stat", "re"), std::fclose) {
  constexpr Duration between_looks = std::chrono::milliseconds{10};
  std::ranges::sort(writes, {}, &Write::file);
  std::vector<Write> owed = writes;
  std::vector<StandingCommand> standing;
  standing.reserve(commands.size());
  for (const Command& command : commands) standing.push_back({command});
  // A run that is under way at the end may have come before the program's last command, so these are new.
  std::vector<StopRuns> last_runs = runs_of(commands);
  std::vector<Duration> quiet_since(writes.size(), boot_time());
  const int status = status_ ? ::fileno(status_.get()) : -1;
  child_ = start_child(CLONE_FILES, [&] {
    int end = 0;
    while ((end = pulse_.await_end(between_looks)) == ETIMEDOUT) {
      const bool runs = !is_suspended(status);
      for (std::size_t each = 0; each < owed.size(); ++each) {
        auto& [file, rest, patience] = owed[each];
        if (!runs && boot_time() - quiet_since[each] > patience && is_non_blocking(file))
          write_some(file, rest);
        // It is repeated, since the program may have run and commanded between two looks.
        if (!runs && !rest.empty()) continue;
        rest = writes[each].bytes;
        quiet_since[each] = boot_time();
      }
      for (StandingCommand& command : standing) command.look(!runs);
    }
    if (end == EOWNERDEAD) stop_for_good(writes, last_runs);
    return 0;
  });
  if (child_ < 0) throw std::system_error(-child_, std::generic_category());
}

Survivor::~Survivor() {
  // A program that has given up its rights since may not signal it. It then ends with the pulse.
  if (::kill(child_, SIGKILL) == 0) await_exit_code(child_);
}

int Survivor::leave_behind(std::vector<Write> writes, const std::vector<Command>& commands) {
  std::vector<StopRuns> runs = runs_of(commands);
  std::ranges::sort(writes, {}, &Write::file);
  const auto stop_all = [&] {
    stop_for_good(writes, runs);
    return 0;
  };
  // It is a grandchild, so that the program need not wait for it.
  const pid_t child = start_child(0, [&] {
    close_all_but(writes);
    return std::max(0, -start_child(0, stop_all));
  });
  return child < 0 ? -child : await_exit_code(child);
}

}  // namespace tw::client
