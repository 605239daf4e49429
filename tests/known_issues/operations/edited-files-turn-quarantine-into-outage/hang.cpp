#include <unistd.h>
#include <tagwarden/module.hpp>

struct Charge {
  std::int64_t amount;
};

struct Ledger : tw::Federate {
  struct State {
    std::int64_t total = 0;
  };
  tw::Input<Charge> charges{this, "charges"};
  void declare(tw::Reactions<State>& react) const {
    react.on(charges).run([](State& s, tw::Event<Charge> c) {
      while (c->amount < 0) ::sleep(1);  // The bug.
      s.total += c->amount;
    });
  }
};

TAGWARDEN_MODULE(Ledger)
