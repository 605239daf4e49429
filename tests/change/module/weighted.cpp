// An adder whose sums depend on its library, and which goes into quarantine between two snapshots.

#include "process/module/counting.hpp"

unsigned weight();

struct Adder : tw::Federate {
  struct State {
    std::uint64_t sum = 0;
  };

  tw::Input<std::uint64_t> count{this, "count"};
  tw::Output<std::uint64_t> sum{this, "sum"};

  void declare(tw::Reactions<State>& react) const {
    react.on(count).writes(sum).run(
        [](State& state, tw::Event<std::uint64_t> number, tw::Writer<std::uint64_t> out) {
          if (*number == 10) throw std::runtime_error("a bug");
          out.set(state.sum += weight() * *number);
        });
  }
};

TAGWARDEN_MODULE(counting::Counter, Adder, counting::Printer)
