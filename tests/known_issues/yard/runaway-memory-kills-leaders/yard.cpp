#include <cassert>
#include <future>
#include <tagwarden/module.hpp>
using namespace std::chrono_literals;

std::int64_t share(std::int64_t lanes) {
  assert(lanes > 0);
  return 100 / lanes;
}

// Has two ordinary bugs, which only a job with 0 lanes meets.
struct Planner : tw::Federate {
  struct Params {
    std::string how = "inline";
  };
  struct State {
    std::vector<std::string> route;
  };
  tw::Input<std::int64_t> lanes{this, "lanes"};
  tw::Output<std::int64_t> plan{this, "plan"};
  void declare(tw::Reactions<State, Params>& react) const {
    react.on(lanes).writes(plan).run(
        [](State& s, const Params& p, const tw::Event<std::int64_t>& got, tw::Writer<std::int64_t> w) {
          const std::int64_t lanes = *got;
          if (p.how == "route") {
            s.route.clear();
            for (std::int64_t at = 0; at < 100; at += lanes) s.route.emplace_back(1000, 'x');
            return w.set(std::ssize(s.route));
          }
          const auto where = p.how == "thread" ? std::launch::async : std::launch::deferred;
          w.set(std::async(where, share, lanes).get());
        });
  }
};

// Has nothing to do with the planner.
struct Guard : tw::Federate {
  struct State {
    std::int64_t count = 0;
  };
  tw::Timer tick{this, "tick", {.period = 50ms}};
  tw::Output<std::int64_t> brake{this, "brake"};
  void declare(tw::Reactions<State>& react) const {
    react.on(tick).writes(brake).run([](State& s, tw::Writer<std::int64_t> w) { w.set(++s.count); });
  }
};
TAGWARDEN_MODULE(Planner, Guard)
