// A counter ticks, a greeter turns each count into a line, and a printer prints it once it is committed.

#include <iostream>
#include <string>
#include <tagwarden/module.hpp>

using namespace std::chrono_literals;

struct Counter : tw::Federate {
  struct State {  // Saved by the runtime, so the count goes on after a restart.
    std::uint64_t ticks = 0;
  };

  tw::Timer tick{this, "tick", {.period = 1s}};
  tw::Output<std::uint64_t> count{this, "count"};

  void declare(tw::Reactions<State>& react) const {
    react.on(tick).writes(count).run(
        [](State& state, tw::Writer<std::uint64_t> out) { out.set(++state.ticks); });
  }
};

struct Greeter : tw::Federate {
  struct State {};
  struct Params {  // Set in the federation file.
    std::string name = "world";
  };

  tw::Input<std::uint64_t> count{this, "count"};
  tw::Output<std::string> line{this, "line"};

  void declare(tw::Reactions<State, Params>& react) const {
    react.on(count).writes(line).run(
        [](const Params& params, tw::Event<std::uint64_t> number, tw::Writer<std::string> out) {
          out.set("Hello, " + params.name + "! (" + std::to_string(*number) + ")");
        });
  }
};

struct Printer : tw::Sink {
  tw::Input<std::string> line{this, "line"};

  void declare(tw::Deliveries& deliver) const {
    deliver.on(line, [](const tw::Delivery<std::string>& text) { std::cout << *text << '\n' << std::flush; });
  }
};

TAGWARDEN_MODULE(Counter, Greeter, Printer)
