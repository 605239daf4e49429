// Rogues write into a counter's state, and then crash.

#include <cstdio>
#include <cstdlib>
#include <tagwarden/module.hpp>

using namespace std::chrono_literals;

namespace {
std::uint64_t* neighbours_memory = nullptr;
}

struct Counter : tw::Federate {
  struct State {
    std::uint64_t ticks = 0;
    std::uint64_t sum = 0;
  };
  tw::Timer tick{this, "tick", {.period = 10ms}};
  tw::Output<std::uint64_t> sum{this, "sum"};

  void declare(tw::Reactions<State>& react) const {
    react.on(tick).writes(sum).run([](State& state, tw::Writer<std::uint64_t> out) {
      neighbours_memory = &state.sum;
      out.set(state.sum += ++state.ticks);
    });
  }
};

struct Rogue : tw::Federate {
  struct State {};
  tw::Timer once{this, "once", {.offset = 505ms}};

  void declare(tw::Reactions<State>& react) const {
    react.on(once).run([] {
      if (neighbours_memory != nullptr) *static_cast<volatile std::uint64_t*>(neighbours_memory) = 0;
      std::abort();
    });
  }
};

/// The first 40 of a bank crash one tick after another.
struct Domino : tw::Federate {
  struct State {
    std::uint32_t ticks = 0;
  };
  tw::Timer tick{this, "tick", {.period = 5ms}};

  void declare(tw::Reactions<State>& react) const {
    react.on(tick).run([](State& state, tw::Context context) {
      if (++state.ticks == 100 + context.index() && context.index() < 40) std::abort();
    });
  }
};

struct Printer : tw::Sink {
  tw::Input<std::uint64_t> sum{this, "sum"};

  void declare(tw::Deliveries& deliver) const {
    deliver.on(sum, [](const tw::Delivery<std::uint64_t>& got) {
      std::printf("sum %ld %lu\n", got.tag.time.count(), *got);
      std::fflush(stdout);
    });
  }
};

TAGWARDEN_MODULE(Counter, Rogue, Domino, Printer)
