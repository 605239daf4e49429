// A device with a lock, which meets signals as files in the node's folder tell it to. Each file acts once.

#include <unistd.h>

#include <csignal>
#include <cstdlib>
#include <mutex>
#include <tagwarden/module.hpp>

namespace {

void say(const std::string& line) {
  std::ignore = ::write(STDOUT_FILENO, (line + "\n").data(), line.size() + 1);
}

bool told(const char* file) { return ::unlink(file) == 0; }

[[gnu::constructor]] void load() {
  if (told("load.terminates")) ::kill(::getpid(), SIGTERM);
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
      const std::scoped_lock lock{line};
      if (told("delivery.crashes_with_lock")) std::abort();
      if (told("delivery.is_signalled")) ::raise(SIGXFSZ);
      say("delivered");
    });
  }

  void fail_safe() {
    if (told("fail_safe.terminates")) ::kill(::getpid(), SIGTERM);
    const std::scoped_lock lock{line};
    say("stopped");
  }
};

TAGWARDEN_MODULE(Brake)
