#include "containment/dismissal.hpp"

#include <fcntl.h>
#include <sys/eventfd.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <cerrno>
#include <system_error>

#include "base/error.hpp"
#include "os/signals.hpp"

namespace tw::containment {
namespace {

constexpr std::array dismissals{SIGHUP, SIGINT, SIGTERM};

std::atomic<int> semaphore = -1;  // It is never closed.
std::atomic<bool> dismissed = false;
std::atomic<pid_t> restarting_thread = 0;

void change_mask(int how) {
  sigset_t signals;
  ::sigemptyset(&signals);
  for (const int signal : dismissals) ::sigaddset(&signals, signal);
  ::pthread_sigmask(how, &signals, nullptr);
}

void handle_by(sighandler_t handler) {
  struct sigaction action {};
  action.sa_handler = handler;
  action.sa_flags = SA_RESTART;
  for (const int signal : dismissals) {
    if (signal != SIGHUP || !os::is_ignored(signal)) ::sigaction(signal, &action, nullptr);
  }
}

/// Other threads take signals until `execve` has ended them. One that is pending on its caller outlasts it.
void pass_on_if_dismissed() {
  if (dismissed && restarting_thread != 0) ::tgkill(::getpid(), restarting_thread, SIGTERM);
}

void on_dismissal(int /*signal*/) {
  const int error = errno;
  dismissed = true;
  pass_on_if_dismissed();
  ::eventfd_write(semaphore, 1);
  errno = error;
}

}  // namespace

int heed_dismissal() {
  semaphore = ::eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK | EFD_SEMAPHORE);
  const int copy = ::fcntl(semaphore, F_DUPFD_CLOEXEC, 0);
  if (copy < 0) throw Error("cannot wait for signals: {}", std::generic_category().message(errno));
  handle_by(on_dismissal);
  change_mask(SIG_UNBLOCK);
  return copy;
}

void stop_heeding_dismissal() { handle_by(SIG_DFL); }

void leave_if_dismissed() {
  if (dismissed) ::syscall(SYS_exit_group, 0);
}

void hand_down_dismissal() {
  change_mask(SIG_SETMASK);
  restarting_thread = ::gettid();
  pass_on_if_dismissed();
}

}  // namespace tw::containment
