#pragma once

// Machines report to their zones on every tick. In one second of three, those in hot zones also report
// between the ticks.

#include "shapes/pipelines.hpp"

namespace bench {

/// A machine's reports in the period that starts with this round's tick.
constexpr std::uint32_t reports_in(std::uint32_t round, std::uint32_t in_burst) {
  return in_a_burst(round) ? in_burst : 1;
}

constexpr std::uint64_t report_value(std::uint64_t seed, std::uint32_t machine, std::uint32_t round,
                                     std::uint32_t nth) {
  return value_of(seed + nth, machine, round);
}

struct Machine : tw::Federate {
  struct Params {
    std::uint64_t seed = 0;
    std::uint32_t in_burst = 1;
    Duration spread{};
  };
  struct State {
    std::uint32_t nth = 0;
  };

  tw::Timer timer{this, "timer", {.period = tick}};
  tw::Action<> again{this, "again"};
  tw::Output<Sample> out{this, "out"};

  void declare(tw::Reactions<State, Params>& react) const {
    react.on_any(timer, again)
        .writes(out, again)
        .run([](State& state, const Params& params, tw::Tag now, tw::Context self, tw::Writer<Sample> writer,
                tw::Scheduler<tw::Nothing> later) {
          const auto round = static_cast<std::uint32_t>(
              (now.time - phase_of(params.seed, self.index(), params.spread)) / tick);
          writer.set(
              sample_of(report_value(params.seed, self.index(), round, state.nth), self.index(), round));
          state.nth = (state.nth + 1) % reports_in(round, params.in_burst);
          if (state.nth != 0) later.after(tick / params.in_burst, {});
        });
  }
};

/// On each tick it gives the sum of the reports since the last, having waited no longer than its maxwait.
struct Zone : tw::Federate {
  tw::WideInput<Sample> in{this, "in"};
  tw::Timer timer{this, "timer", {.period = tick}};
  tw::Output<Sample> out{this, "out"};

  void declare(tw::Reactions<Adder>& react) const {
    react.on(in).run([](Adder& sum, tw::Event<Sample> event) { Adder::add(sum, event); });
    react.on_any(in, timer).run(
        [](Adder& sum, tw::WideReading<Sample> got) { sum.blind += got.timed_out(); });
    react.on(timer).writes(out).run([](Adder& sum, tw::Tag now, tw::Writer<Sample> writer) {
      sum.round = static_cast<std::uint32_t>(now.time / tick);
      writer.set(sum.take());
    });
  }
};

struct ZoneJudge : Judge {
  struct Params {
    std::string board;
    std::uint32_t first = 0;
    std::uint32_t machines = 0;
    std::uint32_t in_burst = 1;
    Duration spread{};
  };

  tw::Input<Sample> in{this, "in"};
  Params zone;

  void open(const Params& params, const tw::Self& self) {
    Judge::open({params.board, params.spread}, self);
    zone = params;
  }

  /// The sum and the number of the reports in the period that ends at this time.
  [[nodiscard]] std::pair<std::uint64_t, std::uint32_t> owed_at(tw::Time end) const {
    std::uint64_t sum = 0;
    std::uint32_t reports = 0;
    for (std::uint32_t machine = zone.first; machine < zone.first + zone.machines; ++machine) {
      const Duration since = end - phase(machine);
      if (since < Duration{}) continue;
      const auto last = static_cast<std::uint32_t>(since / tick);
      for (std::uint32_t round = std::max(last, 1U) - 1; round <= last; ++round) {
        for (std::uint32_t nth = 0; nth < reports_in(round, zone.in_burst); ++nth) {
          const Duration age = since - round * tick - (nth == 0 ? Duration{} : nth * (tick / zone.in_burst));
          if (age < Duration{} || age >= tick) continue;
          sum += report_value((*board)->seed, machine, round, nth);
          ++reports;
        }
      }
    }
    return {sum, reports};
  }

  /// Which reports a blind sum lacks is not known, so it only has to be short if it differs.
  void declare(tw::Deliveries& deliver) {
    deliver.on(in, [this](const tw::Delivery<Sample>& got) {
      const auto [sum, reports] = owed_at(got.tag.time);
      const bool right = got->heard == reports ? got->value == sum : got->blind != 0 && got->heard < reports;
      record(got, right && intact(*got) && in_round(got, column), got->blind != 0);
    });
  }
};

}  // namespace bench
