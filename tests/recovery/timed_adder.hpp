#pragma once

#include "recovery/relay.hpp"

namespace tw::recovery {

/// An adder that has a tick of its own, so that it can time its input out.
struct TimedAdder : Federate {
  struct State {
    std::uint64_t sum = 0;
  };
  Timer tick{this, "tick", {.period = 10ms}};
  Input<std::uint64_t> count{this, "count"};
  Output<std::uint64_t> sum{this, "sum"};

  void declare(Reactions<State>& react) const {
    react.on(count).run([](State& state, Event<std::uint64_t> value) { state.sum += *value; });
    react.on(tick).writes(sum).run([](State& state, Writer<std::uint64_t> out) { out.set(state.sum); });
  }
};

}  // namespace tw::recovery
