#pragma once

// A thermometer reports to a thermostat, which switches a heater. federation.toml wires them.

#include <cstdlib>
#include <iostream>
#include <tagwarden/module.hpp>

using namespace std::chrono_literals;

struct Temperature {
  std::int32_t celsius;
};

/// Stands in for a sensor: it swings between 15 and 25 degrees.
struct Thermometer : tw::Federate {
  struct State {  // All that changes. The runtime saves it, and restores it after a crash.
    std::int32_t phase = 0;
  };

  tw::Timer sample{this, "sample", {.period = 100ms}};
  tw::Output<Temperature> reading{this, "reading"};

  void declare(tw::Reactions<State>& react) const {
    react.on(sample).writes(reading).run([](State& state, tw::Writer<Temperature> out) {
      out.set({15 + std::abs(state.phase - 10)});
      state.phase = (state.phase + 1) % 20;
    });
  }
};

/// Heats while it is colder than the target, and never without a reading.
struct Thermostat : tw::Federate {
  struct State {
    Temperature target{20};
  };

  tw::Input<Temperature> reading{this, "reading"};
  tw::Input<Temperature> target{this, "target"};
  tw::Timer decide{this, "decide", {.period = 100ms}};
  tw::Output<bool> heat{this, "heat"};

  void declare(tw::Reactions<State>& react) const {
    react.on(target).run([](State& state, tw::Event<Temperature> wanted) { state.target = *wanted; });
    react.on(decide).reads(reading).writes(heat).run(
        [](const State& state, tw::Reading<Temperature> now, tw::Writer<bool> out) {
          out.set(now.present() && now.value().celsius < state.target.celsius);
        });
  }
};

/// A sink acts on the world. This one prints.
struct Heater : tw::Sink {
  tw::Input<bool> heat{this, "heat"};
  bool on = false;

  void declare(tw::Deliveries& deliver) {
    deliver.on(heat, [this](const tw::Delivery<bool>& command) {
      if (*command != on) std::cout << (*command ? "heater on\n" : "heater off\n") << std::flush;
      on = *command;
    });
  }
};
