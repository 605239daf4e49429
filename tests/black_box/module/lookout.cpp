// Built twice, with different margins, to stand for new code.

#include <tagwarden/module.hpp>

using namespace std::chrono_literals;

enum class Reason : std::uint8_t { clear, too_close };

struct Brake {
  bool engage = false;
  Reason reason = Reason::clear;
};

struct Guard : tw::Federate {
  struct State {
    std::vector<std::int32_t> gaps;
  };

  tw::Input<std::int32_t> gap{this, "gap"};
  tw::Output<Brake> brake{this, "brake"};

  void declare(tw::Reactions<State>& react) const {
    react.on(gap).writes(brake).run([](State& state, tw::Event<std::int32_t> seen, tw::Writer<Brake> out) {
      if (*seen == -LOOKOUT_MARGIN) throw std::runtime_error("a bug");
      state.gaps.push_back(*seen);
      out.set(*seen < LOOKOUT_MARGIN ? Brake{true, Reason::too_close} : Brake{});
    });
  }
};

struct Counter : tw::Federate {
  struct Params {
    std::uint32_t noise_words = 0;
  };
  struct State {
    std::uint64_t ticks = 0;
    std::uint64_t random = 1;
  };

  tw::Timer tick{this, "tick", {.period = 10ms}};
  tw::Output<std::uint64_t> count{this, "count"};
  tw::Output<std::vector<std::uint64_t>> noise{this, "noise"};

  void declare(tw::Reactions<State, Params>& react) const {
    react.on(tick).writes(count).run(
        [](State& state, tw::Writer<std::uint64_t> out) { out.set(++state.ticks); });
    react.on(tick).writes(noise).run(
        [](State& state, const Params& params, tw::Writer<std::vector<std::uint64_t>> out) {
          std::vector<std::uint64_t> words(params.noise_words);
          for (std::uint64_t& word : words) word = state.random = state.random * 6364136223846793005U + 1;
          if (!words.empty()) out.set(words);
        });
  }
};

struct Signal {};

struct Alarm : tw::Federate {
  struct State {
    std::uint64_t rings = 0;
  };

  tw::Timer tick{this, "tick", {.period = 10ms}};
  tw::Output<Signal> ring{this, "ring"};
  tw::Output<std::vector<std::int32_t>> obstacles{this, "obstacles"};

  void declare(tw::Reactions<State>& react) const {
    react.on(tick)
        .writes(ring, obstacles)
        .run([](State& state, tw::Writer<Signal> signal, tw::Writer<std::vector<std::int32_t>> list) {
          ++state.rings;
          signal.set(Signal{});
          list.set(std::vector<std::int32_t>{});
        });
  }
};

/// Its margin shows only in its state.
struct Tally : tw::Federate {
  struct State {
    std::int64_t slack = 0;
  };

  tw::Input<std::int32_t> gap{this, "gap"};

  void declare(tw::Reactions<State>& react) const {
    react.on(gap).run(
        [](State& state, tw::Event<std::int32_t> seen) { state.slack += *seen - LOOKOUT_MARGIN; });
  }
};

TAGWARDEN_MODULE(Guard, Counter, Alarm, Tally)
