// A message's type gains fields and loses them again, on real nodes. The modules are versions of
// module/moves.cpp.

#include "clients/fixture.hpp"
#include "tagwarden/client_spool.hpp"

namespace tw::test {
namespace {

enum class Hazard : std::uint8_t { none, toxic };

struct Cargo {
  std::uint16_t owner;
  Hazard hazard;
};

struct ShortMove {
  std::uint32_t container;
};

struct LongMove {
  std::uint32_t container;
  std::optional<std::uint32_t> weight_kg{};
  std::optional<Cargo> cargo{};
};

constexpr std::string_view clerk_and_printer = R"(
module = ["clerk.so", "printer.so"]
ingress.moves = {}
federate.clerk.type = "Clerk"
federate.printer.type = "Printer"
connect = [{ from = "moves", to = "clerk", apart = true }, { from = "clerk", to = "printer", apart = true }]
subscriber.books.from = "clerk.passed"
)";

template <class Move>
struct Mover {
  explicit Mover(Client client) : publisher(client.publisher()), port(publisher->port<Move>("moves")) {}

  void send(const Move& move) const {
    publisher->publish(port, move);
    publisher->flush();
  }

  std::unique_ptr<Publisher> publisher;
  Port<Move> port;
};

class Growth : public BooksTest {
 protected:
  void put(const std::string& clerk, const std::string& printer) const {
    for (const auto& [name, version] : {std::pair{"clerk", clerk}, std::pair{"printer", printer}}) {
      fs::copy_file(fmt::format(VERSIONS "/{}_{}.so", name, version), folder_ / fmt::format("{}.so", name),
                    fs::copy_options::overwrite_existing);
    }
  }

  void run(std::uint32_t nodes, const std::string& clerk = "1", const std::string& printer = "1") {
    write_cluster(nodes);
    put(clerk, printer);
    write("books.toml", clerk_and_printer);
    ASSERT_EQ(command({"init", "books.toml", "--start-in=0s"}).exit_code(), 0);
    nodes_.resize(nodes);
    run_all();
  }

  /// Returns what it says.
  std::string apply(const std::string& clerk, const std::string& printer, Arguments more = {},
                    int exit_code = 0) {
    put(clerk, printer);
    more.insert(more.begin(), {"apply", "books.toml", "--trial=0s", "--timeout=90s"});
    Program& applying = command(more);
    EXPECT_EQ(applying.exit_code(), exit_code) << applying.out() << applying.err();
    return applying.out() + applying.err();
  }

  /// A sink may get a message twice.
  void await_printed(const std::set<std::string>& lines) {
    std::set<std::string> printed;
    await("the printed moves", [&] {
      std::ifstream in{folder_ / "printed"};
      for (std::string line; std::getline(in, line) && !in.eof();) printed.insert(line);
      return printed.size() >= lines.size();
    });
    EXPECT_EQ(printed, lines);
  }

  /// Such as "7:900", or "7" with no weight.
  static std::string next_of(Subscription& subscription) {
    const auto move = subscription.next(long_enough).value().as<LongMove>();
    return std::to_string(move.container) + (move.weight_kg ? ':' + std::to_string(*move.weight_kg) : "");
  }

