// Federates that say all that they saw, and a sink that writes down all that it is given.

#include <unistd.h>

#include <algorithm>
#include <fstream>
#include <tagwarden/module.hpp>

using namespace std::chrono_literals;

/// What travels on every connection: a sender's `n`th message.
struct Token {
  std::uint64_t n = 0;
  std::uint64_t hash = 0;
};

struct Seen {
  std::uint32_t slot = 0;
  Token token;
};

struct Moment {
  std::int64_t time_ns = 0;
  std::uint32_t microstep = 0;
};

struct Late {
  Seen seen;
  Moment intended;
  Moment delivered;
};

/// One tag, as a federate saw it.
struct Echo {
  Token sent;  // Its hash covers this tag and all before it.
  bool ticked = false;
  std::vector<Seen> present;  // In the order of the handler's calls.
  std::vector<std::uint32_t> timed_out;
  std::vector<Late> late;
  std::int64_t heard_ns = 0;  // Every connection has brought all its messages through this time.
  std::uint64_t edition = 0;  // Of the code that made this step.
  std::uint64_t tariff = 0;
};

/// Fresh messages may overtake old ones, so the latest proves nothing until the count agrees with it.
struct Heard {
  std::uint64_t count = 0;
  std::uint64_t latest_n = 0;
  std::int64_t latest_ns = 0;
  std::int64_t all_through_ns = 0;

  void add(Token token, std::int64_t time_ns) {
    latest_n = std::max(latest_n, token.n);
    latest_ns = std::max(latest_ns, time_ns);
    if (++count >= latest_n) all_through_ns = latest_ns;
  }
};

namespace {

/// Constants that `outside/editions.py` finds by the mark and sets in a copy of the built file. Each such
/// copy is other deterministic code, with the same types. It computes as the edition before it did until
/// `from_ns`.
const volatile struct {
  std::uint64_t mark = 0x6E6F'6974'6964'4523;
  std::uint64_t number = 0;
  std::int64_t from_ns = 0;
} edition;

std::uint64_t edition_at(tw::Tag tag) {
  return edition.number - (tag.time.count() < edition.from_ns ? 1 : 0);
}

Moment moment_of(tw::Tag tag) { return {tag.time.count(), tag.microstep}; }

std::uint64_t digest(const Echo& echo, tw::Tag tag) {
  std::uint64_t hash = echo.sent.hash;
  const auto mix = [&](std::uint64_t word) { hash = ((hash ^ (hash >> 29U)) * 0x9E3779B97F4A7C15U) + word; };
  mix(static_cast<std::uint64_t>(tag.time.count()) + tag.microstep + echo.edition);
  for (const Seen& seen : echo.present) mix(seen.token.hash + seen.slot);
  for (const std::uint32_t slot : echo.timed_out) mix(slot);
  for (const Late& late : echo.late) mix(late.seen.token.hash + late.seen.slot);
  return hash;
}

}  // namespace

/// A tardy handler ties a federate's silence to the clock, so there is a type with one and a type without.
template <bool HandlesTardy>
struct Witness : tw::Federate {
  static constexpr auto type_name = HandlesTardy ? "Watch" : "Relay";

  struct Params {
    std::uint64_t tariff = 0;
  };
  struct State {
    Echo next;
    std::vector<Heard> heard;
  };

  tw::WideInput<Token> in{this, "in"};
  tw::Timer tick{this, "tick", {.period = 100ms}};
  tw::Action<Late> late{this, "late"};
  tw::Output<Token> out{this, "out"};
  tw::Output<Echo> echo{this, "echo"};

  [[nodiscard]] State initial(const tw::Self& self) const {
    return {.next = {}, .heard = std::vector<Heard>(self.width(in))};
  }
  void follow_widths(State& state, const tw::Self& self) const { state.heard.resize(self.width(in)); }

  void declare(tw::Reactions<State, Params>& react) const {
    react.on(in).run([](State& state, tw::Event<Token> got) {
      state.next.present.push_back({got.slot, *got});
      state.heard[got.slot].add(*got, got.tag.time.count());
    });
    react.on(tick).run([](State& state) { state.next.ticked = true; });
    if constexpr (HandlesTardy) {
      react.on_tardy(in).writes(late).run([](tw::Tardy<Token> got, tw::Writer<Late> action) {
        action.set({{got.slot, *got}, moment_of(got.intended), moment_of(got.delivered)});
      });
    }
    react.on(late).run([](State& state, tw::Event<Late> got) {
      state.next.late.push_back(*got);
      state.heard[got->seen.slot].add(got->seen.token, got->intended.time_ns);
    });
    react.on_any(in, tick, late)
        .writes(out, echo)
        .run([](State& state, const Params& params, tw::Tag tag, tw::WideReading<Token> inputs,
                tw::Writer<Token> token, tw::Writer<Echo> report) {
          Echo& next = state.next;
          for (std::uint32_t slot = 0; slot < inputs.size(); ++slot) {
            if (inputs[slot].timed_out()) next.timed_out.push_back(slot);
          }
          next.heard_ns = state.heard.empty()
                              ? tag.time.count()
                              : std::ranges::min(state.heard, {}, &Heard::all_through_ns).all_through_ns;
          next.edition = edition_at(tag);
          next.tariff = params.tariff;
          next.sent = {next.sent.n + 1, digest(next, tag)};
          token.set(next.sent);
          report.set(next);
          next = {.sent = next.sent, .ticked = false, .present = {}, .timed_out = {}, .late = {}};
        });
  }
};

/// Sends at each tick. From `from` on it also schedules itself a microstep ahead, for ever.
struct Spinner : tw::Federate {
  struct Params {
    tw::Duration from{};
  };
  struct State {
    std::uint64_t sent = 0;
  };

  tw::Timer tick{this, "tick", {.period = 10ms}};
  tw::Action<Token> again{this, "again"};
  tw::Output<Token> out{this, "out"};

  void declare(tw::Reactions<State, Params>& react) const {
    react.on_any(tick, again)
        .writes(out, again)
        .run([](State& state, const Params& params, tw::Tag tag, tw::Writer<Token> token,
                tw::Writer<Token> next) {
          if (tag.microstep == 0) token.set({.n = ++state.sent});
          if (tag.time >= params.from) next.set({});
        });
  }
};

/// Writes a line for each delivery to a file of this process's own, in its working directory.
struct Scribe : tw::Sink {
  tw::Input<Token> in{this, "in"};
  std::ofstream file;

  static std::int64_t wall_ns() { return std::chrono::system_clock::now().time_since_epoch() / 1ns; }

  void declare(tw::Deliveries& deliver) {
    deliver.on(in, [this](const tw::Delivery<Token>& got) {
      if (!file.is_open()) {
        file.open(std::string{got.sink} + "." + std::to_string(wall_ns()) + "-" + std::to_string(getpid()) +
                  ".sink");
      }
      file << got.id() << ' ' << got.tag.time.count() << ' ' << got.tag.microstep << ' ' << got->n << ' '
           << got->hash << ' ' << wall_ns() << ' ' << got.lag.count() << ' ' << got.stale << ' ' << got.tardy
           << '\n'
           << std::flush;
    });
  }
};

TAGWARDEN_MODULE(Witness<false>, Witness<true>, Spinner, Scribe)
