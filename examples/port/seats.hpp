#pragma once

// The federates that differ when the machines are vehicles, which take seats and give them up.

#include <ranges>
#include <tagwarden/presence.hpp>

#include "avoidance.hpp"
#include "billing.hpp"
#include "traffic.hpp"

namespace port {

/// A zone whose machines come and go. It gives each one in its picture the track of its neighbour.
struct OpenZone : Zone {
  struct State {
    Zone::State drawn;
    std::vector<Track> latest;           // By seat.
    std::vector<std::string> obstacles;  // Holders that signed off without leaving.
  };

  static constexpr Track unseen{.fixed_at = long_ago, .scanned_at = long_ago, .echoed_at = long_ago};

  tw::WideInput<tw::Presence> presence{this, "presence"};
  tw::WideOutput<Track> neighbours{this, "neighbours"};

  [[nodiscard]] State initial(const tw::Self& self) const {
    return {Zone::initial(self), std::vector(self.width(tracks), unseen)};
  }
  void follow_widths(State& state, const tw::Self& self) const {
    state.latest.resize(self.width(tracks), unseen);
  }

  void declare(tw::Reactions<State>& react) const {
    react.on(tracks).run([](State& state, const tw::Event<Track>& track) {
      hear(state.drawn, *track);
      state.latest.at(track.slot) = *track;
    });
    react.on(presence).run([](State& state, const tw::Event<tw::Presence>& told) {
      state.latest.at(told.slot) = unseen;
      std::erase(state.obstacles, told->holder);
      if (told->sign != tw::Sign::on && told->sign != tw::Sign::left) state.obstacles.push_back(told->holder);
    });
    react.on(plan).run([](State& state, const tw::Event<Plan>& latest) {
      state.drawn.picture.speed_limit = state.obstacles.empty() ? latest->speed_limit : crowded_speed;
    });
    react.on(draw)
        .writes(picture, neighbours)
        .run([](State& state, tw::Tag now, tw::Writer<Picture> out, tw::WideWriter<Track> each) {
          publish(state.drawn, now.time, out);
          pick_neighbours(state.latest, each);
        });
    react.on(sum_up).writes(summary).run(
        [](State& state, tw::Writer<Summary> out) { out.set(take_summary(state.drawn)); });
  }

  /// Those that it has seen with all three sensors stand in a ring. One that is alone has no neighbour.
  static void pick_neighbours(const std::vector<Track>& latest, tw::WideWriter<Track> out) {
    const auto is_seen = [](const Track& track) {
      return std::min({track.fixed_at, track.scanned_at, track.echoed_at}) > long_ago;
    };
    auto seen = latest | std::views::filter(is_seen);
    if (seen.empty()) return;
    const Track* ahead = &seen.back();
    for (const Track& track : seen) {
      out.set(static_cast<std::uint32_t>(&track - latest.data()), ahead == &track ? unseen : *ahead);
      ahead = &track;
    }
  }
};

/// It gives no command until the zone's picture has its holder, who may enter only then.
struct SeatGuard : Guard {
  struct State {
    Guard::State known;
    bool is_pictured = false;
  };

  void declare(tw::Reactions<State, Params>& react) const {
    react.on(own).run([](State& state, const tw::Event<Track>& track) { state.known.own = *track; });
    react.on(ahead).run([](State& state, const tw::Event<Track>& track) {
      state.known.follow(*track);
      state.is_pictured = true;
    });
    react.on(zone).run([](State& state, const tw::Event<Picture>& picture) { state.known.heed(*picture); });
    react.on(check).writes(brake).run(
        [](const State& state, const Params& params, tw::Tag now, tw::Writer<Brake> out) {
          if (state.is_pictured) out.set(decide(state.known, params.clearance, now.time));
        });
  }
};

struct SpoolTally : TallyOf<SpooledMove> {};

/// A spool gives a move its tag, so each statement lists its own moves with theirs.
struct ItemisedLedger : tw::Federate {
  using State = ItemisedStatement;

  tw::WideInput<Charges> accounts{this, "accounts"};
  tw::Input<GateEvent> gate{this, "gate"};
  tw::Timer close{this, "close", {.offset = 1s, .period = 1s}};
  tw::Output<ItemisedStatement> statement{this, "statement"};

  [[nodiscard]] State initial(const tw::Self& self) const {
    return {.totals = {.balances = std::vector<std::uint64_t>(self.width(accounts))}};
  }
  void follow_widths(State& books, const tw::Self& self) const {
    books.totals.balances.resize(self.width(accounts));
  }

  void declare(tw::Reactions<State>& react) const {
    react.on(accounts).run([](State& books, const tw::Event<Charges>& batch) {
      Ledger::book(books.totals, batch);
      for (const Charge& charge : batch->lines)
        books.items.push_back({charge.container, batch.tag.time.count()});
    });
    react.on(gate).run(
        [](State& books, const tw::Event<GateEvent>& event) { Ledger::book(books.totals, event); });
    react.on(close).writes(statement).run([](State& books, tw::Writer<ItemisedStatement> out) {
      ++books.totals.number;
      out.set(books);
      books.items.clear();
    });
  }
};

}  // namespace port
