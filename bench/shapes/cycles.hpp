#pragma once

// Rings across nodes. On each tick a token goes round one to three times, a microstep for each lap.

#include "shapes/pipelines.hpp"

namespace bench {

constexpr std::uint32_t laps_of(std::uint64_t seed, std::uint32_t ring, std::uint32_t round) {
  return 1 + value_of(seed, ring, round) % 3;
}

struct RingHead : tw::Federate {
  using Params = Source::Params;
  using State = Source::State;

  tw::Timer timer{this, "timer", {.period = tick}};
  tw::Input<Sample> back{this, "back"};
  tw::Output<Sample> token{this, "token"};
  tw::Output<Sample> out{this, "out"};

  void declare(tw::Reactions<State, Params>& react) const {
    react.on(timer).writes(token).run(
        [](State& state, const Params& params, tw::Context self, tw::Writer<Sample> onward) {
          onward.set(sample_of(value_of(params.seed, self.index(), state.round), self.index(), state.round));
          ++state.round;
        });
    react.on(back)
        .writes(token, out)
        .run([](const Params& params, tw::Event<Sample> came, tw::Writer<Sample> onward,
                tw::Writer<Sample> done) {
          const bool last = came.tag.microstep == laps_of(params.seed, came->source, came->round);
          (last ? done : onward)
              .set(sample_of(mix(came->value, came.tag.microstep), came->source, came->round));
        });
  }
};

struct RingJudge : Judge {
  tw::Input<Sample> in{this, "in"};

  void declare(tw::Deliveries& deliver) {
    deliver.on(in, [this](const tw::Delivery<Sample>& got) {
      const std::uint32_t laps = laps_of((*board)->seed, column, got->round);
      std::uint64_t value = value_of((*board)->seed, column, got->round);
      for (std::uint32_t lap = 1; lap <= laps; ++lap) value = mix(value, lap);
      record(got, got->value == value && intact(*got) && in_round(got, column, laps));
    });
  }
};

}  // namespace bench
