#pragma once

// A federation that harness/random_federation.py has drawn. Every federate has a beat, and at each beat says
// a value that depends on the newest message of each of its inputs. A sink works that out from the sources.

#include <fstream>
#include <vector>

#include "shapes/pipelines.hpp"

namespace bench {

/// Holds the newest message of each input. Its value is their sum, so the order of slots does not matter.
struct Mixer : tw::Federate {
  struct Params {
    std::uint64_t seed = 0;
    std::uint32_t id = 0;
  };
  struct Held {
    std::uint64_t value = 0;
    std::uint64_t blind = 0;  // It was written blind, or a newer one may have been missed.
  };
  struct State {
    std::vector<Held> held;
  };

  tw::WideInput<Sample> in{this, "in"};
  tw::Output<Sample> out{this, "out"};

  [[nodiscard]] State initial(const tw::Self& self) const { return {std::vector<Held>(self.width(in))}; }

  static Held held_of(const Sample& sample) {
    return {intact(sample) ? sample.value : ~sample.value, sample.blind};
  }
  static void hold(State& state, const tw::Event<Sample>& event) { state.held[event.slot] = held_of(*event); }

  static constexpr std::uint64_t value_at(std::uint64_t seed, std::uint32_t id, tw::Time time,
                                          std::uint64_t inputs) {
    return mix(mix(seed, id) + inputs, time.count());
  }

  static Sample answer(const State& state, const Params& params, tw::Time time, Held sum) {
    for (const Held& held : state.held) sum = {sum.value + held.value, sum.blind | held.blind};
    Sample sample = sample_of(value_at(params.seed, params.id, time, sum.value), params.id, 0);
    sample.blind = static_cast<std::uint32_t>(sum.blind);
    return sample;
  }
};

/// Its beat is its timer's. With no inputs it is a source.
struct TimedMixer : Mixer {
  tw::Timer timer{this, "timer", {.period = tick}};

  void declare(tw::Reactions<State, Params>& react) const {
    react.on(in).run([](State& state, const tw::Event<Sample>& event) { hold(state, event); });
    react.on_any(in, timer).run([](State& state, tw::WideReading<Sample> got) {
      if (got.timed_out() == 0) return;
      for (std::uint32_t slot = 0; slot < got.size(); ++slot) state.held[slot].blind |= got[slot].timed_out();
    });
    react.on(timer).writes(out).run(
        [](const State& state, const Params& params, tw::Tag now, tw::Writer<Sample> writer) {
          writer.set(answer(state, params, now.time, {}));
        });
  }
};

/// It answers each message of its lead, and never times out.
struct LedMixer : Mixer {
  tw::Input<Sample> lead{this, "lead"};

  void declare(tw::Reactions<State, Params>& react) const {
    react.on(in).run([](State& state, const tw::Event<Sample>& event) { hold(state, event); });
    react.on_any(lead).writes(out).run(
        [](const State& state, const Params& params, tw::Tag now, tw::Reading<Sample> led,
           tw::Writer<Sample> writer) { writer.set(answer(state, params, now.time, held_of(led.value()))); });
  }
};

/// The drawn federation, as its sinks know it.
class Drawing {
 public:
  struct Feed {
    std::uint32_t from = 0;
    Duration after{};
  };
  struct Member {
    Duration phase{};
    Duration period{};
    std::vector<Feed> feeds;
  };

  /// After a heading, each line has a member's phase, period and number of feeds, and then those.
  explicit Drawing(const std::string& path) {
    std::ifstream file{path};
    std::string heading;
    if (!(file >> heading)) throw std::runtime_error("cannot read " + path);
    const auto next = [&] {
      std::int64_t number = 0;
      file >> number;
      return number;
    };
    for (Duration phase{next()}; file; phase = Duration{next()}) {
      Member& member = members_.emplace_back(Member{phase, Duration{next()}});
      member.feeds.resize(next());
      for (Feed& feed : member.feeds) feed = {static_cast<std::uint32_t>(next()), Duration{next()}};
    }
  }

  [[nodiscard]] const Member& operator[](std::uint32_t id) const { return members_.at(id); }

  /// What it last said at or before that time, or zero.
  // NOLINTNEXTLINE(misc-no-recursion): a drawing has few layers.
  [[nodiscard]] std::uint64_t newest(std::uint64_t seed, std::uint32_t id, tw::Time time) const {
    const Member& member = members_[id];
    if (time < member.phase) return 0;
    const tw::Time beat = time - (time - member.phase) % member.period;
    std::uint64_t inputs = 0;
    for (const Feed& feed : member.feeds) inputs += newest(seed, feed.from, beat - feed.after);
    return Mixer::value_at(seed, id, beat, inputs);
  }

 private:
  std::vector<Member> members_;
};

struct MixJudge : Judge {
  struct Params {
    std::string board;
    std::string drawing;
    std::uint32_t id = 0;  // Its sender's.
  };

  tw::Input<Sample> in{this, "in"};
  const Drawing* drawing = nullptr;
  std::uint32_t id = 0;

  void open(const Params& params, const tw::Self& self) {
    Judge::open({params.board}, self);
    static const Drawing shared{params.drawing};
    drawing = &shared;
    id = params.id;
    for (std::uint32_t round = 0; round < (*board)->rounds; ++round) {
      if (shared[id].phase + round * shared[id].period >= (*board)->end) board->waive(column, round);
    }
  }

  /// What a blind answer has missed is not known, so only its tag is checked.
  void declare(tw::Deliveries& deliver) {
    deliver.on(in, [this](const tw::Delivery<Sample>& got) {
      const Drawing::Member& sender = (*drawing)[id];
      const auto round = static_cast<std::uint32_t>((got.tag.time - sender.phase) / sender.period);
      const bool blind = got->blind != 0;
      const bool right = got.tag == tw::Tag{sender.phase + round * sender.period} && !got.tardy &&
                         intact(*got) &&
                         (blind || got->value == drawing->newest((*board)->seed, id, got.tag.time));
      board->record(column, round, {got.tag.time, got.lag, right, blind});
    });
  }
};

}  // namespace bench
