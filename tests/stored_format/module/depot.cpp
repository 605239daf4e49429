// The code of the committed data folders. Their plan holds these types, so the declarations must not change.

#include "depot.hpp"

#include <tagwarden/module.hpp>

using namespace std::chrono_literals;

struct Counter : tw::Federate {
  struct State {
    std::int64_t total = 0;
  };

  tw::Input<Crate> crate{this, "crate"};
  tw::Output<Tally> tally{this, "tally"};

  void declare(tw::Reactions<State>& react) const {
    react.on(crate).writes(tally).run([](State& state, const tw::Event<Crate>& got, tw::Writer<Tally> out) {
      state.total += got->number;
      out.set({*got, state.total});
    });
  }
};

/// Times its input out at each tick, and counts what comes too late.
struct Inspector : tw::Federate {
  struct State {
    std::int64_t rounds = 0;
    std::int64_t total = 0;
  };

  tw::Input<Crate> crate{this, "crate"};
  tw::Timer round{this, "round", {.period = 100ms}};
  tw::Action<Crate> found{this, "found"};
  tw::Output<std::int64_t> rounds{this, "rounds"};
  tw::Output<Tally> late{this, "late"};

  void declare(tw::Reactions<State>& react) const {
    react.on(crate).run([](const tw::Event<Crate>&) {});
    react.on(round).writes(rounds).run(
        [](State& state, tw::Writer<std::int64_t> out) { out.set(++state.rounds); });
    react.on_tardy(crate).writes(found).run(
        [](const tw::Tardy<Crate>& got, tw::Writer<Crate> out) { out.set(*got); });
    react.on(found).writes(late).run([](State& state, const tw::Event<Crate>& got, tw::Writer<Tally> out) {
      state.total += got->number;
      out.set({*got, state.total});
    });
  }
};

struct Conveyor : tw::Federate {
  struct State {
    std::int64_t made = 0;
  };

  tw::Timer beat{this, "beat", {.period = conveyor_period}};
  tw::Output<Crate> crates{this, "crates"};

  void declare(tw::Reactions<State>& react) const {
    react.on(beat).writes(crates).run(
        [](State& state, tw::Writer<Crate> out) { out.set(crate(++state.made)); });
  }
};

struct Display : tw::Sink {
  tw::Input<std::int64_t> rounds{this, "rounds"};

  void declare(tw::Deliveries& deliver) {
    deliver.on(rounds, [](const tw::Delivery<std::int64_t>&) {});
  }
};

TAGWARDEN_MODULE(Counter, Inspector, Conveyor, Display)