  [[nodiscard]] SpoolOptions spool() const { return {.file = folder_ / "spool", .port = "moves"}; }
  [[nodiscard]] Connect connector() const {
    return [this] { return connect(); };
  }
};

TEST_F(Growth, ClientsOfBothVersionsCarryOnThroughARollbackAndACrash) {
  run(3);
  const Mover<ShortMove> earlier{connect()};
  const auto earlier_reader = connect().subscribe<ShortMove>({.ports = {"clerk.passed"}});
  earlier.send({1});
  expect_throw<ClientError>([&] { Mover<LongMove>{connect()}; },
                            "has the field \"weight_kg\", and moves does not");

  apply("2", "2");
  const auto books = connect().subscribe<LongMove>({.durable = "books"});
  std::vector<Mover<LongMove>> later;
  later.reserve(addresses_.size());
  for (const std::string& address : addresses_)
    later.emplace_back(Client{{address}, {.timeout = long_enough}});
  later[0].send({2, 900, Cargo{77, Hazard::toxic}});
  earlier.send({3});
  for (const char* move : {"1", "2:900", "3"}) EXPECT_EQ(next_of(*books), move);

  apply("1", "1");
  later[1].send({4, 800});
  EXPECT_EQ(next_of(*books), "4");
  await_printed({"1", "2:900", "3:0", "4"});
  for (NodeId node = 0; node < 3; ++node) kill_node(node);
  run_all();
  later[2].send({5, 700});
  EXPECT_EQ(next_of(*books), "5");
  EXPECT_THAT(apply("3", "3", {}, 2), HasSubstr("field 2 was weight_kg: optional u32, and is now height_mm"));
  apply("2", "1");
  Mover<LongMove>{connect()}.send({6, 600});
  EXPECT_EQ(next_of(*books), "6:600");
  for (std::uint32_t container = 1; container <= 6; ++container)
    EXPECT_EQ(earlier_reader->next(long_enough).value().as<ShortMove>().container, container);

  EXPECT_EQ(command({"stop"}).exit_code(), 0);
  for (Program* node : nodes_) node->exit_code();
  const Arguments folders{"tagwarden-data/node0", "tagwarden-data/node1", "tagwarden-data/node2"};
  for (Arguments check : {Arguments{"verify"}, Arguments{"replay"}}) {
    check.insert(check.end(), folders.begin(), folders.end());
    Program& program = start(check);
    EXPECT_EQ(program.exit_code(), 0) << program.out() << program.err();
  }
  Program& history = start({"history", folders[0], "--kind=message", "--federate=moves"});
  ASSERT_EQ(history.exit_code(), 0) << history.err();
  std::vector<json> weights;
  for (const json& line : json_lines(history.out()))
    weights.push_back(line.at("value").value("weight_kg", json{}));
  EXPECT_EQ(json(weights), json::parse("[null, 900, null, 800, 700, 600]"));
}

TEST_F(Growth, ModulesOfEarlierReleasesGetTheirOwnVersion) {
  run(1, "2", "2");
  apply("1_strict", "2_strict");
  const auto books = connect().subscribe<ShortMove>({.durable = "books"});
  const Mover<LongMove> mover{connect()};
  mover.send({1, 900});
  EXPECT_EQ(next_of(*books), "1");
  await_printed({"1:0"});
  apply("2", "1_strict");
  mover.send({2, 800});
  EXPECT_EQ(next_of(*books), "2:800");
  await_printed({"1:0", "2"});
}

TEST_F(Growth, OnlyAMessageOfSomeVersionIsTaken) {
  run(3);
  apply("2", "2");
  std::vector<std::uint64_t> refused;
  const auto publisher = connect().publisher(
      {.on_refused = [&](const MessageRefused& refusal) { refused.push_back(refusal.number); }});
  const RawPort port = publisher->raw_ports("moves").at(0);
  for (const Bytes& payload :
       {Bytes{1, 0, 0, 0}, Bytes{9, 0, 0}, Bytes{9, 0, 0, 0, 1, 5}, Bytes{2, 0, 0, 0, 0},
        Bytes{9, 0, 0, 0, 2}, Bytes{9, 0, 0, 0, 0, 0, 0}, Bytes{3, 0, 0, 0, 1, 5, 0, 0, 0}})
    publisher->send(port, {.payload = payload});
  publisher->flush();
  EXPECT_EQ(refused, (std::vector<std::uint64_t>{2, 3, 5, 6}));
  await_printed({"1:0", "2:0", "3:5"});
}

TEST_F(Growth, EndsWithOtherFieldsInOnePlaceAreNotConnected) {
  write_cluster(1);
  write("books.toml", clerk_and_printer);
  for (const char* printer : {"3", "4"}) {
    put("2", printer);
    Program& check = command({"check", "books.toml"});
    EXPECT_NE(check.exit_code(), 0);
    EXPECT_THAT(check.out() + check.err(), HasSubstr("takes Move with other fields"));
  }
}

TEST_F(Growth, AChangeKeepsThePlacesOfFieldsThatWereRolledBack) {
  run(3);
  apply("2", "2");
  const Mover<LongMove> mover{Client{{addresses_.back()}, {.timeout = long_enough}}};
  const auto books =
      Client{{addresses_.back()}, {.timeout = long_enough}}.subscribe<LongMove>({.durable = "books"});
  mover.send({1, 900});
  await_printed({"1:900"});
  write("books.toml", std::string{clerk_and_printer} +
                          "federate.second.type = \"Printer\"\nfederate.second.optional = [\"moves\"]");
  apply("1", "1", {"--stop"});
  mover.send({2, 800});
  for (const char* move : {"1:900", "2"}) EXPECT_EQ(next_of(*books), move);
  EXPECT_THAT(apply("3", "3", {}, 2), HasSubstr("field 2 was weight_kg"));
}

TEST_F(Growth, AChangeDoesNotConnectPortsWhichHaveHadOtherFields) {
  const std::string apart = R"(
module = ["clerk.so", "printer.so"]
ingress.moves = {}
federate.clerk.type = "Clerk"
federate.printer.type = "Printer"
)";
  write_cluster(1);
  put("1", "1");
  write("books.toml", apart + R"(ingress.lifts = {}
connect = [{ from = "moves", to = "clerk" }, { from = "lifts", to = "printer" }])");
  ASSERT_EQ(command({"init", "books.toml", "--start-in=0s"}).exit_code(), 0);
  nodes_.resize(1);
  run_all();
  apply("2", "3");
  apply("1", "1");
  write("books.toml",
        apart + R"(connect = [{ from = "moves", to = "clerk" }, { from = "clerk", to = "printer" }])");
  EXPECT_THAT(apply("1", "1", {"--stop"}, 2), HasSubstr("have had other fields in one place"));
}

