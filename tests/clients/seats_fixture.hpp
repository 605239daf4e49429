#pragma once

#include "clients/fixture.hpp"

namespace tw::test {

/// Zone 0 has two seats, and zone 1 has one.
inline std::string terminal(std::string_view shift = "", std::string_view rest = "", int seats = 3) {
  std::string rows = R"({ seat = "A", zone = 0 }, { seat = "B", zone = 0 })";
  if (seats == 3) rows += R"(, { seat = "C", zone = 1 })";
  return fmt::format(R"(
[ingress.moves]
tags = "client"
rows = [{0}]
key = "seat"
[federate.shift]
type = "Shift"
rows = [{0}]
key = "seat"
{1}
[[connect]]
from = "moves"
to = "shift.charge"
[[connect]]
from = "moves.presence"
to = "shift.presence"
[pool.near]
federates = ["moves", "shift"]
by = {{ column = "zone" }}
{2})",
                     rows, shift, rest);
}

inline constexpr std::string_view billed = R"(
[federate.office]
type = "Office"
complete = true
[[connect]]
from = "shift.sum"
to = "office.charges"
[[connect]]
from = "moves.presence"
to = "office.presence"
)";

class Seats : public BooksTest {
 protected:
  /// A vehicle's program.
  struct Rider {
    Rider(Client& client, const std::string& pool, const std::string& name)
        : clock(client),
          publisher(client.publisher()),
          seat(publisher->take_seat(pool, name)),
          moves(publisher->port<Charge>(seat.name_of("moves"))),
          sums(client.subscribe<Statement>({.ports = {"shift.so_far"}, .from_start = true, .seat = seat})) {}

    /// Returns the first that it reads after that move.
    Statement move(std::int64_t amount) {
      const Tag tag = seat.first_tag;
      publisher->publish(moves, {amount}, tag);
      publisher->advance(moves, seat.first_tag = Tag{std::max(tag.time, clock.now()) + 20ms});
      publisher->flush();
      while (true) {
        const Received got = sums->next(long_enough).value();
        EXPECT_GE(got.tag, seat.since);
        if (got.tag >= tag) return got.as<Statement>();
      }
    }

    void leave() const { publisher->wait_saved(publisher->sign_off(moves, Sign::left)); }

    const Client& clock;
    std::unique_ptr<Publisher> publisher;
    Seat seat;
    Port<Charge> moves;
    std::unique_ptr<Subscription> sums;
  };

  json pool_status(const std::string& name) {
    Program& status = command({"status", "--json"});
    status.exit_code();
    const json report = json::parse(status.out());
    for (const json& shard : report.at("shards")) {
      for (const json& pool : shard.value("pools", json::array())) {
        if (pool.at("name") == name) return pool;
      }
    }
    return {{"free", -1}};
  }

  void await_free(const std::string& pool, int seats) {
    await("free seats", [&] { return pool_status(pool).at("free") == seats; });
  }

  static Statement statement_after(Client& client, Time time) {
    const auto statements = client.subscribe<Statement>({.ports = {"office"}});
    while (true) {
      if (const Received next = statements->next(long_enough).value(); next.tag.time > time)
        return next.as<Statement>();
    }
  }

  void stop_and_check() {
    ASSERT_EQ(command({"stop", "--timeout=2s"}).exit_code(), 0);
    for (Program* node : nodes_) node->exit_code();
    for (const char* tool : {"verify", "replay"}) {
      Program& check = start({tool, "tagwarden-data"});
      EXPECT_EQ(check.exit_code(), 0) << check.out() << check.err();
    }
  }

  std::vector<json> records(const std::string& kind) {
    Program& history = start({"history", "tagwarden-data", "--kind=" + kind});
    EXPECT_EQ(history.exit_code(), 0) << history.err();
    return json_lines(history.out());
  }

  void expect_a_dropped_wait() {
    // Its maxwait is over half a second. A host may be slow, but it never times an input out early.
    const auto waited = [](const json& timeout) {
      return Duration{timeout.at("clock_ns").get<std::int64_t>() -
                      timeout.at("tag").at("time_ns").get<std::int64_t>()};
    };
    const std::vector<json> timeouts = records("timeout");
    EXPECT_GT(waited(timeouts.at(0)), 500ms);
    EXPECT_LT(waited(std::ranges::min(timeouts, {}, waited)), 500ms);
  }

  std::string problems_of(const std::string& federation) {
    write("bad.toml", fmt::format("module = \"{}\"\n{}", module_, federation));
    Program& check = start({"check", "bad.toml", "--nodes=3"});
    EXPECT_EQ(check.exit_code(), 1);
    return check.out() + check.err();
  }
};

}  // namespace tw::test
