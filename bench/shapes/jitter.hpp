#pragma once

// Sensors at unrelated rates, whose readings stray within their periods, so that almost no two share a tag.

#include <queue>

#include "shapes/pipelines.hpp"

namespace bench {

class Cadence {
 public:
  Cadence(std::uint64_t seed, std::uint32_t sensor, std::uint32_t fan_in)
      : key_(mix(~seed, sensor)),
        period_(4ms + Duration{key_ % 36'000'000}),
        grain_(fan_in),
        slot_(sensor % fan_in) {}

  /// The sensors of one merger take turns at the nanoseconds, so that each reading is an answer of its own.
  [[nodiscard]] tw::Time time_of(std::uint32_t reading) const {
    const tw::Time time = reading * period_ + Duration{mix(key_, reading) % (period_.count() / 2)};
    return (time / grain_ + 1) * grain_ + slot_;
  }

  [[nodiscard]] std::uint32_t readings_before(tw::Time end) const {
    const auto last = static_cast<std::uint32_t>(end / period_);
    return time_of(last) < end ? last + 1 : last;
  }

 private:
  std::uint64_t key_;
  Duration period_;
  Duration grain_;
  Duration slot_;
};

struct Sensor : tw::Federate {
  struct Params {
    std::uint64_t seed = 0;
    std::uint32_t fan_in = 1;
  };
  struct State {};

  tw::Timer start{this, "start", {}};
  tw::Action<std::uint32_t> read{this, "read"};
  tw::Output<Sample> out{this, "out"};

  void declare(tw::Reactions<State, Params>& react) const {
    react.on(start).writes(read).run(
        [](const Params& params, tw::Context self, tw::Scheduler<std::uint32_t> later) {
          later.after(Cadence{params.seed, self.index(), params.fan_in}.time_of(0), 0);
        });
    react.on(read).writes(out, read).run([](const Params& params, tw::Event<std::uint32_t> reading,
                                            tw::Context self, tw::Writer<Sample> writer,
                                            tw::Scheduler<std::uint32_t> later) {
      const Cadence cadence{params.seed, self.index(), params.fan_in};
      writer.set(sample_of(value_of(params.seed, self.index(), *reading), self.index(), *reading));
      later.after(cadence.time_of(*reading + 1) - reading.tag.time, *reading + 1);
    });
  }
};

/// Numbers its sensors' readings in the order in which it gets them.
struct Merger : tw::Federate {
  struct State {
    std::uint32_t count = 0;
  };

  tw::WideInput<Sample> in{this, "in"};
  tw::Output<Sample> out{this, "out"};

  void declare(tw::Reactions<State>& react) const {
    react.on(in).writes(out).run([](State& state, tw::Event<Sample> event, tw::Writer<Sample> writer) {
      Sample numbered = *event;
      numbered.round = state.count++;
      writer.set(numbered);
    });
  }
};

struct MergeJudge : Judge {
  struct Reading {
    tw::Time time;
    std::uint32_t sensor;
    std::uint32_t number;
    bool operator<(const Reading& other) const { return time > other.time; }
  };

  tw::Input<Sample> in{this, "in"};
  std::priority_queue<Reading> coming;  // Each sensor's next, the earliest on top.
  std::uint32_t round = 0;              // Of the one on top.

  [[nodiscard]] Cadence cadence(std::uint32_t sensor) const {
    return {(*board)->seed, sensor, (*board)->fan_in};
  }

  void open(const Params& params, const tw::Self& self) {
    Judge::open(params, self);
    std::uint32_t owed = 0;
    for (std::uint32_t sensor = column * (*board)->fan_in; sensor < (column + 1) * (*board)->fan_in;
         ++sensor) {
      coming.push({cadence(sensor).time_of(0), sensor, 0});
      owed += cadence(sensor).readings_before((*board)->end);
    }
    for (; owed < (*board)->rounds; ++owed) board->waive(column, owed);
  }

  void declare(tw::Deliveries& deliver) {
    deliver.on(in, [this](const tw::Delivery<Sample>& got) {
      for (; round < got->round; ++round) {
        const auto [time, sensor, number] = coming.top();
        coming.pop();
        coming.push({cadence(sensor).time_of(number + 1), sensor, number + 1});
      }
      const Reading& due = coming.top();
      record(got, round == got->round && got.tag == tw::Tag{due.time} && intact(*got) &&
                      got->value == value_of((*board)->seed, due.sensor, due.number));
    });
  }
};

}  // namespace bench