TEST_F(Growth, AChangeGivesThePlaceOfAFieldToAnotherOnlyAsAnotherType) {
  run(1);
  write("books.toml", std::string{clerk_and_printer} + "subscriber.raw.from = \"moves\"");
  apply("2", "2");
  Mover<LongMove>{connect()}.send({1, 900});
  await_printed({"1:900"});
  apply("1", "1");
  const std::string refusal = apply("3", "3", {"--stop", "--lock-out"}, 2);
  EXPECT_THAT(refusal, HasSubstr("--drop-messages 'raw'"));
  apply("3", "3", {"--stop", "--lock-out", "--drop-messages=raw", "--drop-messages=books"});
}

TEST_F(Growth, AnotherEditNamesWhomItLocksOutAndFleetThenSaysWhy) {
  write_cluster(1);
  put("1", "1");
  write("books.toml", R"(
module = ["clerk.so"]
ingress.moves = {}
federate.clerk.type = "Clerk"
ingress.seat = { count = 3 }
federate.guard = { type = "Clerk", count = 3 }
pool.near.federates = ["seat", "guard"]
connect = [{ from = "moves", to = "clerk" }, { from = "seat", to = "guard" }]
)");
  ASSERT_EQ(command({"init", "books.toml", "--start-in=0s"}).exit_code(), 0);
  nodes_.resize(1);
  run_all();
  const Mover<ShortMove> gate{connect()};
  gate.send({1});
  const auto reader = connect().subscribe<ShortMove>({.ports = {"clerk.passed"}});
  const auto driving = connect().publisher();
  driving->take_seat("near", "AGV-1");
  const SpoolOptions parked{.file = folder_ / "spool", .port = "seat", .pool = "near", .holder = "AGV-2"};
  {
    Spool<ShortMove> spool{parked, connector()};
    spool.publish({2});
    spool.sign_off();
    spool.flush(long_enough);
  }

  EXPECT_THAT(apply("4", "1", {}, 2), HasSubstr("not live"));
  const std::string refusal = apply("4", "1", {"--stop"}, 2);
  for (const char* line : {"moves gets another type, which locks out moves (connected)",
                           "clerk.passed gets another type, which locks out a subscriber (connected)",
                           "seat gets another type, which locks out AGV-1 (connected); AGV-2 (parked)"})
    EXPECT_THAT(refusal, HasSubstr(line));
  gate.send({3});
  EXPECT_THAT(apply("4", "1", {"--stop", "--lock-out"}), HasSubstr("AGV-2 (parked)"));

  Spool<ShortMove> next_shift{parked, connector()};
  next_shift.publish({4});
  expect_throw<ClientError>([&] { gate.send({5}); }, "another type");
  std::map<std::string, std::string> refused;
  await("both refusals", [&] {
    const json fleet = output_of({"fleet", "--json", "--timeout=90s"}).at(0);
    for (const json& vehicle : fleet.at("vehicles")) {
      if (vehicle.at("state") == "refused") refused[vehicle.at("name")] = vehicle.at("refusal");
    }
    return refused.size() >= 2;
  });
  EXPECT_THAT(refused,
              testing::ElementsAre(testing::Pair("AGV-2", HasSubstr("differ at the field \"weight_kg\"")),
                                   testing::Pair("moves", HasSubstr("has other fields"))));
  apply("2", "1", {"--stop", "--lock-out"});
  next_shift.flush(long_enough);
}

