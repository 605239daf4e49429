#include "books.hpp"

#include <cstdio>
#include <filesystem>
#include <tagwarden/module.hpp>

using namespace std::chrono_literals;

namespace {

void say(const std::string& line) {
  std::puts(line.c_str());
  std::fflush(stdout);
}

}  // namespace

struct Ledger : tw::Federate {
  struct State {
    std::int64_t total = 0;
  };

  tw::Input<Charge> charge{this, "charge"};
  tw::Output<Balance> balance{this, "balance"};

  void declare(tw::Reactions<State>& react) const {
    react.on(charge).writes(balance).run(
        [](State& state, const tw::Event<Charge>& got, tw::Writer<Balance> out) {
          // The file stands for a bug that an operator fixes before a release.
          if (got->note == "poison" && std::filesystem::exists("bug")) throw std::runtime_error("poisoned");
          state.total += got->amount;
          out.set({got->amount, state.total});
        });
  }
};

struct Passer : tw::Federate {
  tw::Input<Charge> charge{this, "charge"};
  tw::Output<Charge> passed{this, "passed"};

  void declare(tw::Reactions<>& react) const {
    react.on(charge).writes(passed).run(
        [](const tw::Event<Charge>& got, tw::Writer<Charge> out) { out.set(*got); });
  }
};

/// Has a tick to hold while its input is silent.
struct Clerk : tw::Federate {
  struct State {
    std::int64_t ticks = 0;
  };

  tw::Input<Charge> charge{this, "charge"};
  tw::Timer tick{this, "tick", {.period = 10ms}};
  tw::Output<std::int64_t> ticks{this, "ticks"};

  void declare(tw::Reactions<State>& react) const {
    react.on(charge).run([](const tw::Event<Charge>&) {});
    react.on(tick).writes(ticks).run(
        [](State& state, tw::Writer<std::int64_t> out) { out.set(++state.ticks); });
  }
};

/// Closes the books at each tick.
struct Office : tw::Federate {
  tw::WideInput<Charge> charges{this, "charges"};
  tw::WideInput<tw::Presence> presence{this, "presence"};
  tw::Timer close{this, "close", {.period = 20ms}};
  tw::Output<Statement> statement{this, "statement"};

  void declare(tw::Reactions<Statement>& react) const {
    react.on(charges).run([](Statement& state, const tw::Event<Charge>& got) { state.total += got->amount; });
    react.on(presence).run([](Statement& state, const tw::Event<tw::Presence>& got) {
      state.signs += "olpfeu"[static_cast<int>(got->sign)] + std::to_string(got.slot) + ' ';
    });
    react.on(close).writes(statement).run(
        [](const Statement& state, tw::Writer<Statement> out) { out.set(state); });
  }
};

struct Meter : tw::Federate {
  tw::Input<Move> move{this, "move"};
  tw::Output<Charge> charge{this, "charge"};

  void declare(tw::Reactions<Balance>& react) const {
    react.on(move).writes(charge).run(
        [](const Balance&, const tw::Event<Move>& got, tw::Writer<Charge> out) { out.set({got->amount}); });
  }
};

/// Sums up one holder's charges, and passes the sum on as that leaves.
struct Shift : tw::Federate {
  tw::Input<Charge> charge{this, "charge"};
  tw::Input<tw::Presence> presence{this, "presence"};
  tw::Timer tick{this, "tick", {.period = 10ms}};
  tw::Output<Statement> so_far{this, "so_far"};
  tw::Output<Charge> sum{this, "sum"};

  void declare(tw::Reactions<Statement>& react) const {
    react.on(charge).run([](Statement& state, const tw::Event<Charge>& got) { state.total += got->amount; });
    react.on(presence).writes(sum).run(
        [](Statement& state, const tw::Event<tw::Presence>& got, tw::Writer<Charge> out) {
          if (got->sign == tw::Sign::on) state.signs += got->holder;
          if (got->sign != tw::Sign::on && got->sign != tw::Sign::unheard) out.set({state.total});
        });
    react.on(tick).writes(so_far).run(
        [](const Statement& state, tw::Writer<Statement> out) { out.set(state); });
  }
};

/// A shift that also takes tips from outside its seat, however late, and always has a break ahead.
struct Tipped : Shift {
  tw::WideInput<Charge> tips{this, "tips"};
  tw::Action<Charge> later{this, "later"};

  void declare(tw::Reactions<Statement>& react) const {
    const auto add = [](Statement& state, const tw::Event<Charge>& got) { state.total += got->amount; };
    react.on(tips).run(add);
    react.on(later).run(add);
    react.on_tardy(tips).writes(later).run([](const Statement&, const tw::Tardy<Charge>& tip,
                                              tw::Writer<Charge> out) { out.set({tip->amount}); });
    react.on(presence).writes(later).run(
        [](const tw::Event<tw::Presence>&, tw::Scheduler<Charge> out) { out.after(1h); });
    Shift::declare(react);
  }
};

/// Charges 1, 2, 3... and goes on from where earlier runs got to.
struct Till : tw::Driver<Charge> {
  struct Params {
    std::int64_t last = 0;
    std::int64_t jams_at = 0;
  };
  Params params;

  void open(const Params& given) { params = given; }

  void run(tw::Feed<Charge>& feed) const {
    const auto first = static_cast<std::int64_t>(feed.saved_earlier()) + 1;
    for (std::int64_t amount = first; amount <= params.last && feed.sleep(1ms); ++amount) {
      if (amount == params.jams_at && amount != first) {
        feed.flush();
        throw std::runtime_error("the till is jammed");
      }
      feed.publish({amount});
    }
  }
};

/// It is quiet until the file with its next number is there.
struct Turnstile : tw::Driver<Charge> {
  static void run(tw::Feed<Charge>& feed) {
    for (std::int64_t next = 1; feed.sleep(10ms);) {
      if (std::filesystem::remove("turn-" + std::to_string(next))) feed.publish({next++});
    }
  }
};

/// Its second reading has the time of another zone, until it has been started again.
struct SlippedMeter : tw::Driver<Charge> {
  static void run(tw::Feed<Charge>& feed) {
    if (feed.saved_earlier() == 0) {
      feed.publish({1}, tw::Tag{1ms});
      feed.publish({99}, tw::Tag{feed.now() + 1h});
      feed.flush();
    }
    feed.publish({2}, tw::Tag{2ms});
  }
};

/// Throws straight after a burst that it could not make again.
struct Burster : tw::Driver<Charge> {
  static void run(tw::Feed<Charge>& feed) {
    static bool has_failed = false;
    if (std::exchange(has_failed, true)) return feed.publish({10'001});
    for (std::int64_t amount = 1; amount <= 10'000; ++amount) feed.publish({amount});
    throw std::runtime_error("the device is gone");
  }
};

struct Valve : tw::Sink {
  tw::Input<std::int64_t> command{this, "command"};

  void declare(tw::Deliveries& deliver) {
    deliver.on(command, [](const tw::Delivery<std::int64_t>& got) { say(got.stale ? "stale" : "fresh"); });
  }

  void fail_safe() { say("fail-safe"); }
};

TAGWARDEN_MODULE(Ledger, Passer, Clerk, Office, Meter, Shift, Tipped, Till, Turnstile, SlippedMeter, Burster,
                 Valve)
