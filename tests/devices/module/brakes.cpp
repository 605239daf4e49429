// A device with a lock, which meets signals as files in the node's folder tell it to. Each file acts once.

#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <csignal>
#include <cstdlib>
#include <mutex>
#include <tagwarden/module.hpp>
#include <thread>

#pragma GCC diagnostic ignored "-Wdeprecated-declarations"  // Old libraries still call `sigset`.

namespace {

void say(const std::string& line) {
  std::ignore = ::write(STDOUT_FILENO, (line + "\n").data(), line.size() + 1);
}

bool told(const char* file) { return ::unlink(file) == 0; }

void abort_as_if_from_outside() {
  siginfo_t info{};
  info.si_code = SI_QUEUE;
  info.si_pid = ::getppid();
  ::syscall(SYS_rt_tgsigqueueinfo, ::getpid(), ::gettid(), SIGABRT, &info);
}

void borrow_signal() {
  static volatile std::sig_atomic_t handled = 0;
  if (::sigset(SIGUSR1, [](int) { handled = 1; }) == SIG_DFL) ::raise(SIGUSR1);
  ::sigset(SIGUSR1, SIG_DFL);
  say(handled != 0 ? "the signal was free" : "the signal was taken");
}

void report_crash(int /*signal*/) {
  ::sigset(SIGABRT, SIG_DFL);
  std::abort();
}

void stray() {
  *static_cast<volatile char*>(::mmap(nullptr, 1, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0)) = 1;
}

[[gnu::constructor]] void load() {
  if (told("load.terminates")) ::kill(::getpid(), SIGTERM);
  if (told("load.sets_reporter")) ::sigset(SIGSEGV, report_crash);
}

[[gnu::destructor]] void unload() {
  if (told("unload.terminates")) ::raise(SIGTERM);
}

}  // namespace

struct Brake : tw::Sink {
  tw::Input<std::int64_t> command{this, "command"};
  std::mutex line;

  void declare(tw::Deliveries& deliver) {
    deliver.on(command, [this](const tw::Delivery<std::int64_t>& /*got*/) {
      if (told("delivery.crashes")) std::abort();
      if (told("delivery.starts_stray_thread")) std::thread{stray}.detach();
      if (told("delivery.borrows_signal")) borrow_signal();
      const std::scoped_lock lock{line};
      if (told("delivery.crashes_with_lock")) std::abort();
      if (told("delivery.is_signalled")) ::raise(SIGXFSZ);
      say("delivered");
    });
  }

  void fail_safe() {
    if (told("fail_safe.is_aborted")) abort_as_if_from_outside();
    if (told("fail_safe.terminates")) ::kill(::getpid(), SIGTERM);
    const std::scoped_lock lock{line};
    say("stopped");
  }
};

TAGWARDEN_MODULE(Brake)
