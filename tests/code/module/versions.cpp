// Versions of one module. The adder counts each number VERSION times, so every sum shows which made it.
// Version 3 throws at once, version 4 has another State under the same state_version, and version 5 crashes
// as it starts.

#include <cstdio>
#include <cstdlib>
#include <tagwarden/module.hpp>

using namespace std::chrono_literals;

const char* const given = std::getenv("DIFFERS_FROM");
const std::uint64_t differs_from = given != nullptr ? std::stoull(given) : 0;

struct Counter : tw::Federate {
  struct State {
    std::uint64_t ticks = 0;
  };

  tw::Timer tick{this, "tick", {.period = 10ms}};
  tw::Output<std::uint64_t> count{this, "count"};

  void declare(tw::Reactions<State>& react) const {
    react.on(tick).writes(count).run(
        [](State& state, tw::Writer<std::uint64_t> out) { out.set(++state.ticks); });
  }
};

struct Adder : tw::Federate {
  struct State {
    std::conditional_t<VERSION == 4, std::uint32_t, std::uint64_t> sum = 0;
  };

  [[nodiscard]] State initial() const {
    if constexpr (VERSION == 5) std::abort();
    return {};
  }

  tw::Input<std::uint64_t> count{this, "count"};
  tw::Output<std::uint64_t> sum{this, "sum"};

  void declare(tw::Reactions<State>& react) const {
    react.on(count).writes(sum).run(
        [](State& state, tw::Event<std::uint64_t> number, tw::Writer<std::uint64_t> out) {
          if constexpr (VERSION == 3) throw std::runtime_error("a new bug");
          constexpr std::uint64_t weight = VERSION;
          out.set(state.sum += (*number < differs_from ? 1 : weight) * *number);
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

TAGWARDEN_MODULE(Counter, Adder, Printer)
