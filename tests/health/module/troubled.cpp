// Federates that fall behind in several ways, and some that do not.

#include <filesystem>
#include <tagwarden/module.hpp>
#include <thread>

using namespace std::chrono_literals;

struct Guard : tw::Federate {
  struct State {};

  tw::Timer tick{this, "tick", {.period = 20ms}};
  tw::Input<bool> seen{this, "seen"};
  tw::Output<bool> brake{this, "brake"};

  void declare(tw::Reactions<State>& react) const {
    react.on(seen).run([](tw::Event<bool> /*seen*/) {});
    react.on(tick).writes(brake).run([](tw::Writer<bool> out) { out.set(true); });
  }
};

struct Relay : tw::Federate {
  struct State {};

  tw::Input<bool> in{this, "in"};
  tw::Output<bool> out{this, "out"};

  void declare(tw::Reactions<State>& react) const {
    react.on(in).writes(out).run([](tw::Event<bool> got, tw::Writer<bool> next) { next.set(*got); });
  }
};

/// It fails while there is a file named "jam", and hangs while there is one named "hang".
struct Drive : tw::Sink {
  tw::Input<bool> brake{this, "brake"};

  void declare(tw::Deliveries& deliver) const {
    deliver.on(brake, [](const tw::Delivery<bool>& /*brake*/) {
      while (std::filesystem::exists("hang")) std::this_thread::sleep_for(10ms);
      if (std::filesystem::exists("jam")) throw std::runtime_error("it is jammed");
    });
  }
};

/// Each tick takes it three periods.
struct Sluggard : tw::Federate {
  struct State {};

  tw::Timer tick{this, "tick", {.period = 5ms}};

  void declare(tw::Reactions<State>& react) const {
    react.on(tick).run([](State& /*state*/) { std::this_thread::sleep_for(15ms); });
  }
};

struct Spinner : tw::Federate {
  struct State {};

  tw::Timer start{this, "start", {}};
  tw::Action<bool> again{this, "again"};

  void declare(tw::Reactions<State>& react) const {
    react.on(start).writes(again).run([](tw::Scheduler<bool> next) { next.after(0s, true); });
    react.on(again).writes(again).run([](tw::Scheduler<bool> next) {
      std::this_thread::sleep_for(10us);
      next.after(0s, true);
    });
  }
};

struct Chatter : tw::Federate {
  struct State {};

  tw::Timer tick{this, "tick", {.period = 20ms}};
  tw::Output<std::string> noise{this, "noise"};

  void declare(tw::Reactions<State>& react) const {
    react.on(tick).writes(noise).run([](tw::Writer<std::string> out) { out.set(std::string(30'000, 'x')); });
  }
};

TAGWARDEN_MODULE(Guard, Relay, Drive, Sluggard, Spinner, Chatter)
