// Devices that do to their process what vendors' libraries do.

#include <unistd.h>

#include <cstdio>
#include <cstdlib>
#include <filesystem>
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
      beat.set(++state.beats);
    });
  }
};

struct Horn : tw::Sink {
  struct Params {
    std::string moves_to;
    std::string runs;  // At each beat.
    bool flushes = true;
  };
  tw::Input<std::uint64_t> in{this, "in"};
  Params params;

  void open(const Params& given) {
    params = given;
    if (!params.moves_to.empty()) std::filesystem::current_path(params.moves_to);
  }
  void declare(tw::Deliveries& deliver) {
    deliver.on(in, [this](const tw::Delivery<std::uint64_t>& beat) {
      // NOLINTNEXTLINE(cert-env33-c): what users do.
      if (!params.runs.empty()) std::ignore = std::system(params.runs.c_str());
      std::printf("beat %lu\n", *beat);
      if (params.flushes) std::fflush(stdout);
    });
  }
};

/// Waits for a device that never speaks.
struct Deaf : tw::Driver<std::uint64_t> {
  static void run(tw::Feed<Value>& /*feed*/) { std::this_thread::sleep_for(1h); }
};

}  // namespace

TAGWARDEN_MODULE(Pulse, Horn, Deaf)
