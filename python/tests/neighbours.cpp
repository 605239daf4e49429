// C++ types for Python's tests and measurements to talk to.

#include <tagwarden/module.hpp>

using namespace std::chrono_literals;

struct Charge {
  std::int64_t amount = 0;
  std::string note;
};

struct Balance {
  std::int64_t amount = 0;
  std::int64_t total = 0;
};

struct Cloud {
  std::uint32_t number = 0;
  std::vector<float> ranges;
  std::vector<std::uint8_t> image;
  std::array<std::int16_t, 2> corner{};
  std::optional<tw::Duration> exposure;
};

struct Ledger : tw::Federate {
  struct State {
    std::int64_t total = 0;
  };
  tw::Input<Charge> charge{this, "charge"};
  tw::Output<Balance> balance{this, "balance"};

  void declare(tw::Reactions<State>& react) const {
    react.on(charge).writes(balance).run(
        [](State& state, const tw::Event<Charge>& got, tw::Writer<Balance> out) {
          out.set({got->amount, state.total += got->amount});
        });
  }
};

struct Relay : tw::Federate {
  tw::Input<Charge> charge{this, "charge"};
  tw::Output<Charge> passed{this, "passed"};

  void declare(tw::Reactions<>& react) const {
    react.on(charge).writes(passed).run(
        [](const tw::Event<Charge>& got, tw::Writer<Charge> out) { out.set(*got); });
  }
};

struct Mirror : tw::Federate {
  tw::Input<Cloud> cloud{this, "cloud"};
  tw::Output<Cloud> seen{this, "seen"};

  void declare(tw::Reactions<>& react) const {
    react.on(cloud).writes(seen).run(
        [](const tw::Event<Cloud>& got, tw::Writer<Cloud> out) { out.set(*got); });
  }
};

struct Pulse : tw::Federate {
  struct State {
    std::int64_t ticks = 0;
  };
  tw::Timer tick{this, "tick", {.period = 10ms}};
  tw::Output<std::int64_t> count{this, "count"};

  void declare(tw::Reactions<State>& react) const {
    react.on(tick).writes(count).run(
        [](State& state, tw::Writer<std::int64_t> out) { out.set(++state.ticks); });
  }
};

/// At each tick: the count that came, or -1 if it timed out.
struct Watch : tw::Federate {
  tw::Timer tick{this, "tick", {.period = 10ms}};
  tw::Input<std::int64_t> count{this, "count"};
  tw::Output<std::int64_t> seen{this, "seen"};

  void declare(tw::Reactions<>& react) const {
    react.on(tick).reads(count).writes(seen).run(
        [](tw::Reading<std::int64_t> got, tw::Writer<std::int64_t> out) {
          out.set(got.present() ? got.value() : -1);
        });
  }
};

TAGWARDEN_MODULE(Ledger, Relay, Mirror, Pulse, Watch)
