// Spools, on real processes.

#include <regex>

#include "clients/fixture.hpp"
#include "tagwarden/client_spool.hpp"

namespace tw::test {
namespace {

constexpr std::string_view metered_seats = R"(
[ingress.moves]
tags = "client"
count = 2
[federate.meter]
type = "Meter"
count = 2
[federate.office]
type = "Office"
complete = true
[[connect]]
from = "moves"
to = "meter"
[[connect]]
from = "meter"
to = "office.charges"
[[connect]]
from = "moves.presence"
to = "office.presence"
[pool.tally]
federates = ["moves", "meter"]
)";

constexpr std::string_view gate_and_ledger = R"(
[ingress.gate]
[federate.ledger]
type = "Ledger"
[[connect]]
from = "gate"
to = "ledger"
)";

class Spools : public BooksTest {
 protected:
  Spool<Move> open_spool() {
    return {{.file = folder_ / "spool", .port = "moves", .pool = "tally", .holder = "AGV-1"},
            [this] { return connect(); }};
  }

  /// By the first statement from now on.
  std::int64_t billed() {
    Client client = connect();
    const Time now = client.now() + 100ms;
    const auto statements = client.subscribe<Statement>({.ports = {"office"}});
    while (true) {
      if (const Received next = statements->next(long_enough).value(); next.tag.time > now)
        return next.as<Statement>().total;
    }
  }

  void work_a_shift(std::int64_t amount) {
    Spool<Move> spool = open_spool();
    spool.publish({amount});
    spool.sign_off();
    spool.flush(long_enough);
  }

  void stop_all() {
    ASSERT_EQ(command({"stop"}).exit_code(), 0);
    nodes_[0]->exit_code();
  }

  void change_to(const std::string& text, std::vector<std::string> flags = {}) {
    stop_all();
    write("books.toml", fmt::format("module = \"{}\"\n{}", module_, text));
    flags.insert(flags.begin(), {"change", "books.toml"});
    Program& change = command(flags);
    ASSERT_EQ(change.exit_code(), 0) << change.out() << change.err();
    run_all();
  }

  Program& publish_spooled(const std::string& lines, const std::string& timeout = "90s") {
    write("lines", lines);
    return command({"publish", "moves", "--spool=spool", "--pool=tally", "--holder=AGV-1", "--input=lines",
                    "--then=parked", "--timeout=" + timeout});
  }
};

TEST_F(Spools, MovesOutlastAnOutageARebootAndAChange) {
  launch(1, metered_seats);
  {
    Spool<Move> spool = open_spool();
    spool.publish({1});
    spool.flush(long_enough);
    EXPECT_EQ(billed(), 1);
    expect_throw<ClientError>([&] { open_spool(); }, "in use");
    // Its answer never comes, so this one is in doubt.
    nodes_[0]->signal(SIGSTOP);
    spool.publish({10});
    expect_throw<Unavailable>([&] { spool.flush(300ms); }, "1 unsaved");
  }
  EXPECT_EQ(open_spool().publish({100}), 3);
  nodes_[0]->signal(SIGCONT);
  output_of({"force-off", "--holder=AGV-1", "--json"});
  change_to(fmt::format("{}{}", gate_and_ledger, metered_seats));

  Spool<Move> spool = open_spool();
  spool.sign_off();
  await("the bar", [&] {
    return testing::Value([&] { spool.flush(10ms); },
                          testing::ThrowsMessage<Unavailable>(HasSubstr("readmit")));
  });
  EXPECT_EQ(command({"readmit", "--holder=AGV-1"}).exit_code(), 0);
  spool.flush(long_enough);
  EXPECT_EQ(billed(), 111);
}

TEST_F(Spools, OneWithNothingToSendFindsThatItWasForcedOff) {
  launch(1, metered_seats);
  std::atomic<bool> knows = false;
  Spool<Move> spool{{.file = folder_ / "spool",
                     .port = "moves",
                     .pool = "tally",
                     .holder = "AGV-1",
                     .on_trouble =
                         [&](const std::string& trouble) {
                           if (testing::Value(trouble, HasSubstr("readmit"))) knows = true;
                         }},
                    [this] { return connect(); }};
  spool.publish({1});
  spool.flush(long_enough);
  EXPECT_EQ(billed(), 1);
  output_of({"force-off", "--holder=AGV-1", "--json"});
  await("the spool's complaint", [&] { return knows.load(); });
}

