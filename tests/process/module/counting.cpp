// Federates whose right output is easy to state: the printer gets 1, 3, 6, 10...

#include "counting.hpp"

struct Adder : tw::Federate {
  struct State {
    std::uint64_t sum = 0;
  };

  tw::Input<std::uint64_t> count{this, "count"};
  tw::Output<std::uint64_t> sum{this, "sum"};

  void declare(tw::Reactions<State>& react) const {
    react.on(count).writes(sum).run([](State& state, tw::Event<std::uint64_t> number,
                                       tw::Writer<std::uint64_t> out) { out.set(state.sum += *number); });
  }
};

TAGWARDEN_MODULE(counting::Counter, Adder, counting::Printer)
