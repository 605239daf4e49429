#pragma once

// The folders that a release wrote, taken from their archive.

#include "stored_format/depot_fixture.hpp"

namespace tw::test {

/// A later version may say more.
inline void expect_all_that_was_said(const json& now, const json& then) {
  const json flat = now.flatten();
  const json wanted = then.flatten();
  for (const auto& [key, value] : wanted.items()) ASSERT_EQ(flat.value(key, json{}), value) << key;
}

class Unpacked : public DepotFixture {
 protected:
  void unpack(std::uint32_t format, const std::string& name, std::string_view archive = "folders") {
    tar(folder_, {"xf", fmt::format("{}/format-{}/{}.tar.xz", FORMATS, format, archive), name});
    for (const auto& entry : fs::directory_iterator{folder_ / name})
      fs::rename(entry, folder_ / entry.path().filename());
    fs::create_symlink(DEPOT_MODULE, folder_ / "depot.so");
    write_cluster(depot_nodes);
    // The module is the same source, which a log of format 1 cannot show.
    if (format == 1 && name.ends_with("killed")) always_.emplace_back("--stand-in-for=0000000000000000");
  }

  void expect_sound(Arguments arguments) {
    arguments.insert(arguments.begin(), {"verify", "--json"});
    const json verdict = json::parse(require(start(arguments)));
    EXPECT_EQ(verdict.at("violations"), 0);
    EXPECT_GT(verdict.at("messages_checked"), 0);
  }

  /// The kinds of the records, each of which must be as its writer listed it.
  std::set<std::string> kinds_as_written() {
    const std::vector<json> then = json_lines(read_text(folder_ / "history.jsonl"));
    const std::vector<json> now = json_lines(history_of("data"));
    EXPECT_EQ(now.size(), then.size());
    std::set<std::string> kinds;
    for (std::size_t line = 0; line < then.size() && !HasFailure(); ++line) {
      SCOPED_TRACE(fmt::format("line {}", line + 1));
      expect_all_that_was_said(now[line], then[line]);
      kinds.insert(now[line].at("kind").get<std::string>());
    }
    return kinds;
  }

  void expect_to_go_on() {
    start_nodes();
    Program& status = command({"status"});
    // A takeover may come at any time, and a copy is then behind for a moment.
    EXPECT_THAT(status.exit_code(), testing::AnyOf(0, 2));
    EXPECT_THAT(status.out(), HasSubstr("drained"));
    {
      Client client = connect();
      send_crates(client, stored::crates + 10);
      send_stray(client, stored::strays + 1);
      expect_tallies(*client.subscribe<Tally>({.durable = "tallies"}), stored::acknowledged + 1,
                     stored::crates + 10);
      expect_tallies(*client.subscribe<Tally>({.durable = "late"}), 1, stored::strays + 1);
      expect_tallies(*client.subscribe<Tally>({.durable = "planned"}), 1, stored::bookings);

      const auto publisher = client.publisher();
      publisher->end_stream(publisher->port<Crate>("booking"));
      publisher->flush();
    }
    stop_nodes();
    expect_sound({"data", "--stopped"});
  }
};

inline std::int64_t total(const json& listing, const char* key) {
  std::int64_t sum = 0;
  for (const json& incident : listing.at("incidents")) sum += incident.at(key).get<std::int64_t>();
  return sum;
}

}  // namespace tw::test