TEST_F(Spools, OneStaysInUseAfterItsProgramHasCopiedItsFile) {
  launch(1, metered_seats);
  Spool<Move> spool = open_spool();
  spool.publish({1});
  spool.flush(long_enough);
  std::filesystem::copy_file(folder_ / "spool", folder_ / "for-support");
  Program& second = publish_spooled("{\"amount\": 10}\n");
  EXPECT_EQ(second.exit_code(), 1);
  EXPECT_THAT(second.err(), HasSubstr("in use"));
}

TEST_F(Spools, OneThatWasGivenADeadNodesAddressConnectsAgainAtTheOthers) {
  launch(3, metered_seats);
  Spool<Move> spool{{.file = folder_ / "spool", .port = "moves", .pool = "tally", .holder = "AGV-1"}, [this] {
                      return Client{{addresses_[0]}, {.timeout = 3s}};
                    }};
  spool.publish({1});
  spool.flush(long_enough);
  kill_node(0);
  EXPECT_EQ(command({"force-off", "--holder=AGV-1", "--timeout=90s"}).exit_code(), 0);
  EXPECT_EQ(command({"readmit", "--holder=AGV-1", "--timeout=90s"}).exit_code(), 0);
  spool.publish({10});
  spool.flush(long_enough);
  EXPECT_EQ(billed(), 11);
}

TEST_F(Spools, MovesFollowARenamedPortAndPoolAndFindTheWayBack) {
  const auto open_renamed = [this](const char* holder) -> Spool<Move> {
    return {{.file = folder_ / "spool", .port = "lifts", .pool = "quay", .holder = holder},
            [this] { return connect(); }};
  };
  launch(1, metered_seats);
  work_a_shift(1);
  expect_throw<ClientError>([&] { open_renamed("AGV-1"); }, "is the spool for moves");
  stop_all();
  std::filesystem::copy(folder_ / "tagwarden-data", folder_ / "backup",
                        std::filesystem::copy_options::recursive);
  open_spool().publish({10});
  run_all();
  const std::string renamed = std::regex_replace(std::string{metered_seats}, std::regex{"moves"}, "lifts");
  change_to(std::regex_replace(renamed, std::regex{"tally"}, "quay"), {"--shift-slots=office"});

  expect_throw<ClientError>([&] { open_renamed("AGV-2"); }, "is the spool for moves");
  {
    Spool<Move> spool = open_renamed("AGV-1");
    spool.sign_off();
    spool.flush(long_enough);
  }
  EXPECT_EQ(billed(), 11);

  stop_all();
  std::filesystem::remove_all(folder_ / "tagwarden-data");
  std::filesystem::rename(folder_ / "backup", folder_ / "tagwarden-data");
  write("books.toml", fmt::format("module = \"{}\"\n{}", module_, metered_seats));
  vouch_for(0);
  work_a_shift(100);
  EXPECT_EQ(billed(), 111);
}

