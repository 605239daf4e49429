// Devices that do to their process what vendors' libraries do.

#include <sys/stat.h>
#include <sys/wait.h>
#include <unistd.h>

#include <clocale>
#include <csignal>
#include <cstdio>
#include <cstdlib>
#include <filesystem>
#include <fstream>
#include <tagwarden/module.hpp>
#include <thread>

using namespace std::chrono_literals;

namespace {

struct Pulse : tw::Federate {
  struct State {
    std::uint64_t beats = 0;
  };
  tw::Timer tick{this, "tick", {.period = 10ms}};
  tw::Output<std::uint64_t> out{this, "out"};

  void declare(tw::Reactions<State>& react) const {
    react.on(tick).writes(out).run([](State& state, tw::Writer<std::uint64_t> beat) {
      // The file stands for a bug that strikes at a time of the test's choosing.
      if (std::filesystem::exists("curse")) std::abort();
      beat.set(state.beats += MB_CUR_MAX);  // One, in the C locale.
    });
  }
};

/// Crashes once a file exists.
struct Fuse : tw::Federate {
  struct Params {
    std::string blown_by;
  };
  struct State {};
  tw::Timer tick{this, "tick", {.period = 10ms}};

  void declare(tw::Reactions<State, Params>& react) const {
    react.on(tick).run([](const Params& params) {
      if (std::filesystem::exists(params.blown_by)) std::abort();
    });
  }
};

/// Sleeps through the next ticks of its timer.
struct Napper : tw::Federate {
  struct State {
    std::uint64_t ticks = 0;
  };
  tw::Timer tick{this, "tick", {.period = 100ms}};

  void declare(tw::Reactions<State>& react) const {
    react.on(tick).run([](State& state) {
      if (++state.ticks % 20 == 0) std::this_thread::sleep_for(1500ms);
    });
  }
};

struct Horn : tw::Sink {
  struct Params {
    std::string moves_to;
    std::string locale;
    std::string runs;   // At each of its first beats. A program at every one would overload a slow node.
    std::string marks;  // A file that it makes, with no process.
    bool flushes = true;
  };
  tw::Input<std::uint64_t> in{this, "in"};
  Params params;
  int runs_left = 50;

  void open(const Params& given) {
    params = given;
    if (!params.moves_to.empty()) std::filesystem::current_path(params.moves_to);
    if (!params.locale.empty() && std::setlocale(LC_ALL, params.locale.c_str()) == nullptr) std::abort();
  }
  void declare(tw::Deliveries& deliver) {
    deliver.on(in, [this](const tw::Delivery<std::uint64_t>& beat) {
      // NOLINTNEXTLINE(cert-env33-c): what users do.
      if (!params.runs.empty() && runs_left-- > 0) std::ignore = std::system(params.runs.c_str());
      std::printf("beat %lu\n", *beat);
      if (params.flushes) std::fflush(stdout);
      if (!params.marks.empty()) std::ofstream{params.marks}.close();
    });
  }
};

/// Forks a worker at its first beat, as Python's multiprocessing does.
struct Siren : tw::Sink {
  struct Params {
    bool ends_worker = false;
  };
  tw::Input<std::uint64_t> in{this, "in"};
  Params params;
  pid_t worker = 0;

  void open(const Params& given) { params = given; }
  void declare(tw::Deliveries& deliver) {
    deliver.on(in, [this](const tw::Delivery<std::uint64_t>& /*beat*/) {
      if (worker == 0) {
        worker = ::fork();
        if (worker == 0) work();
        if (params.ends_worker) ::kill(worker, SIGTERM);
      }
      int status = 0;
      std::puts(::waitpid(worker, &status, WNOHANG) == worker ? "the worker has ended" : "beat");
      std::fflush(stdout);
    });
  }

  /// Until the test has deleted its folder.
  [[noreturn]] static void work() {
    ::mkdir("at-work", S_IRWXU);
    while (::access("books.toml", F_OK) == 0) ::usleep(10'000);
    ::raise(SIGKILL);
    std::abort();
  }
};

/// Waits for a device that never speaks.
struct Deaf : tw::Driver<std::uint64_t> {
  static void run(tw::Feed<Value>& /*feed*/) { std::this_thread::sleep_for(1h); }
};

}  // namespace

TAGWARDEN_MODULE(Pulse, Fuse, Napper, Horn, Siren, Deaf)
