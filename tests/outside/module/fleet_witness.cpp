// A meter for each seat, and an office that says all that it saw.

#include <tagwarden/module.hpp>

using namespace std::chrono_literals;

struct Move {
  std::string vehicle;
  std::uint64_t n = 0;
  std::int64_t written_ns = 0;
  std::optional<tw::Time> first_tag;
};

struct Billed {
  std::string holder;       // As the seat's meter was told.
  std::uint64_t count = 0;  // In that tenure.
  Move move;
};

struct Meter : tw::Federate {
  tw::Input<Move> move{this, "move"};
  tw::Input<tw::Presence> presence{this, "presence"};
  tw::Output<Billed> billed{this, "billed"};

  void declare(tw::Reactions<Billed>& react) const {
    react.on(presence).run([](Billed& state, const tw::Event<tw::Presence>& got) {
      if (got->sign == tw::Sign::on) state.holder += got->holder;
    });
    react.on(move).writes(billed).run([](Billed& state, const tw::Event<Move>& got, tw::Writer<Billed> out) {
      out.set({state.holder, ++state.count, *got});
    });
  }
};

/// A move, or else a sign-on or sign-off.
struct Entry {
  std::uint32_t slot = 0;
  std::string holder;
  std::uint64_t count = 0;
  std::optional<Move> move;
  std::int64_t first_ns = 0;  // The move's first tag, or else its own.
  std::uint8_t sign = 0;
};

/// One tag.
struct Page {
  std::uint64_t n = 0;
  std::vector<Entry> entries;
};

struct Office : tw::Federate {
  static constexpr std::uint32_t seats = 3;

  tw::WideInput<Billed> billed{this, "billed"};
  tw::WideInput<Move> direct{this, "direct"};
  tw::WideInput<tw::Presence> presence{this, "presence"};
  tw::Timer tick{this, "tick", {.period = 100ms}};
  tw::Output<Page> page{this, "page"};

  void declare(tw::Reactions<Page>& react) const {
    react.on(billed).run([](Page& state, const tw::Event<Billed>& got) {
      state.entries.push_back({got.slot, got->holder, got->count, got->move,
                               got->move.first_tag.value_or(got.tag.time).count(), 0});
    });
    react.on(direct).run([](Page& state, const tw::Event<Move>& got) {
      state.entries.push_back(
          {seats + got.slot, "", 0, *got, got->first_tag.value_or(got.tag.time).count(), 0});
    });
    react.on(presence).run([](Page& state, const tw::Event<tw::Presence>& got) {
      state.entries.push_back(
          {got.slot, got->holder, 0, std::nullopt, 0, static_cast<std::uint8_t>(got->sign)});
    });
    react.on_any(billed, direct, presence, tick).writes(page).run([](Page& state, tw::Writer<Page> out) {
      ++state.n;
      out.set(state);
      state.entries.clear();
    });
  }
};

TAGWARDEN_MODULE(Meter, Office)
