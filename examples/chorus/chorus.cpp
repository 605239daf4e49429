// Many sources that are mostly silent, and receivers that hear them all. At every tick each receiver has to
// know that the others said nothing, and no federate sends anything to tell it so.

#include <array>
#include <tagwarden/module.hpp>

using namespace std::chrono_literals;

struct Reading {
  std::array<std::uint64_t, 32> values;
};

struct Source : tw::Federate {
  struct State {
    std::uint64_t random = 0;
  };
  struct Params {
    std::uint64_t one_in = 100;  // It speaks on this part of its ticks.
  };

  tw::Timer tick{this, "tick", {.period = 10ms}};
  tw::Output<Reading> reading{this, "reading"};

  [[nodiscard]] State initial(const tw::Self& self) const { return {self.index}; }

  void declare(tw::Reactions<State, Params>& react) const {
    react.on(tick).writes(reading).run([](State& state, const Params& params, tw::Writer<Reading> out) {
      const auto draw = [&] { return (state.random = state.random * 6364136223846793005U + 1) >> 16U; };
      if (params.one_in == 0 || draw() % params.one_in != 0) return;
      Reading made{};
      for (std::uint64_t& value : made.values) value = draw();
      out.set(made);
    });
  }
};

struct Receiver : tw::Federate {
  struct State {
    std::uint64_t ticks = 0;
    std::uint64_t sum = 0;
  };

  tw::Timer tick{this, "tick", {.period = 10ms}};
  tw::WideInput<Reading> readings{this, "readings"};

  void declare(tw::Reactions<State>& react) const {
    react.on(readings).run([](State& state, const tw::Event<Reading>& one) { state.sum += one->values[0]; });
    react.on(tick).run([](State& state) { ++state.ticks; });
  }
};

TAGWARDEN_MODULE(Source, Receiver)
