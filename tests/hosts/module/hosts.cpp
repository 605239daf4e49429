// Code whose results depend on the host: on its C library, its floating-point mode and its stacks.

#include <alloca.h>
#include <sys/mman.h>

#include <cfenv>
#include <cstdio>
#include <tagwarden/module.hpp>

#include "waves.hpp"

using namespace std::chrono_literals;

void use_large_array();

namespace {

/// Makes a frame so large that its far end lies in memory that can be written, gigabytes past the stack.
[[gnu::noinline, gnu::no_sanitize_address]] void leap() {
  constexpr std::size_t target_bytes = std::size_t{1} << 20U;
  char* const here = static_cast<char*>(__builtin_frame_address(0));
  for (std::size_t distance = std::size_t{2} << 30U;; distance += target_bytes) {
    char* const target = here - distance - reinterpret_cast<std::uintptr_t>(here) % target_bytes;
    if (::mmap(target, target_bytes, PROT_READ | PROT_WRITE,
               MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED_NOREPLACE, -1, 0) != target)
      continue;
    *static_cast<volatile char*>(alloca(here - target - target_bytes / 2)) = 1;
    return;
  }
}

struct Mischief {
  std::string how;

  void commit() const {
    if (how == "array") use_large_array();
    if (how == "leap") leap();
    if (how == "round") std::fesetround(FE_UPWARD);
    if (!how.empty()) std::puts("got away");
    std::fflush(stdout);
  }
};

struct Wave : tw::Federate {
  struct State {
    std::uint64_t ticks = 0;
  };
  using Params = Mischief;
  tw::Timer tick{this, "tick", {.period = 10ms}};
  tw::Output<std::array<std::uint64_t, 2>> out{this, "out"};

  void declare(tw::Reactions<State, Params>& react) const {
    react.on(tick).writes(out).run(
        [](State& state, const Params& mischief, tw::Writer<std::array<std::uint64_t, 2>> writer) {
          ++state.ticks;
          writer.set({state.ticks, waves(state.ticks)});
          mischief.commit();
        });
  }
};

struct Plotter : tw::Sink {
  struct Params {
    Mischief delivery;
    Mischief lapse;
  };
  tw::Input<std::array<std::uint64_t, 2>> in{this, "in"};
  Params params;

  void open(const Params& given) { params = given; }
  void declare(tw::Deliveries& deliver) {
    deliver.on(in, [this](const tw::Delivery<std::array<std::uint64_t, 2>>& got) {
      std::printf("%lu %lu\n", (*got)[0], (*got)[1]);
      params.delivery.commit();
    });
  }
  void fail_safe() const { params.lapse.commit(); }
};

struct Buoy : tw::Driver<std::array<std::uint64_t, 2>> {
  using Params = Mischief;
  Mischief mischief;

  void open(const Params& given) { mischief = given; }
  void run(tw::Feed<Value>& /*feed*/) const { mischief.commit(); }
};

}  // namespace

TAGWARDEN_MODULE(Wave, Plotter, Buoy)
