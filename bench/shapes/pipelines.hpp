#pragma once

// Sources that tick, and stages that pass their values on or add them up.

#include <optional>
#include <tagwarden/federate.hpp>

#include "board/collector.hpp"
#include "shapes/judge.hpp"

namespace bench {

using namespace std::chrono_literals;

inline constexpr Duration tick = 10ms;

/// One second of three, for a source that ticks at 100 Hz.
constexpr bool in_a_burst(std::uint32_t round) { return round / 100 % 3 == 2; }

struct Source : tw::Federate {
  struct Params {
    std::uint64_t seed = 0;
    std::uint32_t per_million = 1'000'000;
  };
  struct State {
    std::uint32_t round = 0;
  };

  tw::Timer timer{this, "timer", {.period = tick}};
  tw::Output<Sample> out{this, "out"};

  void declare(tw::Reactions<State, Params>& react) const {
    react.on(timer).writes(out).run(
        [](State& state, const Params& params, tw::Context self, tw::Writer<Sample> writer) {
          const std::uint64_t value = value_of(params.seed, self.index(), state.round);
          if (spoken(value, params.per_million)) writer.set(sample_of(value, self.index(), state.round));
          ++state.round;
        });
  }
};

template <class T>
struct RelayOf : tw::Federate {
  tw::Input<T> in{this, "in"};
  tw::Output<T> out{this, "out"};

  void declare(tw::Reactions<>& react) const {
    react.on(in).writes(out).run([](const tw::Event<T>& event, tw::Writer<T> writer) { writer.set(*event); });
  }
};

struct Relay : RelayOf<Sample> {};

/// Adds up what has come since it last took the sum.
struct Adder {
  std::uint64_t value = 0;
  std::uint32_t heard = 0;
  std::uint32_t round = 0;
  std::uint32_t blind = 0;
  std::uint32_t source = 0;  // The last.

  static void add(Adder& sum, const tw::Event<Sample>& event) {
    sum.value += intact(*event) ? event->value : ~event->value;
    sum.heard += event->heard;
    sum.round = event->round;
    sum.source = event->source;
  }

  Sample take() {
    Sample sum = sample_of(value, source, round);
    sum.heard = heard;
    sum.blind = blind;
    *this = {};
    return sum;
  }
};

/// It has no timer, so it only runs at tags at which some source speaks.
struct Gather : tw::Federate {
  tw::WideInput<Sample> in{this, "in"};
  tw::Output<Sample> out{this, "out"};

  void declare(tw::Reactions<Adder>& react) const {
    react.on(in).run([](Adder& sum, tw::Event<Sample> event) { Adder::add(sum, event); });
    react.on_any(in).writes(out).run([](Adder& sum, tw::Writer<Sample> writer) { writer.set(sum.take()); });
  }
};

struct SumJudge : Judge {
  tw::WideInput<Sample> in{this, "in"};
  std::optional<Collector> collector;

  void declare(tw::Deliveries& deliver) {
    deliver.on(in, [this](const tw::Delivery<Sample>& got) {
      if (!in_round(got, got->source)) return record(got, false);
      if (!collector) collector.emplace(*board, column);
      collector->take(*got, got.lag);
    });
  }
};

}  // namespace bench
