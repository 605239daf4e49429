#include <tagwarden/module.hpp>

struct Charge {
  std::int64_t amount;
};
struct Total {
  std::int64_t total;
};

// The first version bills at 1 and fails on a negative amount. The second mends that, and bills at 2.
struct Ledger : tw::Federate {
  struct State {
    std::int64_t total = 0;
  };
  tw::Input<Charge> charges{this, "charges"};
  tw::Output<Total> total{this, "total"};
  void declare(tw::Reactions<State>& react) const {
    react.on(charges).writes(total).run([](State& s, tw::Event<Charge> c, tw::Writer<Total> out) {
      if (c->amount < 0 && TARIFF == 1) throw std::runtime_error("a negative amount");
      if (c->amount > 0) s.total += c->amount * TARIFF;
      if (c->amount == 0) out.set({s.total});  // A request for a statement.
    });
  }
};

TAGWARDEN_MODULE(Ledger)
