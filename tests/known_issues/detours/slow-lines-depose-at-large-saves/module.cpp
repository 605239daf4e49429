#include <string>
#include <tagwarden/module.hpp>
using namespace std::chrono_literals;

// Has a state of `mib` MiB.
struct Big : tw::Federate {
  struct Params {
    std::uint32_t mib = 0;
  };
  struct State {
    std::uint64_t n = 0;
    std::string map;
  };
  tw::Timer tick{this, "tick", {.period = 100ms}};
  tw::Output<std::uint64_t> out{this, "out"};
  State initial(const Params& p) const { return {0, std::string(std::size_t{p.mib} << 20U, 'm')}; }
  void declare(tw::Reactions<State, Params>& react) const {
    react.on(tick).writes(out).run([](State& s, tw::Writer<std::uint64_t> o) { o.set(++s.n); });
  }
};

// Counts its inputs, and writes the count at each tick.
struct Watch : tw::Federate {
  struct State {
    std::uint64_t n = 0;
  };
  tw::Input<std::uint64_t> in{this, "in"};
  tw::Timer tick{this, "tick", {.period = 10ms}};
  tw::Output<std::uint64_t> out{this, "out"};
  void declare(tw::Reactions<State>& react) const {
    react.on(in).run([](State& s) { ++s.n; });
    react.on(tick).writes(out).run([](const State& s, tw::Writer<std::uint64_t> o) { o.set(s.n); });
  }
};

TAGWARDEN_MODULE(Big, Watch)
