// Built twice, with different caps, to stand for code that changed between a run and its replay.

#include <algorithm>
#include <tagwarden/module.hpp>

using namespace std::chrono_literals;

struct Source : tw::Federate {
  struct State {
    std::uint64_t ticks = 0;
  };

  tw::Timer tick{this, "tick", {.period = 10ms}};
  tw::Output<std::uint64_t> out{this, "out"};

  void declare(tw::Reactions<State>& react) const {
    react.on(tick).writes(out).run([](State& state, tw::Writer<std::uint64_t> to) { to.set(state.ticks++); });
  }
};

struct Mixer : tw::Federate {
  struct State {
    std::uint64_t sum = 0;
  };

  tw::Input<std::uint64_t> in{this, "in"};
  tw::Timer tick{this, "tick", {.period = 10ms}};
  tw::Output<std::uint64_t> out{this, "out"};

  void declare(tw::Reactions<State>& react) const {
    react.on(in).run([](State& state, tw::Event<std::uint64_t> value) {
      state.sum += std::min<std::uint64_t>(*value, MIXER_CAP);
    });
    react.on(tick).writes(out).run([](State& state, tw::Writer<std::uint64_t> to) { to.set(state.sum); });
  }
};

TAGWARDEN_MODULE(Source, Mixer)
