// What a session counts and compares, and which tags a port takes.

#include "clients/fixture.hpp"

namespace tw::test {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::IsSubsetOf;

std::string two_gates(int second_node) {
  return fmt::format(R"(
    ingress.a = {{ pin = 0 }}
    ingress.b = {{ pin = {0} }}
    ingress.meter = {{ tags = "client", pin = {0} }}
    federate.first.type = "Ledger"
    federate.second.type = "Ledger"
    federate.metered.type = "Ledger"
    connect = [{{ from = "a", to = "first" }}, {{ from = "b", to = "second" }},
               {{ from = "meter", to = "metered" }}])",
                     second_node);
}

class Sessions : public BooksTest {
 protected:
  /// "a1" is a charge of 1 on port a. Other lines are taken as they are. Returns the lines with receipts.
  std::vector<int> publish(const std::vector<std::string>& lines, int exit_code,
                           const std::string& cause = "") {
    std::string text;
    for (const std::string& line : lines) {
      text +=
          line.front() == '{'
              ? line
              : json{{"port", line.substr(0, 1)}, {"value", {{"amount", std::stoi(line.substr(1))}}}}.dump();
      text += '\n';
    }
    write("lines", text);
    Program& program = command({"publish", "--input=lines", "--session=day", "--timeout=90s"});
    EXPECT_EQ(program.exit_code(), exit_code) << text;
    EXPECT_THAT(program.err(), HasSubstr(cause)) << text;
    std::vector<int> receipts;
    for (const json& receipt : json_lines(program.out())) receipts.push_back(receipt.at("line"));
    std::ranges::sort(receipts);
    return receipts;
  }

  void expect_order_across_ports_to_count() {
    EXPECT_THAT(publish({"a1", "b1", "b2", "a2"}, 0), ElementsAre(1, 2, 3, 4));
    EXPECT_THAT(publish({"b1", "a1", "a2", "b2"}, 1, "order"), IsEmpty());
    EXPECT_THAT(publish({"a1", "b1", "a2", "b2"}, 1, "order"), IsSubsetOf({1, 2}));
    EXPECT_THAT(publish({"a1", "b1", "b2", "a2", "b3"}, 0), ElementsAre(1, 2, 3, 4, 5));
    expect_balances(*connect().subscribe<Balance>({.ports = {"second"}, .from_start = true}), 1, 3);
  }
};

TEST_F(Sessions, SavedEarlierCountsMessagesAndNotProgress) {
  launch(1);
  Client client = connect();
  {
    const auto first = client.publisher({.session = "till"});
    const auto meter = first->port<Charge>("meter");
    first->publish(meter, {1}, Tag{1ms});
    for (const Time time : {2ms, 3ms, 4ms}) first->advance(meter, Tag{time});
    first->flush();
  }
  kill_node(0);
  run_node(0);

  // A skipped message has had its turn, and a skipped declaration is no message.
  const auto second = client.publisher({.session = "till", .on_refused = [](const MessageRefused&) {}});
  const auto meter = second->port<Charge>("meter");
  EXPECT_EQ(second->saved_earlier(meter), 1);
  second->publish(meter, {99}, Tag{1ms});
  second->advance(meter, Tag{forever - 1ns});
  second->send(meter, {.payload = to_bytes(Charge{2}), .tag = Tag{5ms}, .progress = Tag{6ms}});
  second->end_stream(meter);
  second->flush();
  const auto third = client.publisher({.session = "till"});
  EXPECT_EQ(third->saved_earlier(third->port<Charge>("meter")), 3);
}

TEST_F(Sessions, AReplayInAnotherOrderIsRefused) {
  launch(1, two_gates(0));
  publish({"a1", "a2", "a3", "a4"}, 0);
  EXPECT_THAT(publish({"a1", "a3", "a2", "a4", "a5"}, 1, "differ"), IsSubsetOf({1}));
  EXPECT_THAT(publish({"a1", "a2", "a3", "a4", "a5"}, 0), ElementsAre(1, 2, 3, 4, 5));
  expect_balances(*connect().subscribe<Balance>({.ports = {"first"}, .from_start = true}), 1, 5);
}

TEST_F(Sessions, TheOrderAcrossPortsCounts) {
  launch(1, two_gates(0));
  expect_order_across_ports_to_count();
}

TEST_F(Sessions, TheOrderAcrossShardsCounts) {
  launch(2, two_gates(1));
  expect_order_across_ports_to_count();
}

