// Devices that fail as files in the node's folder tell them to: "a.open.throws", "b.fail_safe.hangs".

#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/time.h>
#include <threads.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <cstdlib>
#include <ctime>
#include <tagwarden/module.hpp>
#include <thread>

namespace {

void say(const std::string& line) {
  std::ignore = ::write(STDOUT_FILENO, (line + "\n").data(), line.size() + 1);
}

int descend(const volatile char* above) {  // NOLINT(misc-no-recursion)
  std::array<volatile char, 2048> frame{*above};
  return frame[0] != 0 ? descend(frame.data()) + frame[1] : 0;
}

void* map_barred_page() { return ::mmap(nullptr, 1, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0); }

void touch(void* page) { *static_cast<volatile char*>(page) = 1; }

void* const guard_page = map_barred_page();
void* const barred_page = map_barred_page();

void block_signals() {
  sigset_t all;
  ::sigfillset(&all);
  ::pthread_sigmask(SIG_BLOCK, &all, nullptr);
  ::sigprocmask(SIG_SETMASK, &all, nullptr);
}

void call_from_timer(void (*callback)(sigval)) {
  sigevent event{};
  event.sigev_notify = SIGEV_THREAD;
  event.sigev_notify_function = callback;
  timer_t timer{};
  ::timer_create(CLOCK_MONOTONIC, &event, &timer);
  const itimerspec soon{.it_interval = {}, .it_value = {.tv_sec = 0, .tv_nsec = 1}};
  ::timer_settime(timer, 0, &soon, nullptr);
}

void overflow_c11_thread() {
  thrd_t thread{};
  int result = 0;
  const thrd_start_t refuse = [](void*) { return -7; };
  if (::thrd_create(&thread, refuse, nullptr) != thrd_success || ::thrd_join(thread, &result) != thrd_success)
    return;
  const thrd_start_t overflow = [](void*) { return descend("."); };
  if (result == -7) ::thrd_create(&thread, overflow, nullptr);
}

void call_from_signal(sighandler_t handler, pid_t thread) {
  struct sigaction action {};
  action.sa_handler = handler;
  ::sigfillset(&action.sa_mask);
  ::sigaction(SIGUSR2, &action, nullptr);
  ::tgkill(::getpid(), thread, SIGUSR2);
}

void overflow_main_thread() {
  const rlimit stack{.rlim_cur = 1U << 20U, .rlim_max = 1U << 20U};
  ::setrlimit(RLIMIT_STACK, &stack);
  call_from_signal([](int) { descend("."); }, ::getpid());
}

void poll_guard() {
  touch(guard_page);
  ::mprotect(guard_page, 1, PROT_NONE);
}

void die_by_default(int signal) {
  std::signal(signal, SIG_DFL);
  ::raise(signal);
}

void start_interval_timer() {
  std::signal(SIGALRM, [](int) {});
  const timeval period{.tv_sec = 0, .tv_usec = 10'000};
  const itimerval timer{.it_interval = period, .it_value = period};
  ::setitimer(ITIMER_REAL, &timer, nullptr);
}

void fail_as_told(const std::string& place) {
  const auto told = [&](const char* how) { return ::access((place + how).c_str(), F_OK) == 0; };
  while (told(".hangs")) ::usleep(10'000);
  if (told(".crashes")) std::abort();
  if (told(".exits")) std::_Exit(7);
  if (told(".overflows")) descend(".");
  if (told(".strays")) touch(barred_page);
  if (told(".masks")) {
    block_signals();
    touch(barred_page);
  }
  if (told(".overflows_c11_thread")) overflow_c11_thread();
  if (told(".polls")) {
    poll_guard();
    say(place + " goes on");
  }
  if (told(".strays_in_timer")) call_from_timer([](sigval) { touch(barred_page); });
  if (told(".overflows_in_timer")) call_from_timer([](sigval) { descend("."); });
  if (told(".strays_in_handler")) call_from_signal([](int) { touch(barred_page); }, ::gettid());
  if (told(".overflows_main")) overflow_main_thread();
  if (told(".reports_late")) {
    std::signal(SIGSEGV, die_by_default);
    touch(barred_page);
  }
  if (told(".kills")) ::kill(::getpid(), SIGKILL);
  if (told(".crashes_with_a_timer")) {
    start_interval_timer();
    std::abort();
  }
  if (told(".throws")) throw std::runtime_error("no such device");
}

/// As a vendor's library does, it starts a thread which starts another. That fails once PLACE is there.
std::jthread listen(const std::string& place) {
  return std::jthread{[place](const std::stop_token& stop) {
    while (!stop.stop_requested()) {
      if (::unlink(place.c_str()) == 0) std::thread{fail_as_told, place}.join();
      ::usleep(10'000);
    }
  }};
}

bool has_listeners() { return ::access("listeners", F_OK) == 0; }

/// It deals with faults on its guard page. At any other it ends the process, as crash reporters do.
void on_fault(int signal, siginfo_t* info, void* /*context*/) {
  if (info->si_addr == guard_page) return void(::mprotect(guard_page, 1, PROT_READ | PROT_WRITE));
  const auto told = [](const char* how) { return ::access(how, F_OK) == 0; };
  if (told("runtime.aborts")) {
    std::signal(SIGABRT, SIG_DFL);
    std::abort();
  }
  if (told("runtime.kills")) ::kill(::getpid(), SIGKILL);
  if (told("runtime.strays")) touch(barred_page);
  die_by_default(signal);
}

/// A language's runtime, which starts as the module loads.
bool start_runtime() {
  struct sigaction action {};
  action.sa_sigaction = on_fault;
  action.sa_flags = SA_SIGINFO;
  ::sigaction(SIGSEGV, &action, nullptr);
  std::thread{block_signals}.join();  // The loader's lock is held meanwhile.
  std::thread{[] {
    for (;; ::usleep(10'000)) {
      if (::unlink("runtime.listener") == 0) fail_as_told("runtime.listener");
    }
  }}.detach();
  return true;
}

[[maybe_unused]] const bool has_runtime = ::access("runtime", F_OK) == 0 && start_runtime();

}  // namespace

struct Pump : tw::Sink {
  struct Params {};
  tw::Input<std::int64_t> command{this, "command"};
  std::string name;
  std::jthread listener;

  void open(const Params& /*params*/, const tw::Self& self) {
    name = self.name;
    fail_as_told(name + ".open");
    if (has_listeners()) listener = listen(name + ".listener");
  }

  void declare(tw::Deliveries& deliver) {
    deliver.on(command, [this](const tw::Delivery<std::int64_t>& got) {
      say(name + (got.stale ? " stale " : " fresh ") + std::to_string(*got));
      fail_as_told(name + ".delivery");
    });
  }

  void fail_safe() const {
    fail_as_told(name + ".fail_safe");
    say(name + " stopped");
  }
};

struct Gauge : tw::Driver<std::int64_t> {
  static void run(tw::Feed<std::int64_t>& feed) {
    static bool has_run = false;
    say("gauge runs");
    if (std::exchange(has_run, true) && ::access("gauge.slows", F_OK) == 0) {
      feed.sleep(std::chrono::seconds{61});
      say("gauge gives up");
    }
    fail_as_told("gauge");
    if (!has_listeners()) return;
    const std::jthread listener = listen("gauge.listener");
    while (feed.sleep(std::chrono::hours{1})) continue;
  }
};

TAGWARDEN_MODULE(Pump, Gauge)
