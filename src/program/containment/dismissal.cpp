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
std::atomic<bool> heeds_terminal = true;
std::atomic<bool> ending = false;
std::atomic<pid_t> restarting_thread = 0;

void change_mask(int how) {
  sigset_t signals;
  ::sigemptyset(&signals);
  for (const int signal : dismissals) ::sigaddset(&signals, signal);
  ::pthread_sigmask(how, &signals, nullptr);
}

/// Other threads take signals until `execve` has ended them. One that is pending on its caller outlasts it.
void pass_on_if_dismissed() {
  if (dismissed && restarting_thread != 0) ::tgkill(::getpid(), restarting_thread, SIGTERM);
}

void on_signal(int signal, siginfo_t* info, void* /*context*/) {
  if (info->si_code == SI_KERNEL && signal != SIGTERM && !heeds_terminal) return;
  const int error = errno;
  if (ending || signal == SIGQUIT) {
    std::signal(signal, SIG_DFL);
    std::raise(signal);
  } else {
    dismissed = true;
    pass_on_if_dismissed();
    ::eventfd_write(semaphore, 1);
  }
  errno = error;
}

void heed(int signal) {
  struct sigaction action {};
  action.sa_sigaction = on_signal;
  action.sa_flags = SA_SIGINFO | SA_RESTART;
  ::sigaction(signal, &action, nullptr);
}

}  // namespace

int heed_dismissal(bool began_in_terminal) {
  semaphore = ::eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK | EFD_SEMAPHORE);
  const int copy = ::fcntl(semaphore, F_DUPFD_CLOEXEC, 0);
  if (copy < 0) throw Error("cannot wait for signals: {}", std::generic_category().message(errno));
  heeds_terminal = began_in_terminal;
  for (const int signal : dismissals) {
    if (signal != SIGHUP || !os::is_ignored(signal)) heed(signal);
  }
  if (!began_in_terminal && !os::is_ignored(SIGQUIT)) heed(SIGQUIT);
  change_mask(SIG_UNBLOCK);
  return copy;
}

void stop_heeding_dismissal() { ending = true; }

void leave_if_dismissed() {
  if (dismissed) ::syscall(SYS_exit_group, 0);
}

void hand_down_dismissal() {
  change_mask(SIG_SETMASK);
  restarting_thread = ::gettid();
  pass_on_if_dismissed();
}

}  // namespace tw::containment
