// Valves that only one process can have open. Files in the node's folder make them fail: "a.open.hangs".

#include <fcntl.h>
#include <sys/file.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <csignal>
#include <cstdlib>
#include <mutex>
#include <tagwarden/module.hpp>

using namespace std::chrono_literals;

namespace {

void say(const std::string& line) {
  std::ignore = ::write(STDOUT_FILENO, (line + "\n").data(), line.size() + 1);
}

void fail_as_told(const std::string& place) {
  const auto told = [&](const char* how) { return ::access((place + how).c_str(), F_OK) == 0; };
  if (told(".hangs")) say(place + " hangs");
  while (told(".hangs")) ::usleep(10'000);
  if (told(".crashes")) std::abort();
  if (told(".vanishes")) ::syscall(SYS_exit_group, 1);
  if (told(".is_signalled")) ::raise(SIGXFSZ);
  if (::unlink((place + ".throws_once").c_str()) == 0) throw std::runtime_error("it is busy");
}

}  // namespace

struct Lever : tw::Federate {
  struct State {};
  tw::Timer tick{this, "tick", {.period = 10ms}};
  tw::Output<bool> go{this, "go"};

  void declare(tw::Reactions<State>& react) const {
    react.on(tick).writes(go).run([](tw::Writer<bool> out) { out.set(true); });
  }
};

struct Valve : tw::Sink {
  struct Params {
    std::string serial_line;
  };
  tw::Input<bool> go{this, "go"};
  std::string name;
  std::mutex mutex;
  int handle = -1;

  ~Valve() {
    if (handle >= 0) ::close(handle);
  }

  void open(const Params& params, const tw::Self& self) {
    name = self.name;
    fail_as_told(name + ".open");
    handle = ::open(name.c_str(), O_RDWR | O_CREAT, S_IRWXU);  // NOLINT(android-cloexec-open): as users do.
    if (::flock(handle, LOCK_EX | LOCK_NB) != 0) throw std::runtime_error("another process has it");
    if (!params.serial_line.empty() && ::open(params.serial_line.c_str(), O_RDWR | O_CLOEXEC) >= 0)
      say("the line is open");
    say(name + " open");
  }

  void declare(tw::Deliveries& deliver) {
    deliver.on(go, [this](const tw::Delivery<bool>& command) {
      if (!command.stale) fail_as_told(name + ".way_to_the_lock");
      const std::scoped_lock lock{mutex};
      say(name + (command.stale ? " stale" : " go"));
      fail_as_told(name + ".delivery");
    });
  }

  void fail_safe() {
    const std::scoped_lock lock{mutex};
    fail_as_told(name + ".fail_safe");
    say(name + " safe");
  }
};

TAGWARDEN_MODULE(Lever, Valve)
