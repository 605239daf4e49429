#include <poll.h>
#include <sys/fsuid.h>

#include <future>

#include "client/stop.hpp"
#include "clients/fixture.hpp"

namespace tw::test {
namespace {

using testing::ElementsAre;

class Commands : public BooksTest {
 protected:
  Program& publish(std::string_view input, Arguments options) {
    const std::string file = fmt::format("input{}.jsonl", programs_.size());
    write(file, input);
    options.insert(options.begin(), {"publish", "--input=" + file});
    return command(options);
  }

  void expect_bad_input(std::string_view input, const Arguments& options, const std::string& cause) {
    Program& program = publish(input, options);
    EXPECT_EQ(program.exit_code(), 1);
    EXPECT_THAT(program.err(), HasSubstr(cause));
  }
};

std::vector<json> column(const std::vector<json>& lines, const std::string& pointer) {
  std::vector<json> values;
  values.reserve(lines.size());
  for (const json& line : lines) values.push_back(line.at(json::json_pointer{pointer}));
  return values;
}

constexpr std::string_view two_charges = "{\"amount\": 1}\n{\"amount\": 2}\n";

TEST_F(Commands, PublishingAgainMakesNoDuplicate) {
  launch(1);
  Program& first = publish("\xEF\xBB\xBF{\"amount\": 1}\r\n\r\n  \n{\"amount\": 2}", {"gate", "--session=a"});
  ASSERT_EQ(first.exit_code(), 0);
  EXPECT_THAT(column(json_lines(first.out()), "/line"), ElementsAre(1, 4));
  Program& again = publish(std::string{two_charges} + "{\"amount\": 3}\n", {"gate", "--session=a"});
  ASSERT_EQ(again.exit_code(), 0);
  EXPECT_THAT(column(json_lines(again.out()), "/earlier"), ElementsAre(true, true, false));

  const std::vector<json> all = output_of({"tail", "ledger", "--from-start", "--count=3"});
  EXPECT_THAT(column(all, "/value/total"), ElementsAre(1, 3, 6));
  EXPECT_THAT(output_of({"tail", "ledger", "--cursor", all.at(0)["cursor"], "--count=2"}),
              ElementsAre(all[1], all[2]));
  EXPECT_THAT(output_of({"tail", "--durable=books", "--count=2"}), ElementsAre(all[0], all[1]));
  EXPECT_THAT(output_of({"tail", "--durable=books", "--count=1"}), ElementsAre(all[2]));
}

TEST_F(Commands, OtherInputUnderAnOldSessionNameIsRefused) {
  launch(1);
  ASSERT_EQ(publish(two_charges, {"gate", "--session=a"}).exit_code(), 0);
  kill_node(0);
  run_node(0);
  await_health();
  const Arguments again{"gate", "--session=a"};
  expect_bad_input("{\"amount\": 99}\n", again, "for gate differ from the 2");
  EXPECT_EQ(programs_.back().out(), "");
  expect_bad_input("{\"amount\": 1}\n{\"amount\": 99}\n{\"amount\": 99}\n", again, "for gate differ");
  ASSERT_EQ(publish(std::string{two_charges} + "{\"amount\": 3}\n", again).exit_code(), 0);
  expect_balances(*connect().subscribe<Balance>({.durable = "books"}), 1, 3);
}

TEST_F(Commands, OnlyLinesThatAreFoundEqualToTheSavedOnesGetReceipts) {
  launch(1);
  const auto charges = [](std::initializer_list<int> amounts) {
    std::string lines;
    for (const int amount : amounts) lines += json{{"amount", amount}}.dump() + '\n';
    return lines;
  };
  const Arguments options{"gate", "--session=a"};
  ASSERT_EQ(publish(charges({1, 2, 3, 4}), options).exit_code(), 0);
  for (const auto& [input, cause] : {std::pair{charges({1, 99, 3, 4, 5}), "for gate differ"},
                                     {charges({1, 99, 3}), "only 3 have come again"},
                                     {charges({1, 99}) + "nonsense\n", "line 3"}}) {
    expect_bad_input(input, options, cause);
    EXPECT_THAT(column(json_lines(programs_.back().out()), "/line"), testing::Each(1)) << cause;
  }
  Program& whole = publish(charges({1, 2, 3, 4, 5}), options);
  ASSERT_EQ(whole.exit_code(), 0);
  EXPECT_THAT(column(json_lines(whole.out()), "/line"), ElementsAre(1, 2, 3, 4, 5));
  expect_balances(*connect().subscribe<Balance>({.durable = "books"}), 1, 5);
}

TEST_F(Commands, ADurableTailKeepsWhatItsPipeWasNotReadFor) {
  launch(1);
  ASSERT_EQ(publish(two_charges, {"gate"}).exit_code(), 0);
  namespace process = boost::process;
  process::pipe unread;
  ::fcntl(unread.native_source(), F_SETFD, FD_CLOEXEC);
  process::child tail(TAGWARDEN, "tail", "--durable=books", "--count=2", "--cluster=cluster.toml",
                      process::start_dir = folder_.string(), process::std_out > unread);
  pollfd filled{.fd = unread.native_source(), .events = POLLIN};
  await("a line", [&] { return ::poll(&filled, 1, 0) == 1; });
  unread.close();
  tail.wait();
  EXPECT_NE(tail.exit_code(), 0);
  EXPECT_THAT(column(output_of({"tail", "--durable=books", "--count=2"}), "/value/total"), ElementsAre(1, 3));
}

TEST_F(Commands, OutputThatCannotBeWrittenIsAFailure) {
  launch(1);
  namespace process = boost::process;
  process::child status(TAGWARDEN, "status", "--cluster=cluster.toml", process::start_dir = folder_.string(),
                        process::std_out > "/dev/full");
  status.wait();
  EXPECT_EQ(status.exit_code(), 1);
}

TEST_F(Commands, ANodeWithoutKeysAnswersNoOtherUser) {
  launch(1);
  // A new socket belongs to this thread's file system user, and so do those of the threads that it starts.
  constexpr uid_t nobody = 65'534;
  const uid_t self = ::setfsuid(nobody);
  if (::setfsuid(nobody) != nobody || self == nobody) GTEST_SKIP() << "only root can act as another user";
  expect_throw<ClientError>([&] { std::ignore = connect(5s); }, "only its own user");
  ::setfsuid(self);
  EXPECT_EQ(command({"status"}).exit_code(), 0);
}

TEST_F(Commands, LinesMayCarryTagsAndProgress) {
  launch(1);
  Program& program = publish(R"({"port": "meter", "tag": "1ms+2", "value": {"amount": 1}}
    {"port": "meter", "tag": {"time_ns": 2000000}, "value": {"amount": 2}, "progress": "5 ms"}
    {"port": "meter", "tag": "4ms", "value": {"amount": 99}}
    {"port": "meter", "tag": "6ms", "value": {"amount": 99}})",
                             {});
  EXPECT_EQ(program.exit_code(), 1);
  EXPECT_THAT(program.err(), HasSubstr("line 3: refused: tag 4ms is behind"));
  EXPECT_THAT(column(json_lines(program.out()), "/line"), ElementsAre(1, 2));
  EXPECT_THAT(column(output_of({"tail", "metered", "--from-start", "--count=2"}), "/id"),
              ElementsAre("metered.balance@1000000+2", "metered.balance@2000000+0"));
}

TEST_F(Commands, ABadLineIsNamedAndThoseBeforeItAreSaved) {
  launch(1);
  expect_bad_input("{\"amount\": 1}\n{\"amount\": \"two\"}\n{\"amount\": 99}\n", {"gate"}, "line 2: ");
  expect_bad_input(R"({"amount": 1.5})", {"gate"}, "amount");
  expect_bad_input("\n{\"amount\": 1", {"gate"}, "line 2: not JSON");
  expect_bad_input(std::string(1'000'000, '['), {"gate"}, "nested");
  expect_bad_input(json{{"amount", 99}, {"note", std::string(max_payload_bytes, 'x')}}.dump(), {"gate"},
                   "over the limit");
  expect_bad_input(two_charges, {"gaet"}, "did you mean \"gate\"");
  expect_bad_input(two_charges, {"meter"}, "needs tags");
  expect_bad_input(two_charges, {}, "names no port");
  expect_bad_input(R"({"port": "gate", "valeu": 1})", {}, "did you mean \"value\"");
  expect_bad_input(R"({"port": "meter", "progress": -1})", {}, "field \"progress\"");
  expect_bad_input("[\n{\"amount\": 99}\n]", {"gate"}, "one whole value");
  EXPECT_EQ(publish(R"({"amount": 2.0})", {"gate"}).exit_code(), 0);
  expect_balances(*connect().subscribe<Balance>({.durable = "books"}), 1, 2);
}

TEST_F(Commands, WithNoNodeEachSaysWhereItLooked) {
  create(1);
  for (const Arguments& words : {Arguments{"status"},
                                 {"tail", "ledger"},
                                 {"publish", "gate"},
                                 {"release", "ledger"},
                                 {"stop"},
                                 {"why", "ledger"},
                                 {"drain", "node0"},
                                 {"restart"}}) {
    Arguments arguments = words;
    arguments.emplace_back("--timeout=100ms");
    Program& program = command(arguments);
    EXPECT_EQ(program.exit_code(), 2);
    EXPECT_THAT(program.err(), HasSubstr("no node answers (" + addresses_[0]));
  }
}

TEST_F(Commands, TailEndsWhenTheFederationStops) {
  launch(3);
  Program& tail = command({"tail", "ledger"});
  tail.await_text("reading from");
  ASSERT_EQ(publish(two_charges, {"gate"}).exit_code(), 0);
  EXPECT_EQ(output_of({"stop", "--json", "--timeout=90s"}).at(0)["result"], "stopped");
  EXPECT_EQ(tail.exit_code(), 0);
  EXPECT_THAT(column(json_lines(tail.out()), "/value/total"), ElementsAre(1, 3));
  for (Program* node : nodes_) EXPECT_EQ(node->exit_code(), 0);
}

TEST_F(Commands, TwoStopsAtOnceAgree) {
  launch(3);
  // Only a tag that some federate has worked past is refused.
  ASSERT_EQ(publish(two_charges, {"gate"}).exit_code(), 0);
  expect_balances(*connect().subscribe<Balance>({.durable = "books"}), 1, 2);
  const auto stop = [&](std::optional<Tag> at) {
    return client::stop_federation(addresses_, {.at = at, .timeout = long_enough, .exit_nodes = false});
  };
  auto passed = std::async(std::launch::async, stop, Tag{1ms});
  const client::StopResult soon = stop(std::nullopt);
  EXPECT_TRUE(soon.complete());
  const client::StopResult later = passed.get();
  EXPECT_TRUE(later.complete());
  EXPECT_GT(later.tag, Tag{1ms});
  EXPECT_EQ(stop(std::nullopt).tag, std::max(soon.tag, later.tag));
}

TEST_F(Commands, AnUnreachableShardSuspendsTheStop) {
  launch(2, R"(
    [ingress.gate]
    pin = 1
    copies = 1
    [federate.ledger]
    type = "Ledger"
    pin = 0
    copies = 1
    [[connect]]
    from = "gate"
    to = "ledger"
  )");
  kill_node(1);
  const json status = output_of({"status", "--json"}, 2).at(0);
  EXPECT_THAT(column(status["nodes"], "/up"), ElementsAre(true, false));
  const json stop = output_of({"stop", "--json", "--timeout=2s"}, 2).at(0);
  EXPECT_EQ(stop["result"], "suspended");
  EXPECT_THAT(stop["obstacles"].dump(), HasSubstr("node1: Connection refused"));
  EXPECT_EQ(nodes_[0]->exit_code(), 0);

  run_all();
  ASSERT_EQ(publish(two_charges, {"gate"}).exit_code(), 0);
  EXPECT_THAT(column(output_of({"tail", "ledger", "--from-start", "--count=2"}), "/value/total"),
              ElementsAre(1, 3));
}

TEST_F(Commands, ASilentClientIsNamedUntilItEndsItsStream) {
  launch(1, metered_clerk);
  EXPECT_THAT(output_of({"status", "--json", "--copies"}).at(0).dump(), HasSubstr("meter"));
  Program& stop = command({"stop", "--timeout=2s"});
  EXPECT_EQ(stop.exit_code(), 0);
  EXPECT_THAT(stop.out(), HasSubstr("clerk holds 0s, waiting for meter"));
  EXPECT_EQ(nodes_[0]->exit_code(), 0);

  run_all();
  EXPECT_EQ(publish(R"({"port": "meter", "end": true})", {}).exit_code(), 0);
  EXPECT_EQ(command({"stop", "--timeout=90s"}).exit_code(), 0);
}

TEST_F(Commands, StatusSaysWhichNodeIsSafeToRestart) {
  launch(3);
  const auto safe = [&] {
    Program& status = command({"status", "--json"});
    status.exit_code();
    return column(json::parse(status.out())["nodes"], "/safe_to_restart");
  };
  await("three safe nodes", [&] { return safe() == std::vector<json>(3, true); });
  kill_node(1);
  // The dead node's own answer may change back, whenever a live copy falls behind for a moment.
  await("the dead node's shard to have a leader", [&] {
    const std::vector<json> shown = safe();
    EXPECT_THAT(shown, ElementsAre(false, testing::_, false));
    return shown.at(1) == true;
  });
}

TEST_F(Commands, StatusNamesTheNodeThatARestartedOneWaitsFor) {
  launch(3);
  await("a healthy federation", [&] { return command({"status"}).exit_code() == 0; });
  kill_node(2);
  kill_node(1);
  lose_boot_marks(1);
  run_node(1);
  std::string shown;
  await("node1 to wait for node2 alone", [&] {
    Program& status = command({"status"});
    status.exit_code();
    shown = status.out();
    return shown.find("waiting to hear from node2, or for an operator") != std::string::npos;
  });
  EXPECT_THAT(shown, testing::Not(testing::ContainsRegex(" up [^\n]* yes\n")));
}

TEST_F(Commands, AQuarantinedFederateIsShownAndReleased) {
  write("bug", "");
  launch(3);
  Program& needless = command({"release", "ledger", "--timeout=90s"});
  EXPECT_EQ(needless.exit_code(), 1);
  EXPECT_THAT(needless.err(), HasSubstr("not in quarantine"));

  ASSERT_EQ(publish("{\"amount\": 1}\n{\"amount\": 2, \"note\": \"poison\"}\n{\"amount\": 3}", {"gate"})
                .exit_code(),
            0);
  await("the quarantine", [&] {
    Program& status = command({"status"});
    return status.exit_code() == 2 && status.out().find("QUARANTINED: ledger") != std::string::npos;
  });
  fs::remove(folder_ / "bug");
  Program& release = command({"release", "ledger", "--timeout=90s"});
  EXPECT_EQ(release.exit_code(), 0) << release.err();
  expect_balances(*connect().subscribe<Balance>({.durable = "books"}), 1, 3);
}

}  // namespace
}  // namespace tw::test