TEST_F(Sessions, ARefusedLineMayBeLeftOutThoughAnotherShardSavedLaterOnes) {
  copies_ = 1;
  launch(2, two_gates(1));
  const std::string reading = R"({"port": "meter", "tag": "1ms", "value": {"amount": 1}})";
  // The paused node refuses the second reading only when the lines after it are saved.
  write("lines", reading + "\n" + reading + R"(
    {"port": "a", "value": {"amount": 1}}
    {"port": "a", "value": {"amount": 2}})");
  nodes_[1]->signal(SIGSTOP);
  Program& first = command({"publish", "--input=lines", "--session=day", "--timeout=90s"});
  first.await_text("\"line\":4");
  nodes_[1]->signal(SIGCONT);
  ASSERT_EQ(first.exit_code(), 1);

  for (int run = 0; run < 2; ++run)
    EXPECT_THAT(publish({reading, "a1", "a2", "b1", "a3"}, 0), ElementsAre(1, 2, 3, 4, 5));
  expect_balances(*connect().subscribe<Balance>({.ports = {"first"}, .from_start = true}), 1, 3);
}

TEST_F(Sessions, ATagFarAheadIsRefusedAndSpoilsNothing) {
  launch(1);
  Client client = connect();
  const Tag unix_time{std::chrono::system_clock::now().time_since_epoch()};
  const Tag next_zone{client.now() + 15min};
  const Bytes charge = to_bytes(Charge{99});
  for (const Outgoing& wild : {Outgoing{charge, unix_time}, Outgoing{charge, next_zone},
                               Outgoing{.progress = next_zone}, Outgoing{charge, Tag{1ms}, unix_time}}) {
    const auto publisher = client.publisher({.session = "till", .replays = true});
    publisher->send(publisher->port<Charge>("meter"), wild);
    expect_throw<MessageRefused>([&] { publisher->flush(); }, "ahead of the node's clock");
  }
  const auto publisher = client.publisher({.session = "till", .replays = true});
  const auto meter = publisher->port<Charge>("meter");
  publisher->send(meter, {to_bytes(Charge{1}), Tag{1ms}, Tag{client.now() + 9min}});
  publisher->flush();
  expect_balances(*client.subscribe<Balance>({.ports = {"metered"}, .from_start = true}), 1, 1);
}

TEST_F(Sessions, APortMayLetTagsGoFurtherAhead) {
  launch(1, R"(ingress.meter = { tags = "client", max_ahead = "48h" }
               federate.metered.type = "Ledger"
               connect = [{ from = "meter", to = "metered" }])");
  const auto publisher = connect().publisher();
  const auto meter = publisher->port<Charge>("meter");
  publisher->wait_saved(publisher->publish(meter, {1}, Tag{47h}));
  publisher->publish(meter, {2}, Tag{49h});
  expect_throw<MessageRefused>([&] { publisher->flush(); }, "the max_ahead of meter is 172800s");
}

TEST_F(Sessions, ADriverGoesOnOnceItsPortIsReadmitted) {
  launch(1, R"(ingress.gate = { driver = "Till", params.last = 1000000, pin = 0 }
               federate.ledger.type = "Ledger"
               subscriber.books.from = "ledger.balance"
               connect = [{ from = "gate.out", to = "ledger" }])");
  Client client = connect();
  expect_balances(*client.subscribe<Balance>({.durable = "books"}), 1, 10);
  ASSERT_EQ(command({"force-off", "gate"}).exit_code(), 0);
  nodes_[0]->await_text("the driver of gate failed");
  const Time forced_off_by = client.now() + 1s;
  ASSERT_EQ(command({"readmit", "gate"}).exit_code(), 0);
  const auto books = client.subscribe<Balance>({.durable = "books"});
  for (Time reached{}; reached <= forced_off_by;) {
    const auto balance = books->next(60s);
    ASSERT_TRUE(balance);
    reached = balance.value().tag.time;
  }
}

TEST_F(Sessions, ADriverThatWasQuietWhileItsPortWasOffLosesNothing) {
  launch(1, R"(ingress.gate = { driver = "Turnstile", pin = 0 }
               federate.ledger.type = "Ledger"
               connect = [{ from = "gate.out", to = "ledger" }])");
  const auto balances = connect().subscribe<Balance>({.ports = {"ledger"}, .from_start = true});
  write("turn-1", "");
  expect_balances(*balances, 1, 1);
  ASSERT_EQ(command({"force-off", "gate"}).exit_code(), 0);
  ASSERT_EQ(command({"readmit", "gate"}).exit_code(), 0);
  write("turn-2", "");
  write("turn-3", "");
  expect_balances(*balances, 2, 3);
}

TEST_F(Sessions, ADriversTagFarAheadIsRefused) {
  launch(1, R"(ingress.meter = { driver = "SlippedMeter", tags = "client", pin = 0 }
               federate.metered.type = "Ledger"
               connect = [{ from = "meter", to = "metered" }])");
  expect_balances(*connect().subscribe<Balance>({.ports = {"metered"}, .from_start = true}), 1, 2);
  EXPECT_THAT(nodes_[0]->err(), HasSubstr("ahead of the node's clock"));
}

}  // namespace
}  // namespace tw::test
