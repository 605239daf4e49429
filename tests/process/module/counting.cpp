// Federates whose right output is easy to state: the printer gets 1, 3, 6, 10...

#include <cstdio>
#include <tagwarden/module.hpp>

using namespace std::chrono_literals;

struct Counter : tw::Federate {
  struct State {
    std::uint64_t ticks = 0;
  };
  struct Params {
    std::uint64_t stop_after = 0;
  };

  tw::Timer tick{this, "tick", {.period = 10ms}};
  tw::Output<std::uint64_t> count{this, "count"};

  void declare(tw::Reactions<State, Params>& react) const {
    react.on(tick).writes(count).run(
        [](State& state, const Params& params, tw::Context context, tw::Writer<std::uint64_t> out) {
          out.set(++state.ticks);
          if (state.ticks == params.stop_after) context.request_stop();
        });
  }
};

struct Adder : tw::Federate {
  struct State {
    std::uint64_t sum = 0;
  };

  tw::Input<std::uint64_t> count{this, "count"};
  tw::Output<std::uint64_t> sum{this, "sum"};

  void declare(tw::Reactions<State>& react) const {
    react.on(count).writes(sum).run([](State& state, tw::Event<std::uint64_t> number,
                                       tw::Writer<std::uint64_t> out) { out.set(state.sum += *number); });
  }
};

struct Printer : tw::Sink {
  tw::Input<std::uint64_t> sum{this, "sum"};

  void declare(tw::Deliveries& deliver) const {
    deliver.on(sum, [](const tw::Delivery<std::uint64_t>& got) {
      std::printf("sum %ld %lu\n", got.tag.time.count(), *got);
      std::fflush(stdout);
    });
  }
};

/// Each of its ticks waits for its input.
struct Porter : tw::Federate {
  struct State {};

  tw::Timer tick{this, "tick", {.period = 1s}};
  tw::Input<std::uint64_t> knock{this, "knock"};

  void declare(tw::Reactions<State>& react) const {
    react.on(knock).run([](State& /*state*/) {});
    react.on(tick).run([](State& /*state*/) {});
  }
};

TAGWARDEN_MODULE(Counter, Adder, Printer, Porter)
