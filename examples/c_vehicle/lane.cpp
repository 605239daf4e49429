// A lane of two zones. Each seat's guard gives its vehicle the zone's speed limit, and a ledger bills the
// moves.

#include <tagwarden/module.hpp>

using namespace std::chrono_literals;

struct Pose {
  std::int32_t metres = 0;
};

struct Speed {
  std::int32_t limit = 0;
};

enum class Job : std::uint8_t { load, unload };

struct Move {
  std::string container;
  Job job = Job::load;
  std::optional<tw::Time> first_tag;
};

struct Bill {
  std::vector<std::string> containers;
  std::int64_t cents = 0;
};

struct Guard : tw::Federate {
  struct Params {
    std::int32_t limit = 0;
  };
  struct State {
    bool has_seen_it = false;
  };

  tw::Input<Pose> pose{this, "pose"};
  tw::Timer tick{this, "tick", {.period = 20ms}};
  tw::Output<Speed> speed{this, "speed"};

  void declare(tw::Reactions<State, Params>& react) const {
    react.on(pose).run([](State& state) { state.has_seen_it = true; });
    react.on_tardy(pose).run([](const tw::Tardy<Pose>& /*late*/) {});
    react.on(tick).writes(speed).run([](const State& state, const Params& params, tw::Writer<Speed> out) {
      if (state.has_seen_it) out.set({params.limit});
    });
  }
};

struct Ledger : tw::Federate {
  tw::WideInput<Move> moves{this, "moves"};
  tw::Output<Bill> bill{this, "bill"};

  void declare(tw::Reactions<Bill>& react) const {
    react.on(moves).writes(bill).run([](Bill& so_far, const tw::Event<Move>& move, tw::Writer<Bill> out) {
      so_far.containers.push_back(move->container);
      so_far.cents += move->job == Job::load ? 900 : 700;
      out.set(so_far);
    });
  }
};

TAGWARDEN_MODULE(Guard, Ledger)
