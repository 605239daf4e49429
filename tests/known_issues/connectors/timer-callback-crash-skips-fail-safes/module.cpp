#include <fcntl.h>
#include <unistd.h>

#include <csignal>
#include <ctime>
#include <tagwarden/driver.hpp>
#include <tagwarden/module.hpp>
#include <thread>

using namespace std::chrono_literals;

namespace {

void set_valve(std::string_view line) {
  const int file = ::open("valve", O_WRONLY | O_APPEND | O_CREAT | O_CLOEXEC, 0644);
  std::ignore = ::write(file, line.data(), line.size());
  ::close(file);
}

void crash(sigval /*value*/) { *static_cast<volatile int*>(nullptr) = 1; }

void crash_in_timer() {
  sigevent event{};
  event.sigev_notify = SIGEV_THREAD;
  event.sigev_notify_function = crash;
  timer_t timer{};
  ::timer_create(CLOCK_MONOTONIC, &event, &timer);
  const itimerspec soon{.it_interval = {}, .it_value = {.tv_sec = 0, .tv_nsec = 1}};
  ::timer_settime(timer, 0, &soon, nullptr);
}

}  // namespace

struct Scanner : tw::Driver<int> {
  void run(tw::Feed<int>& feed) {
    while (feed.sleep(20ms)) {
      feed.publish(1);
      if (::unlink("crash-in-thread") == 0) std::thread{crash, sigval{}}.detach();
      if (::unlink("crash-in-timer") == 0) crash_in_timer();
    }
  }
};

struct Drive : tw::Sink {
  tw::Input<int> go{this, "go"};

  void declare(tw::Deliveries& deliver) {
    deliver.on(go, [](const tw::Delivery<int>& command) { set_valve(command.stale ? "stale\n" : "go\n"); });
  }

  void fail_safe() { set_valve("safe\n"); }
};

TAGWARDEN_MODULE(Scanner, Drive)
