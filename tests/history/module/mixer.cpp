// Built twice, with different caps, to stand for code that changed between a run and its replay.

#include <algorithm>
#include <cstdlib>
#include <stdexcept>
#include <string_view>
#include <tagwarden/module.hpp>

using namespace std::chrono_literals;

namespace {

/// Stands for a change of the code that alters no output at once.
bool altered(std::string_view how) {
  const char* const chosen = std::getenv("MIXER_ALTERED");
  return chosen != nullptr && chosen == how;
}

}  // namespace

struct Source : tw::Federate {
  struct State {
    std::uint64_t ticks = 0;
  };

  tw::Timer tick{this, "tick", {.period = 10ms}};
  tw::Output<std::uint64_t> out{this, "out"};

  void declare(tw::Reactions<State>& react) const {
    react.on(tick).writes(out).run([](State& state, tw::Writer<std::uint64_t> to) { to.set(state.ticks++); });
  }
};

struct Mixer : tw::Federate {
  struct State {
    std::uint64_t sum = 0;
  };

  tw::Input<std::uint64_t> in{this, "in"};
  tw::Timer tick{this, "tick", {.period = 10ms}};
  tw::Output<std::uint64_t> out{this, "out"};
  tw::Action<std::uint64_t> late{this, "late"};

  void declare(tw::Reactions<State>& react) const {
    react.on_tardy(in).writes(late).run([](tw::Tardy<std::uint64_t> got, tw::Writer<std::uint64_t> to) {
      if (altered("throws")) throw std::runtime_error("altered");
      if (altered("books") || altered("stops")) to.set(got.value);
      if (altered("overbooks")) to.set(got.value * 1000);
    });
    react.on(late).run([](State& state, tw::Event<std::uint64_t> value) { state.sum += *value; });
    react.on(tick).run([](tw::Context context) {
      if (altered("stops")) context.request_stop();
    });
    react.on(in).run([](State& state, tw::Event<std::uint64_t> value) {
      state.sum += std::min<std::uint64_t>(*value, MIXER_CAP);
    });
    react.on(tick).writes(out).run([](State& state, tw::Writer<std::uint64_t> to) { to.set(state.sum); });
  }
};

TAGWARDEN_MODULE(Source, Mixer)
