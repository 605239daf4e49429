#pragma once

// Billing that waits as long as it takes, beside guards that time out. Each says which params it had.

#include <atomic>
#include <tagwarden/module.hpp>

namespace tw::terminal {

using namespace std::chrono_literals;

struct Meter : Federate {
  struct State {
    std::int64_t ticks = 0;
  };
  Timer tick{this, "tick", {.period = 20ms}};
  Output<std::int64_t> count{this, "count"};

  void declare(Reactions<State>& react) const {
    react.on(tick).writes(count).run([](State& state, Writer<std::int64_t> out) { out.set(++state.ticks); });
  }
};

struct Bill {
  std::int64_t price = 0;
  std::int64_t total = 0;
};

struct Account : Federate {
  struct Params {
    std::int64_t price = 1;
  };
  struct State {
    std::int64_t total = 0;
  };
  static constexpr std::int64_t fatal_price = 13;

  Input<std::int64_t> use{this, "use"};
  Output<Bill> bill{this, "bill"};

  static State initial(const Params& params) {
    if (params.price < 0) throw std::invalid_argument("a price is not negative");
    return {};
  }

  void declare(Reactions<State, Params>& react) const {
    react.on(use).writes(bill).run([](State& state, const Params& params, Writer<Bill> out) {
      if (params.price == fatal_price) throw std::runtime_error("unlucky price");
      out.set({params.price, state.total += params.price});
    });
  }
};

struct Ledger : Federate {
  struct State {};
  WideInput<Bill> bills{this, "bills"};
  Output<std::vector<Bill>> statement{this, "statement"};

  void declare(Reactions<State>& react) const {
    react.on_any(bills).writes(statement).run([](WideReading<Bill> all, Writer<std::vector<Bill>> out) {
      std::vector<Bill> lines;
      lines.reserve(all.size());
      for (std::size_t slot = 0; slot < all.size(); ++slot) lines.push_back(all[slot].value());
      out.set(lines);
    });
  }
};

/// Gives each account's total, or 0 if it has sent none at that tag.
struct Office : Federate {
  struct State {};
  WideInput<Bill> bills{this, "bills"};
  Output<std::vector<std::int64_t>> totals{this, "totals"};

  void declare(Reactions<State>& react) const {
    react.on_any(bills).writes(totals).run([](WideReading<Bill> all, Writer<std::vector<std::int64_t>> out) {
      std::vector<std::int64_t> lines(all.size());
      for (std::size_t slot = 0; slot < all.size(); ++slot)
        lines[slot] = all[slot].present() ? all[slot].value().total : 0;
      out.set(lines);
    });
  }
};

struct Decision {
  std::int64_t number = 0;
  std::int32_t margin = 0;
  Duration maxwait{};
};

struct Guard : Federate {
  struct Params {
    std::int32_t margin = 100;
  };
  struct State {
    std::int64_t decisions = 0;
  };
  Timer check{this, "check", {.period = 20ms}};
  Input<std::int64_t> scan{this, "scan"};
  Output<Decision> decision{this, "decision"};
  Action<std::int32_t> late{this, "late"};

  void declare(Reactions<State, Params>& react) const {
    react.on(check).writes(decision).run(
        [](State& state, const Params& params, Context context, Writer<Decision> out) {
          out.set({++state.decisions, params.margin, context.maxwait()});
        });
    declare_rest(react);
  }

  void declare_rest(Reactions<State, Params>& react) const {
    react.on(scan).run([](Event<std::int64_t>) {});
    react.on_tardy(scan).writes(late).run(
        [](const Params& params, Writer<std::int32_t> out) { out.set(params.margin); });
    react.on(late).run([](Event<std::int32_t>) {});
  }
};

inline std::atomic<std::int32_t> last_volume = 0;

struct Siren : Sink {
  struct Params {
    std::int32_t volume = 1;
  };
  Input<Decision> decision{this, "decision"};

  static void open(const Params& params) { last_volume = params.volume; }

  void declare(Deliveries& deliver) const {
    deliver.on(decision, [](const Delivery<Decision>&) {});
  }
};

}  // namespace tw::terminal
