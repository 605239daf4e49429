#include "node/container_init.hpp"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include <algorithm>
#include <array>
#include <csignal>
#include <cstring>
#include <fstream>
#include <thread>

#include "base/error.hpp"
#include "storage/descriptor.hpp"

namespace tw::node {
namespace {

/// Returns the node's wait status.
int relay_signals(pid_t node, const sigset_t& signals) {
  while (true) {
    siginfo_t info{};
    const int signal = ::sigwaitinfo(&signals, &info);
    // A terminal sends its keys' signals to the node as well, but its hangup only here.
    if (signal > 0 && signal != SIGCHLD && (info.si_code != SI_KERNEL || signal == SIGHUP))
      ::kill(node, signal);
    int status = 0;
    for (pid_t ended = 0; (ended = ::waitpid(-1, &status, WNOHANG)) > 0;) {
      if (ended == node) return status;
    }
  }
}

/// It names the node's process, so that one which restarts itself does not get a second parent.
constexpr const char* started_variable = "TAGWARDEN_NODE_PROCESS";

void mark_started() { ::setenv(started_variable, std::to_string(::getpid()).c_str(), 1); }

bool has_own_process_ids() {
  constexpr std::string_view of_the_host = "pid:[4026531836]";  // The kernel's PROC_PID_INIT_INO.
  std::error_code unknown;
  return std::filesystem::read_symlink("/proc/self/ns/pid", unknown) != of_the_host && !unknown;
}

/// Whether that process runs a script or a command, and can be expected to end soon after it.
bool is_wrapper(pid_t process) {
  static constexpr std::array wrappers{"sh",      "ash",  "dash",    "bash", "ksh",   "zsh",  "su",
                                       "runuser", "sudo", "timeout", "time", "flock", "tini", "dumb-init"};
  std::ifstream arguments{fmt::format("/proc/{}/cmdline", process)};
  std::string program;
  std::getline(arguments, program, '\0');
  if (program.starts_with('-')) program.erase(0, 1);  // It marks a login shell.
  return std::ranges::count(wrappers, std::filesystem::path{program}.filename().string()) > 0;
}

pid_t parent_of(pid_t process) {
  std::ifstream status{fmt::format("/proc/{}/status", process)};
  for (std::string word; status >> word && word != "PPid:";) continue;
  pid_t parent = 0;
  status >> parent;
  return parent;
}

/// The parent, or in a container the nearest ancestor that is no mere wrapper.
pid_t starter() {
  pid_t process = ::getppid();
  while (process > 1 && has_own_process_ids() && is_wrapper(process)) process = parent_of(process);
  return process;
}

/// A shell or an init ends with its child, and a supervisor does not.
bool container_ends_with_it(bool supervised) {
  const char* started = std::getenv(started_variable);
  if (started != nullptr && started == std::to_string(::getpid())) return false;
  return ::getpid() == 1 || (!supervised && starter() == 1);
}

}  // namespace

void keep_container_until_devices_stop(const std::filesystem::path& folder, bool supervised) {
  if (!container_ends_with_it(supervised)) return mark_started();
  ::prctl(PR_SET_CHILD_SUBREAPER, 1);  // To see the fail-safe process once the node is gone.
  sigset_t all;
  ::sigfillset(&all);
  sigset_t before;
  ::pthread_sigmask(SIG_BLOCK, &all, &before);
  std::signal(SIGCHLD, SIG_DFL);  // While it is ignored, no child can be waited for.
  const pid_t node = ::fork();
  if (node < 0) throw Error("cannot start the node's process: {}", std::strerror(errno));
  if (node == 0) {
    ::prctl(PR_SET_PDEATHSIG, SIGKILL);
    ::pthread_sigmask(SIG_SETMASK, &before, nullptr);
    return mark_started();
  }

  const storage::Descriptor lock{::open(folder.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC)};
  const int status = relay_signals(node, all);
  // With no child left, the lock is another container's.
  while (::waitpid(-1, nullptr, WNOHANG) >= 0 && ::flock(lock.get(), LOCK_EX | LOCK_NB) != 0 &&
         errno == EWOULDBLOCK)
    std::this_thread::sleep_for(std::chrono::milliseconds{10});
  constexpr int signalled = 128;  // As a shell reports it.
  std::_Exit(WIFEXITED(status) ? WEXITSTATUS(status) : signalled + WTERMSIG(status));
}

}  // namespace tw::node