TEST_F(Spools, FoldersThatArePutBackFromABackupAreSentWhatTheyLack) {
  launch(1, metered_seats);
  Spool<Move> spool = open_spool();
  const auto work = [&](std::int64_t amount) {
    spool.publish({amount});
    spool.sign_off();
    spool.flush(long_enough);
  };
  work(1);
  spool.publish({10});
  spool.flush(long_enough);
  kill_node(0);
  std::filesystem::copy(folder_ / "tagwarden-data", folder_ / "backup",
                        std::filesystem::copy_options::recursive);
  run_all();
  work(100);
  work(1'000);
  kill_node(0);
  std::filesystem::remove_all(folder_ / "tagwarden-data");
  std::filesystem::rename(folder_ / "backup", folder_ / "tagwarden-data");
  vouch_for(0);
  work(10'000);
  EXPECT_EQ(billed(), 11'111);
}

TEST_F(Spools, AChangeDoesNotHideWhatFoldersThatWerePutBackLack) {
  launch(1, metered_seats);
  work_a_shift(1);
  stop_all();
  std::filesystem::copy(folder_ / "tagwarden-data", folder_ / "backup",
                        std::filesystem::copy_options::recursive);
  run_all();
  work_a_shift(10);
  stop_all();
  std::filesystem::remove_all(folder_ / "tagwarden-data");
  std::filesystem::rename(folder_ / "backup", folder_ / "tagwarden-data");
  vouch_for(0);
  EXPECT_EQ(billed(), 1);
  change_to(fmt::format("{}{}", gate_and_ledger, metered_seats));
  work_a_shift(100);
  EXPECT_EQ(billed(), 111);
}

TEST_F(Spools, EachShiftIsToldOnceWhicheverFoldersArePutBack) {
  const auto copy_folders = [&](const char* from, const char* to) {
    stop_all();
    std::filesystem::remove_all(folder_ / to);
    std::filesystem::copy(folder_ / from, folder_ / to, std::filesystem::copy_options::recursive);
  };
  launch(1, metered_seats);
  ASSERT_EQ(publish_spooled("{\"amount\": 1}\n").exit_code(), 0);
  copy_folders("tagwarden-data", "monday");
  for (const char* line : {"{\"amount\": 10}\n", "{\"amount\": 100}\n"})
    ASSERT_EQ(publish_spooled(line, "100ms").exit_code(), 2);
  run_all();
  ASSERT_EQ(publish_spooled("").exit_code(), 0);
  copy_folders("tagwarden-data", "tuesday");
  run_all();
  for (const char* day : {"monday", "tuesday"}) {
    copy_folders(day, "tagwarden-data");
    vouch_for(0);
    ASSERT_EQ(publish_spooled("").exit_code(), 0);
    EXPECT_EQ(billed(), 111);
  }
  Spool<Move> spool = open_spool();
  spool.publish({1'000});
  spool.sign_off(Sign::left);
  spool.flush(long_enough);
  Client client = connect();
  const auto presence = client.subscribe<Presence>({.ports = {"moves.presence"}, .from_start = true});
  std::map<Sign, int> signs;
  while (!signs.contains(Sign::left)) ++signs[presence->next(long_enough).value().as<Presence>().sign];
  EXPECT_EQ(signs, (std::map<Sign, int>{{Sign::on, 4}, {Sign::parked, 3}, {Sign::left, 1}}));
}

TEST_F(Spools, OneThatIsParkedThroughAChangeDoesNotTakeItForARollback) {
  launch(1, metered_seats);
  Spool<Move> spool = open_spool();
  const auto work = [&](std::int64_t amount) {
    spool.publish({amount});
    spool.sign_off();
    spool.flush(long_enough);
  };
  work(1);
  change_to(fmt::format("{}{}", gate_and_ledger, metered_seats));
  work(10);
  EXPECT_EQ(billed(), 11);
}

TEST_F(Spools, OneThatCarriesOnThroughAChangeAsksForNoRestart) {
  launch(1, metered_seats);
  std::vector<std::string> troubles;
  {
    Spool<Move> spool{{.file = folder_ / "spool",
                       .port = "moves",
                       .pool = "tally",
                       .holder = "AGV-1",
                       .on_trouble = [&](const std::string& text) { troubles.push_back(text); }},
                      [this] { return connect(); }};
    spool.publish({1});
    spool.flush(long_enough);
    change_to(fmt::format("{}{}", gate_and_ledger, metered_seats));
    spool.publish({10});
    spool.sign_off();
    spool.flush(long_enough);
  }
  EXPECT_EQ(billed(), 11);
  EXPECT_THAT(troubles, testing::Each(testing::Not(HasSubstr("start the client again"))));
}

TEST_F(Spools, MovesForARenamedPortWaitUntilItHasItsNameBack) {
  launch(1, metered_seats);
  work_a_shift(1);
  change_to(std::regex_replace(std::string{metered_seats}, std::regex{"moves"}, "lifts"),
            {"--shift-slots=office"});
  EXPECT_EQ(publish_spooled("{\"amount\": 10}\n", "100ms").exit_code(), 2);
  change_to(std::string{metered_seats}, {"--shift-slots=office"});
  work_a_shift(100);
  EXPECT_EQ(billed(), 111);
}

TEST_F(Spools, ASeatsCountOutlastsTheSeat) {
  launch(1, metered_seats);
  {
    Spool<Move> first{{.file = folder_ / "first", .port = "moves", .pool = "tally", .holder = "AGV-0"},
                      [this] { return connect(); }};
    first.flush(long_enough);
    work_a_shift(1);
    first.sign_off();
    first.flush(long_enough);
  }
  EXPECT_EQ(billed(), 1);
  change_to(std::regex_replace(std::string{metered_seats}, std::regex{"count = 2"}, "count = 1"),
            {"--shift-slots=office"});
  work_a_shift(10);
  EXPECT_EQ(billed(), 11);

  stop_all();
  std::filesystem::copy(folder_ / "tagwarden-data", folder_ / "backup",
                        std::filesystem::copy_options::recursive);
  run_all();
  work_a_shift(100);
  stop_all();
  std::filesystem::remove_all(folder_ / "tagwarden-data");
  std::filesystem::rename(folder_ / "backup", folder_ / "tagwarden-data");
  vouch_for(0);
  EXPECT_EQ(billed(), 11);
  // A seat of the same name comes, and the spool must ask for the counts of all its sessions.
  change_to(std::string{metered_seats});
  work_a_shift(1'000);
  EXPECT_EQ(billed(), 1'111);
}

TEST_F(Spools, AMoveThatTurnsUpAfterAForceOffIsACorrection) {
  launch(3, metered_seats);
  Client client = connect();
  const auto moves = client.subscribe<Move>({.ports = {"moves.out"}});
  {
    Spool<Move> spool = open_spool();
    spool.flush(long_enough);
    spool.publish({1});
    EXPECT_EQ(moves->next(long_enough).value().as<Move>().first_tag, std::nullopt);
  }
  const Time before = client.now();
  Spool<Move>{{.file = folder_ / "spool", .port = "moves", .pool = "tally", .holder = "AGV-1"},
              []() -> Client { throw Unavailable("no radio"); }}
      .publish({10});
  const Time after = client.now();
  output_of({"force-off", "--holder=AGV-1", "--json"});
  EXPECT_EQ(billed(), 1);
  EXPECT_EQ(command({"readmit", "--holder=AGV-1"}).exit_code(), 0);
  kill_node(0);

  const Spool<Move> spool = open_spool();
  const Received correction = moves->next(long_enough).value();
  EXPECT_GT(correction.tag.time, after);
  EXPECT_GE(correction.as<Move>().first_tag, before);
  EXPECT_LE(correction.as<Move>().first_tag, after);
  EXPECT_EQ(billed(), 11);
}

TEST_F(Spools, TheCommandBillsEachLineOnceHoweverOftenItAndTheNodesAreKilled) {
  launch(3, metered_seats);
  std::string lines;
  for (int line = 0; line < 300; ++line) lines += "{\"amount\": 1}\n";
  for (int round = 0; round < 12; ++round) {
    Program& doomed = publish_spooled(lines);
    await("a line in the spool", [&] { return doomed.out().find("spooled") != std::string::npos; });
    std::this_thread::sleep_for(round * 15ms);
    if (round % 4 == 3) kill_node(round / 4);
    doomed.signal(SIGKILL);
    doomed.exit_code();
    if (round % 4 == 3) run_node(round / 4);
  }
  Program& last = publish_spooled("{\"amount\": 1}\n{\"amount\": true}\n");
  EXPECT_EQ(last.exit_code(), 1);
  EXPECT_THAT(last.err(), HasSubstr("line 2"));
  ASSERT_EQ(publish_spooled("").exit_code(), 0);
  EXPECT_EQ(billed(), json_lines(last.out()).back().at("spooled"));

  for (NodeId node = 0; node < 3; ++node) kill_node(node);
  Program& offline = publish_spooled("{\"amount\": 1}\n", "200ms");
  EXPECT_EQ(offline.exit_code(), 2);
  EXPECT_THAT(offline.err(), HasSubstr("1 unsaved"));
}

TEST_F(Spools, RefusesAFileOrATypeThatDoesNotFit) {
  launch(1, metered_clerk);
  const auto open = [&](const char* file, const char* port) {
    return Spool<Charge>{{.file = folder_ / file, .port = port}, [this] { return connect(); }};
  };
  expect_throw<ClientError>([&] { open("books.toml", "meter"); }, "not a database");
  {
    Spool<Charge> spool = open("spool", "meter");
    await("the refusal", [&] {
      return testing::Value([&] { spool.flush(10ms); },
                            testing::ThrowsMessage<Unavailable>(HasSubstr("first_tag")));
    });
  }
  expect_throw<ClientError>([&] { open("spool", "gate"); }, "is the spool for meter");
}

}  // namespace
}  // namespace tw::test
