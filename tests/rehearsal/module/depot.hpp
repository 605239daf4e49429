#pragma once

// Federates whose outputs show what they were given, and when.

#include <csignal>
#include <cstdio>
#include <tagwarden/module.hpp>

using namespace std::chrono_literals;

/// Says at each tick what it knows of its meter.
struct Watcher : tw::Federate {
  struct State {};

  tw::Timer tick{this, "tick", {.period = 1s}};
  tw::Input<std::int32_t> meter{this, "meter"};
  tw::Action<std::int32_t> late{this, "late"};
  tw::Output<std::string> seen{this, "seen"};
  tw::Output<std::int32_t> corrected{this, "corrected"};

  void declare(tw::Reactions<State>& react) const {
    react.on(tick).reads(meter).writes(seen).run(
        [](tw::Reading<std::int32_t> reading, tw::Writer<std::string> out) {
          out.set(reading.present()     ? std::to_string(reading.value())
                  : reading.timed_out() ? "timed out"
                                        : "absent");
        });
    react.on_tardy(meter).writes(late).run(
        [](tw::Tardy<std::int32_t> reading, tw::Writer<std::int32_t> out) { out.set(*reading); });
    react.on(late).writes(corrected).run(
        [](tw::Event<std::int32_t> reading, tw::Writer<std::int32_t> out) { out.set(*reading); });
  }
};

/// Fails at 13, dies at 66, and requests a stop at 99.
struct Till : tw::Federate {
  struct State {
    std::int32_t total = 0;
  };

  tw::Input<std::int32_t> amount{this, "amount"};
  tw::Output<std::int32_t> total{this, "total"};

  void declare(tw::Reactions<State>& react) const {
    react.on(amount).writes(total).run(
        [](State& state, tw::Context context, tw::Event<std::int32_t> paid, tw::Writer<std::int32_t> out) {
          if (*paid == 13) throw std::runtime_error("unlucky");
          if (*paid == 66) std::raise(SIGKILL);
          if (*paid == 99) context.request_stop();
          out.set(state.total += *paid);
        });
  }
};

struct Display : tw::Sink {
  tw::Input<std::int32_t> total{this, "total"};

  void declare(tw::Deliveries& deliver) {
    deliver.on(total, [](const tw::Delivery<std::int32_t>& got) { std::printf("display %d\n", *got); });
  }
};

struct Barrier : Display {
  void fail_safe() {}
};

struct Kiln : tw::Federate {
  struct State {};

  tw::Input<std::chrono::milliseconds> firing{this, "firing"};

  void declare(tw::Reactions<State>& react) const {
    react.on(firing).run([](State& /*state*/) {});
  }
};
