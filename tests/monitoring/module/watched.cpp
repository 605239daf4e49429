// A receiver with two senders, so that one can make it time the other out.

#include <cstdio>
#include <tagwarden/module.hpp>

using namespace std::chrono_literals;

struct Counter : tw::Federate {
  struct State {};

  tw::Timer tick{this, "tick", {.period = 20ms}};
  tw::Output<bool> beat{this, "beat"};

  void declare(tw::Reactions<State>& react) const {
    react.on(tick).writes(beat).run([](tw::Writer<bool> out) { out.set(true); });
  }
};

struct Merger : tw::Federate {
  struct State {};

  tw::Input<bool> left{this, "left"};
  tw::Input<bool> right{this, "right"};
  tw::Output<bool> beat{this, "beat"};

  void declare(tw::Reactions<State>& react) const {
    react.on(left).run([](tw::Event<bool> /*beat*/) {});
    react.on(right).writes(beat).run([](tw::Event<bool> got, tw::Writer<bool> out) { out.set(*got); });
  }
};

struct Drain : tw::Sink {
  tw::Input<bool> beat{this, "beat"};

  void declare(tw::Deliveries& deliver) const {
    deliver.on(beat, [](const tw::Delivery<bool>& /*beat*/) {});
  }
};

/// It writes some time after each tick.
struct Jitterer : tw::Federate {
  struct State {};

  tw::Timer tick{this, "tick", {.period = 10ms}};
  tw::Action<> read{this, "read"};
  tw::Output<bool> beat{this, "beat"};

  void declare(tw::Reactions<State>& react) const {
    react.on_any(tick, read)
        .writes(beat, read)
        .run([](tw::Tag now, tw::Writer<bool> out, tw::Scheduler<tw::Nothing> later) {
          if (now.time % 10ms != 0ms) return out.set(true);
          later.after(1us + now.time / 10ms * 7'919us % 9ms, {});
        });
  }
};

struct Printer : tw::Sink {
  tw::Input<bool> beat{this, "beat"};

  void declare(tw::Deliveries& deliver) const {
    deliver.on(beat, [](const tw::Delivery<bool>& got) {
      std::puts(("got " + std::to_string(got.tag.time.count())).c_str());
      std::fflush(stdout);
    });
  }
};

TAGWARDEN_MODULE(Counter, Merger, Drain, Jitterer, Printer)
