#include <cstdlib>
#include <filesystem>
#include <tagwarden/module.hpp>

using namespace std::chrono_literals;

// It crashes as it starts, once there is a file called "damaged".
struct Ledger : tw::Federate {
  struct State {
    std::int64_t total = 0;
  };
  tw::Timer tick{this, "tick", {.offset = std::filesystem::exists("idle") ? 1h : 0h, .period = 10ms}};

  [[nodiscard]] static State initial() {
    if (std::filesystem::exists("damaged")) std::abort();
    return {};
  }
  void declare(tw::Reactions<State>& react) const {
    react.on(tick).run([](State& state, tw::Tag) { ++state.total; });
  }
};

TAGWARDEN_MODULE(Ledger)
