// Each line tells which price and which edition of this file made it. Archives hold it compiled.

#include <optional>
#include <string>
#include <tagwarden/module.hpp>

#ifndef EDITION
#define EDITION 0
#endif

struct Move {
  std::string box;
  std::optional<tw::Time> first_tag;
};

struct Ledger : tw::Federate {
  struct Params {
    std::int64_t price = 0;
  };
  struct State {
    std::int64_t bills = 0;
  };

  tw::WideInput<Move> moves{this, "moves"};
  tw::Output<std::string> bill{this, "bill"};

  void declare(tw::Reactions<State, Params>& react) const {
    react.on(moves).writes(bill).run(
        [](State& state, const Params& params, const tw::Event<Move>& move, tw::Writer<std::string> out) {
          out.set(std::to_string(++state.bills) + ": " + move->box + " for " + std::to_string(params.price) +
                  " by " + std::to_string(EDITION));
        });
  }
};

TAGWARDEN_MODULE(Ledger)
