#include "containment/forked_trial.hpp"

#include <fcntl.h>
#include <poll.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <array>
#include <csignal>
#include <cstdlib>

#include "order/user_code.hpp"
#include "storage/descriptor.hpp"

namespace tw::containment {
namespace {

int report_to = -1;  // Only a child sets it.

/// The copies of the parent's buffers must not be flushed, nor its objects destroyed.
[[noreturn]] void leave() {
  while (true) ::syscall(SYS_exit_group, 0);
}

[[noreturn]] void report(Offence offence) {
  if (const std::uint64_t call = order::calls.current; call != 0) {
    const Verdict verdict{order::Calls::federate_of(call), offence, nullptr, describe(offence)};
    std::ignore = ::write(report_to, &verdict, sizeof verdict);
  }
  leave();
}

void report_signal(int signal, void (*handler)(int)) {
  struct sigaction action {};
  action.sa_handler = handler;
  action.sa_flags = SA_ONSTACK;
  ::sigaction(signal, &action, nullptr);
}

// NOLINTNEXTLINE(bugprone-exception-escape): nothing may unwind into the parent's frames.
[[noreturn]] void run_child(const std::function<void()>& work, int pipe) noexcept {
  ::prctl(PR_SET_PDEATHSIG, SIGKILL);
  report_to = pipe;
  for (const int signal : {SIGSEGV, SIGBUS}) report_signal(signal, [](int) { report(Offence::bad_access); });
  for (const int signal : {SIGFPE, SIGILL, SIGTRAP})
    report_signal(signal, [](int) { report(Offence::bad_instruction); });
  report_signal(SIGABRT, [](int) { report(Offence::aborted); });
  std::ignore = std::atexit([] { report(Offence::exited); });
  std::ignore = std::at_quick_exit([] { report(Offence::exited); });
  try {
    work();
  } catch (const std::exception&) {  // NOLINT(bugprone-empty-catch): a leader will meet it, and say so.
  }
  leave();
}

}  // namespace

std::optional<Verdict> first_crash_in_fork(const std::function<void()>& work, Duration limit) {
  std::array<int, 2> ends{};
  if (::pipe2(ends.data(), O_CLOEXEC | O_NONBLOCK) != 0) return std::nullopt;
  const storage::Descriptor reading{ends[0]};
  const pid_t child = ::fork();
  if (child == 0) run_child(work, ends[1]);
  ::close(ends[1]);
  if (child < 0) return std::nullopt;

  pollfd news{.fd = reading.get(), .events = POLLIN};
  ::poll(&news, 1, static_cast<int>(std::max(limit, Duration{}) / std::chrono::milliseconds{1}));
  Verdict verdict;
  const bool crashed = ::read(reading.get(), &verdict, sizeof verdict) == sizeof verdict;
  ::kill(child, SIGKILL);
  while (::waitpid(child, nullptr, 0) < 0 && errno == EINTR) continue;
  return crashed ? std::optional{verdict} : std::nullopt;
}

}  // namespace tw::containment
