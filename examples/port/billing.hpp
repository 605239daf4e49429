#pragma once

// From moves to money. Nothing here times out, so the ledger is exact.

#include <algorithm>
#include <map>
#include <tagwarden/federate.hpp>

#include "messages.hpp"

namespace port {

constexpr std::uint32_t tariff_cents(const Move& move) {
  return 150U * move.feet + move.weight_kg / 20 + 2'500U * move.plugs;
}

constexpr const Move& move_in(const tw::Event<Move>& event) { return event.value; }
constexpr const Move& move_in(const tw::Event<SpooledMove>& event) { return event.value.move; }

/// Prices the moves of 200 machines, and sends each account one batch for a tag.
template <class Sent>
struct TallyOf : tw::Federate {
  struct Params {
    /// The last booking number of each slot's account, rising. The last slot takes all that are left.
    std::vector<std::uint32_t> last_bookings;
    std::uint32_t surcharge_cents = 0;  // For each move.
  };
  struct Line {
    std::uint32_t slot;
    Charge charge;
  };
  struct State {
    std::vector<Line> priced;
  };

  tw::WideInput<Sent> moves{this, "moves"};
  tw::WideOutput<Charges> charges{this, "charges"};

  void declare(tw::Reactions<State, Params>& react) const {
    react.on(moves).run([](State& state, const Params& params, const tw::Event<Sent>& sent) {
      const Move& move = move_in(sent);
      const auto slot =
          std::ranges::lower_bound(params.last_bookings, move.booking) - params.last_bookings.begin();
      state.priced.push_back(
          {static_cast<std::uint32_t>(slot), {move.container, tariff_cents(move) + params.surcharge_cents}});
    });
    react.on_any(moves).writes(charges).run([](State& state, tw::WideWriter<Charges> out) {
      std::map<std::uint32_t, Charges> batches;
      for (const Line& line : state.priced) batches[line.slot].lines.push_back(line.charge);
      for (const auto& [slot, batch] : batches) out.set(slot, batch);
      state.priced.clear();
    });
  }
};

struct Tally : TallyOf<Move> {};

/// Joins one customer's batches from up to three tallies.
struct Account : tw::Federate {
  using State = Charges;

  tw::WideInput<Charges> tallies{this, "tallies"};
  tw::Output<Charges> charges{this, "charges"};

  void declare(tw::Reactions<State>& react) const {
    react.on(tallies).run([](State& batch, const tw::Event<Charges>& more) {
      batch.lines.insert(batch.lines.end(), more->lines.begin(), more->lines.end());
    });
    react.on_any(tallies).writes(charges).run([](State& batch, tw::Writer<Charges> out) {
      out.set(batch);
      batch.lines.clear();
    });
  }
};

struct Ledger : tw::Federate {
  using State = Statement;

  tw::WideInput<Charges> accounts{this, "accounts"};
  tw::Input<GateEvent> gate{this, "gate"};
  tw::Timer close{this, "close", {.offset = 1s, .period = 1s}};
  tw::Output<Statement> statement{this, "statement"};

  [[nodiscard]] State initial(const tw::Self& self) const {
    return {.balances = std::vector<std::uint64_t>(self.width(accounts))};
  }
  void follow_widths(State& books, const tw::Self& self) const {
    books.balances.resize(self.width(accounts));
  }

  static void book(State& books, const tw::Event<Charges>& batch) {
    books.moves += batch->lines.size();
    for (const Charge& charge : batch->lines) books.balances.at(batch.slot) += charge.cents;
  }
  static void book(State& books, const tw::Event<GateEvent>& event) {
    ++books.gate_events;
    const bool known = event->account < books.balances.size();
    (known ? books.balances[event->account] : books.unassigned_cents) += event->cents;
  }

  void declare(tw::Reactions<State>& react) const {
    react.on(accounts).run([](State& books, const tw::Event<Charges>& batch) { book(books, batch); });
    react.on(gate).run([](State& books, const tw::Event<GateEvent>& event) { book(books, event); });
    react.on(close).writes(statement).run([](State& books, tw::Writer<Statement> out) {
      ++books.number;
      out.set(books);
    });
  }
};

}  // namespace port
