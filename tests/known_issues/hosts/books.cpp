#include <tagwarden/module.hpp>
using namespace std::chrono_literals;
#ifndef VERSION
#define VERSION 1
#endif

struct Charge {
  std::int64_t amount;
  std::string note;
};
struct Total {
  std::int64_t count, amount, total, version;
};
struct Bill {
  std::int64_t count, present, total;
};

struct Meter : tw::Federate {
  struct State {
    std::int64_t ticks = 0;
  };
  tw::Output<std::int64_t> used{this, "used"};
  tw::Timer tick{this, "tick", {.period = 100ms}};
  void declare(tw::Reactions<State>& react) const {
    react.on(tick).writes(used).run([](State& s, tw::Writer<std::int64_t> out) { out.set(++s.ticks); });
  }
};

struct Biller : tw::Federate {
  struct State {
    std::int64_t count = 0, total = 0;
  };
  tw::WideInput<std::int64_t> used{this, "used"};
  tw::Output<Bill> bill{this, "bill"};
  void declare(tw::Reactions<State>& react) const {
    react.on(used).run([](State& s, tw::Event<std::int64_t> e) { s.total += *e; });
    react.on_any(used).writes(bill).run(
        [](State& s, tw::WideReading<std::int64_t> all, tw::Writer<Bill> out) {
          out.set({++s.count, static_cast<std::int64_t>(all.present()), s.total});
        });
  }
};

struct Ledger : tw::Federate {
  struct State {
    std::int64_t count = 0, total = 0;
  };
  tw::Input<Charge> charge{this, "charge"};
  tw::Output<Total> total{this, "total"};
  void declare(tw::Reactions<State>& react) const {
    react.on(charge).writes(total).run([](State& s, const tw::Event<Charge>& c, tw::Writer<Total> out) {
      if (c->amount < 0 && VERSION == 1) throw std::runtime_error("negative");
      out.set({++s.count, c->amount, s.total += c->amount, VERSION});
    });
  }
};

TAGWARDEN_MODULE(Meter, Biller, Ledger)
