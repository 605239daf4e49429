#include <tagwarden/module.hpp>
using namespace std::chrono_literals;

// Each member does its job at every twelfth tick. The first `faulty` members meet a bad item once.
struct Member : tw::Federate {
  struct Params {
    std::uint32_t faulty = 0;
    bool reuses_buffer = false;
  };
  struct State {
    std::uint32_t ticks = 0;
  };
  tw::Timer tick{this, "tick", {.period = 50ms}};

  void declare(tw::Reactions<State, Params>& react) const {
    react.on(tick).run([](State& state, const Params& params, tw::Context context) {
      if (++state.ticks % 12 != context.index()) return;
      static thread_local std::vector<int> scratch;  // Empty between calls.
      std::vector<int> own;
      std::vector<int>& items = params.reuses_buffer ? scratch : own;
      items.push_back(context.index() < params.faulty && state.ticks / 12 == 5 ? -1 : 1);
      for (const int item : items) {
        if (item < 0) std::abort();
      }
      items.clear();
    });
  }
};

TAGWARDEN_MODULE(Member)