TEST_F(Growth, ASpoolOutlivesItsProgramsVersionsAndWaitsForAFieldThatThePortLacks) {
  run(3);
  const Connect unplugged = []() -> Client { throw Unavailable("no radio"); };
  Spool<ShortMove>{spool(), unplugged}.publish({1});
  Spool<LongMove>{spool(), unplugged}.publish({2});
  Spool<ShortMove>{spool(), connector()}.flush(long_enough);
  Spool<LongMove>{spool(), unplugged}.publish({3, 900});

  std::atomic<bool> has_waited = false;
  SpoolOptions options = spool();
  options.on_trouble = [&](const std::string& trouble) {
    if (trouble.find("message 3 has the field \"weight_kg\"") != std::string::npos) has_waited = true;
  };
  Spool<ShortMove> rolled_back{options, connector()};
  rolled_back.publish({4});
  await("the spool's complaint", [&] { return has_waited.load(); });
  EXPECT_EQ(rolled_back.unsaved(), 2);
  apply("2", "2");
  rolled_back.flush(long_enough);
  const auto saved = connect().subscribe<LongMove>({.ports = {"moves"}, .from_start = true});
  for (const char* move : {"1", "2", "3:900", "4"}) EXPECT_EQ(next_of(*saved), move);
}

TEST_F(Growth, AReaderOfJsonThatIsBehindAChangeLosesNoField) {
  run(1);
  Program& tail = command({"tail", "--durable=books", "--count=2", "--timeout=90s"});
  Mover<ShortMove>{connect()}.send({1});
  await("the first move", [&] { return tail.out().ends_with('\n'); });
  tail.signal(SIGSTOP);
  apply("2", "2");
  Mover<LongMove>{connect()}.send({2, 900});
  await_printed({"1", "2:900"});
  write("books.toml", std::string{clerk_and_printer} +
                          "federate.second.type = \"Printer\"\nfederate.second.optional = [\"moves\"]");
  apply("2", "2", {"--stop"});
  tail.signal(SIGCONT);

  // It goes on by itself if the move had not reached it before the change.
  json last;
  if (tail.exit_code() == 0) {
    last = json_lines(tail.out()).back();
  } else {
    EXPECT_THAT(tail.err(), HasSubstr("gained a field before a change"));
    do last = output_of({"tail", "--durable=books", "--count=1", "--timeout=90s"}).at(0);
    while (last.at("value").at("container") == 1);
  }
  EXPECT_EQ(last.at("value").value("weight_kg", 0), 900);
}

TEST_F(Growth, CommandsThatSpeakJsonLearnOfFieldsWhileTheyRun) {
  run(3);
  Program& tail = command({"tail", "--durable=books", "--count=2"});
  Mover<ShortMove>{connect()}.send({1});
  await("the first move", [&] { return !tail.out().empty(); });
  apply("2", "2");
  const std::string line = R"({"container":2,"weight_kg":null,"cargo":{"owner":77,"hazard":"toxic"}})";
  write("line", line);
  EXPECT_EQ(command({"publish", "moves", "--input=line"}).exit_code(), 0);
  ASSERT_EQ(tail.exit_code(), 0) << tail.err();
  EXPECT_EQ(json_lines(tail.out()).at(1).at("value").at("cargo"), json::parse(R"({"owner":77,"hazard":1})"));
}

}  // namespace
}  // namespace tw::test
