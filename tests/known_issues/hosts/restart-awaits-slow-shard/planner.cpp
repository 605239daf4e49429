#include <tagwarden/module.hpp>
#include <thread>

using namespace std::chrono_literals;

struct Planner : tw::Federate {
  struct Params {
    std::int64_t work_ms = 0;
  };
  struct State {
    std::int64_t plans = 0;
  };
  tw::Output<std::int64_t> plan{this, "plan"};
  tw::Timer tick{this, "tick", {.period = 3s}};

  void declare(tw::Reactions<State, Params>& react) const {
    react.on(tick).writes(plan).run([](State& state, const Params& params, tw::Writer<std::int64_t> out) {
      std::this_thread::sleep_for(params.work_ms * 1ms);  // In place of a solver.
      out.set(++state.plans);
    });
  }
};

TAGWARDEN_MODULE(Planner)
