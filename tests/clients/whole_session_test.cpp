// A session is one thing, whichever shards its ports are on.

#include "clients/fixture.hpp"

namespace tw::test {
namespace {

class WholeSession : public BooksTest {
 protected:
  WholeSession() {
    launch(2, R"(
      ingress.a = { pin = 0, tags = "client" }
      ingress.b = { pin = 1, tags = "client" }
      ingress.c = { pin = 1, tags = "client" }
      federate.first.type = "Ledger"
      federate.second.type = "Ledger"
      federate.third.type = "Ledger"
      connect = [{ from = "a", to = "first" }, { from = "b", to = "second" }, { from = "c", to = "third" }])");
    client_ = connect();
  }

  std::unique_ptr<Publisher> publisher(bool replays = false) {
    return client_->publisher({.session = "day", .replays = replays});
  }

  /// "a1" is a charge of 1 on port a, at 1 ms.
  static void send(Publisher& publisher, const std::vector<std::string>& items) {
    for (const std::string& item : items) {
      const std::int64_t amount = std::stoi(item.substr(1));
      publisher.publish(publisher.port<Charge>(item.substr(0, 1)), {amount}, Tag{amount * 1ms});
    }
  }

  static void save(Publisher& publisher, const std::vector<std::string>& items) {
    send(publisher, items);
    publisher.flush();
  }

  static std::string line_of(const std::string& item) {
    return fmt::format(R"({{"port": "{0}", "tag": "{1}ms", "value": {{"amount": {1}}}}})", item[0],
                       item.substr(1)) +
           '\n';
  }

  void expect_publish(const std::vector<std::string>& items, int exit_code, const std::string& cause = "") {
    std::string text;
    for (const std::string& item : items) text += line_of(item);
    write("lines", text);
    Program& program = command({"publish", "--input=lines", "--session=day", "--timeout=90s"});
    EXPECT_EQ(program.exit_code(), exit_code) << text;
    EXPECT_THAT(program.err(), HasSubstr(cause)) << text;
  }

  std::uint64_t saved_on(const std::string& port) {
    const auto asker = publisher();
    return asker->saved_earlier(asker->port<Charge>(port));
  }

  std::optional<Client> client_;
};

TEST_F(WholeSession, ClosingForgetsItEverywhere) {
  save(*publisher(), {"a1", "b1"});
  publisher()->close_session();
  EXPECT_EQ(saved_on("a") + saved_on("b"), 0U);
}

TEST_F(WholeSession, AChangeKeepsItWhole) {
  save(*publisher(), {"a1", "b1"});
  const auto last = client_->publisher({.session = "night"});
  for (const char* port : {"a", "b", "c"}) last->end_stream(last->port<Charge>(port));
  last->flush();
  ASSERT_EQ(command({"stop", "--timeout=90s"}).exit_code(), 0);
  for (Program* node : nodes_) node->exit_code();
  write("books.toml", read_text(folder_ / "books.toml") + "\nsubscriber.books.from = \"first.balance\"\n");
  Program& change = command({"change", "books.toml"});
  ASSERT_EQ(change.exit_code(), 0) << change.out();
  run_all();
  client_ = connect();
  client_->publisher({.session = "night"})->close_session();
  const auto night = client_->publisher({.session = "night"});
  EXPECT_FALSE(night->used_earlier(night->port<Charge>("a")) ||
               night->used_earlier(night->port<Charge>("b")));
  EXPECT_EQ(saved_on("a") + saved_on("b"), 2U);
}

TEST_F(WholeSession, AnOlderPublisherIsRefusedOnAShardThatIsNewToIt) {
  const auto older = publisher();
  save(*older, {"a1"});
  const auto newer = publisher();
  save(*newer, {"b1"});
  expect_throw<ClientError>([&] { save(*older, {"b9"}); }, "another client has opened");
  save(*newer, {"a2", "b2"});
  EXPECT_EQ(saved_on("b"), 2U);
}

TEST_F(WholeSession, AReplayThatLeavesAPortOutFailsAndSavesNothing) {
  expect_publish({"a1", "b1", "b2"}, 0);
  expect_publish({"a1"}, 1, "more lines than this input");
  expect_publish({"a1", "b1"}, 1, "New input needs");
  expect_publish({}, 1, "more lines than this input");
  expect_publish({"a1", "c1", "c2"}, 1, "New input needs");
  expect_publish({"a1", "b1", "b2", "a2"}, 0);
  EXPECT_EQ(saved_on("c"), 0U);
}

TEST_F(WholeSession, NewMessagesThatAFailedReplayNeverSentAreNotSaved) {
  save(*publisher(true), {"b1"});
  const auto replay = publisher(true);
  expect_throw<ClientError>(
      [&] {
        replay->together([&] { send(*replay, {"c1", "c2", "b1"}); });
        replay->wait_saved(1);
      },
      "order");
  EXPECT_EQ(replay->saved(), 0U);
  EXPECT_EQ(saved_on("c"), 0U);
}

TEST_F(WholeSession, NewMessagesAmongSavedOnesWaitForTheRestOutsideTheWindow) {
  const auto first = publisher(true);
  save(*first, {"a1"});
  const std::array ports{first->port<Charge>("a"), first->port<Charge>("b")};
  first->saved_earlier(ports[1]);
  first->together([&] {
    // The first is refused, which leaves a gap in the saved numbers.
    for (const int port : {0, 0, 0, 1}) first->publish(ports.at(port), {1}, Tag{1ms});
  });
  expect_throw<MessageRefused>([&] { first->flush(); }, "behind");
  const auto replay = client_->publisher({.session = "day", .replays = true, .window_bytes = 1});
  send(*replay, {"a1", "a2", "a3", "a4"});
  expect_throw<ReplayIncomplete>([&] { replay->flush(); }, "only 0 have come again");
  EXPECT_EQ(replay->saved(), 1U);
  save(*replay, {"b1"});
  EXPECT_TRUE(replay->replay_confirmed());
  EXPECT_EQ(saved_on("a"), 4U);
}

TEST_F(WholeSession, TheFirstRefusalIsTheOneThatIsNamed) {
  for (const auto& [first, second] : {std::pair{"a", "b"}, std::pair{"b", "a"}}) {
    const auto both = client_->publisher();
    const std::array ports{both->port<Charge>(first), both->port<Charge>(second)};
    for (const Port<Charge>& port : ports) both->saved_earlier(port);
    both->together([&] {
      for (const Port<Charge>& port : ports) both->publish(port, {1}, Tag{100h});
    });
    EXPECT_THAT([&] { both->flush(); },
                testing::Throws<MessageRefused>(testing::Field(&MessageRefused::number, 1U)));
  }
}

TEST_F(WholeSession, PublishTellsOfARefusalWhileItWaitsForInput) {
  ASSERT_EQ(::mkfifo((folder_ / "feed").c_str(), 0600), 0);
  Program& program = command({"publish", "--input=feed", "--timeout=90s"});
  std::ofstream feed{folder_ / "feed"};
  feed << line_of("a2") << line_of("a1") << std::flush;
  EXPECT_EQ(program.exit_code(), 1);
  EXPECT_THAT(program.err(), HasSubstr("line 2: refused"));
}

}  // namespace
}  // namespace tw::test
