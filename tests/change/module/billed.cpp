// A ledger that only adds up, so that no output shows which code made a step. It goes into quarantine
// between two snapshots.

#include <tagwarden/module.hpp>

unsigned tariff();

struct Ledger : tw::Federate {
  struct State {
    std::uint64_t steps = 0;
    std::uint64_t total = 0;
  };

  tw::Timer start{this, "start", {}};
  tw::Action<bool> again{this, "again"};

  void declare(tw::Reactions<State>& react) const {
    react.on_any(start, again).writes(again).run([](State& state, tw::Writer<bool> next) {
      if (state.steps == 10) throw std::runtime_error("a bug");
      ++state.steps;
      state.total += tariff();
      next.set(true);
    });
  }
};

TAGWARDEN_MODULE(Ledger)
