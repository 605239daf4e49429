#include "simulation/load/port_types.hpp"

#include <tagwarden/module.hpp>

namespace tw::simulation {
namespace {

Delivered* outside = nullptr;

struct News {
  bool blind = false;  // Something on its path timed out.
  std::string body;
};

struct Sensor : Federate {
  struct State {};
  struct Params {
    std::uint32_t bytes = 0;
    // In a surge each tick gives more readings, or larger ones.
    Duration surge_from{};
    Duration surge_until{};
    std::uint32_t surge_bytes = 0;
    std::uint32_t more = 0;

    [[nodiscard]] bool surges_at(Tag tag) const { return tag.time >= surge_from && tag.time < surge_until; }
  };
  Timer tick{this, "tick", {.period = Decisions::period}};
  Action<bool> again{this, "again"};
  Output<News> out{this, "out"};

  void declare(Reactions<State, Params>& react) const {
    react.on(tick).writes(again).run([](const Params& params, Tag now, Scheduler<bool> later) {
      for (std::uint32_t nth = 1; nth <= params.more && params.surges_at(now); ++nth)
        later.after(Decisions::period * nth / (params.more + 1), true);
    });
    react.on_any(tick, again).writes(out).run([](const Params& params, Tag now, Writer<News> reading) {
      reading.set({.body = std::string(params.surges_at(now) ? params.surge_bytes : params.bytes, 'r')});
    });
  }
};

/// Passes on whether anything that it read, or should have, was blind since it last spoke.
struct Listener : Federate {
  struct State {
    bool blind = false;
  };
  struct Params {
    std::uint32_t bytes = 0;
  };
  WideInput<News> in{this, "in"};
  Output<News> out{this, "out"};

  void listen(Reactions<State, Params>& react) const {
    react.on(in).run([](State& state, const Event<News>& news) { state.blind |= news->blind; });
    react.on_tardy(in).run([](const State& /*state*/) {});
    react.on_any(in).run([](State& state, WideReading<News> all) { state.blind |= all.timed_out() > 0; });
  }
  static void speak(State& state, const Params& params, WideReading<News> all, Writer<News> out) {
    out.set({std::exchange(state.blind, false) || all.timed_out() > 0, std::string(params.bytes, 's')});
  }
};

struct Stage : Listener {
  Timer tick{this, "tick", {.period = Decisions::period}};

  void declare(Reactions<State, Params>& react) const {
    listen(react);
    react.on_any(tick).reads(in).writes(out).run([](State& state, const Params& params, WideReading<News> all,
                                                    Writer<News> news) { speak(state, params, all, news); });
  }
};

/// Has no timer, and answers each pose.
struct Answerer : Listener {
  Input<News> pose{this, "pose"};

  void declare(Reactions<State, Params>& react) const {
    listen(react);
    react.on_tardy(pose).run([](const State& /*state*/) {});
    react.on_any(pose).reads(in).writes(out).run([](State& state, const Params& params,
                                                    Reading<News> /*pose*/, WideReading<News> all,
                                                    Writer<News> news) { speak(state, params, all, news); });
  }
};

struct Drive : Sink {
  struct Params {
    std::uint32_t machine = 0;
  };
  Input<News> in{this, "in"};
  std::uint32_t machine = 0;

  void open(const Params& params) { machine = params.machine; }
  void declare(Deliveries& deliver) {
    deliver.on(in, [this](const Delivery<News>& brake) {
      if (!brake.tardy) outside->decisions.note(machine, brake.tag.time, brake.lag, brake->blind);
    });
  }
};

struct Meter : Federate {
  struct State {};
  Timer tick{this, "tick", {.period = Delivered::billing_period}};
  Output<std::uint64_t> out{this, "out"};

  void declare(Reactions<State>& react) const {
    react.on(tick).writes(out).run([](Writer<std::uint64_t> charge) { charge.set(1); });
  }
};

struct Statement {
  std::uint64_t total = 0;
  std::uint64_t meters = 0;
};

struct Ledger : Federate {
  using State = Statement;
  WideInput<std::uint64_t> in{this, "in"};
  Output<Statement> out{this, "out"};

  void declare(Reactions<State>& react) const {
    react.on(in).run([](State& state, Event<std::uint64_t> charge) { state.total += *charge; });
    react.on_any(in).writes(out).run(
        [](const State& state, WideReading<std::uint64_t> all, Writer<Statement> statement) {
          statement.set({state.total, all.size()});
        });
  }
};

struct Books : Sink {
  Input<Statement> in{this, "in"};

  void declare(Deliveries& deliver) const {
    deliver.on(in, [](const Delivery<Statement>& statement) {
      const std::uint64_t ticks = statement.tag.time / Delivered::billing_period + 1;
      outside->wrong_statements += statement->total == ticks * statement->meters ? 0 : 1;
      outside->last_statement = std::max(outside->last_statement, statement.tag.time);
    });
  }
};

}  // namespace

abi::Catalog port_types(Delivered& delivered) {
  outside = &delivered;
  return catalog_of<Sensor, Stage, Answerer, Drive, Meter, Ledger, Books>();
}

}  // namespace tw::simulation
