#include <tagwarden/module.hpp>

struct Gate : tw::Federate {
  struct State {};
  tw::Input<std::string> move{this, "move"};
  void declare(tw::Reactions<State>& react) const {
    react.on(move).run([](State& /*state*/) {});
  }
};

TAGWARDEN_MODULE(Gate)
