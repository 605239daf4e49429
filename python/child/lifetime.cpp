#include "child/lifetime.hpp"

#include <Python.h>
#include <fcntl.h>
#include <poll.h>

#include <csignal>
#include <fstream>
#include <thread>

#include "module/child/channel.hpp"

// What the faulthandler module calls from its signal handlers.
extern "C" void _Py_DumpTraceback(int file, PyThreadState* thread);  // NOLINT

namespace tw::python {
namespace {

void leave_traceback(int signal) {
  if (PyThreadState* const thread = PyGILState_GetThisThreadState())
    _Py_DumpTraceback(module::last_words_descriptor, thread);
  std::raise(signal);
}

void set_handler(int signal, void (*handler)(int), int flags) {
  struct sigaction action {};
  action.sa_handler = handler;
  action.sa_flags = flags;
  ::sigaction(signal, &action, nullptr);
}

}  // namespace

void take_signals() {
  static std::array<char, std::size_t{64} << 10U> room;  // For when its stack has overflowed.
  const stack_t stack{.ss_sp = room.data(), .ss_size = room.size()};
  ::sigaltstack(&stack, nullptr);
  for (const int signal : {SIGSEGV, SIGBUS, SIGFPE, SIGILL, SIGABRT})
    set_handler(signal, leave_traceback, static_cast<int>(SA_ONSTACK | SA_RESETHAND));
  // A program that a sink starts would inherit SIG_IGN.
  for (const int signal : {SIGINT, SIGTERM, SIGHUP, SIGPIPE, SIGXFSZ})
    set_handler(
        signal, [](int) {}, SA_RESTART);
  sigset_t none;
  ::sigemptyset(&none);
  ::sigprocmask(SIG_SETMASK, &none, nullptr);
  for (const int own : {module::box_descriptor, module::lifeline_descriptor, module::last_words_descriptor})
    ::fcntl(own, F_SETFD, FD_CLOEXEC);
  std::ofstream{"/proc/self/oom_score_adj"} << 1000;  // Its loss costs less than its node's.
}

bool has_parent(pid_t parent, std::chrono::milliseconds watch) {
  pollfd lifeline{.fd = module::lifeline_descriptor, .events = POLLIN};
  // A copy that the parent has forked keeps the pipe open.
  return ::poll(&lifeline, 1, static_cast<int>(watch.count())) <= 0 && ::getppid() == parent;
}

void end_with_parent(pid_t parent, std::filesystem::path scratch) {
  std::thread{[parent, scratch = std::move(scratch)] {
    while (has_parent(parent, std::chrono::milliseconds{100})) continue;
    std::error_code ignored;
    if (!scratch.empty()) std::filesystem::remove_all(scratch, ignored);
    std::_Exit(0);
  }}.detach();
}

}  // namespace tw::python
