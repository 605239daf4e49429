// The port, with a ledger whose state has another shape.

#include <tagwarden/module.hpp>

#include "port/avoidance.hpp"
#include "port/billing.hpp"
#include "port/sensors.hpp"
#include "port/traffic.hpp"

namespace later {

using namespace std::chrono_literals;

struct Ledger : tw::Federate {
  struct State {
    std::vector<std::uint64_t> balances;
    std::uint64_t moves = 0;
    std::uint64_t statements = 0;
  };

  static constexpr std::uint32_t state_version = 2;
  static State migrate(std::uint32_t /*version*/, tw::ByteView saved) {
    const auto old = tw::from_bytes<port::Statement>(saved);
    return {old.balances, old.moves, old.number};
  }

  tw::WideInput<port::Charges> accounts{this, "accounts"};
  tw::Input<port::GateEvent> gate{this, "gate"};
  tw::Timer close{this, "close", {.offset = 1s, .period = 1s}};
  tw::Output<port::Statement> statement{this, "statement"};

  void declare(tw::Reactions<State>& react) const {
    react.on(accounts).run([](State& books, const tw::Event<port::Charges>& batch) {
      books.moves += batch->lines.size();
      for (const port::Charge& charge : batch->lines) books.balances.at(batch.slot) += charge.cents;
    });
    react.on(close).writes(statement).run([](State& books, tw::Writer<port::Statement> out) {
      port::Statement next{.balances = books.balances};
      next.number = ++books.statements;
      next.moves = books.moves;
      out.set(next);
    });
  }
};

}  // namespace later

TAGWARDEN_MODULE(port::Lidar, port::Radar, port::Pose, port::Fusion, port::Guard, port::Drive, port::Zone,
                 port::Yard, port::Tally, port::Account, later::Ledger)
