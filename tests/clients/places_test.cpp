// A subscriber's place moves only past what its reader has had.

#include <sys/socket.h>

#include "clients/fixture.hpp"

namespace tw::test {
namespace {

namespace process = boost::process;

using Places = BooksTest;

TEST_F(Places, TailKeepsWhatItsSocketWasNotReadFor) {
  launch(1);
  charge(*connect().publisher(), 1, 2);
  std::array<int, 2> ends{};
  ASSERT_EQ(::socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, ends.data()), 0);
  process::pipe unread{ends[0], ends[1]};
  process::child tail(TAGWARDEN, "tail", "--durable=books", "--count=2", "--cluster=cluster.toml",
                      process::start_dir = folder_.string(), process::std_out > unread);
  pollfd filled{.fd = ends[0], .events = POLLIN};
  await("a line", [&] { return ::poll(&filled, 1, 0) == 1; });
  unread.close();
  tail.wait();
  ASSERT_NE(tail.exit_code(), 0);
  expect_balances(*connect().subscribe<Balance>({.durable = "books"}), 1, 2);
}

TEST_F(Places, TailDoesNotAppendToATornLine) {
  launch(1);
  charge(*connect().publisher(), 1, 2);
  const std::string stump = R"({"id":"led)";
  write("lines", stump);
  for (int run = 0; run < 2; ++run) {
    next_wrapper_ = {"sh", "-c", R"("$0" "$@" >> lines)"};
    ASSERT_EQ(command({"tail", "--durable=books", "--count=1"}).exit_code(), 0);
  }
  const std::string text = read_text(folder_ / "lines");
  ASSERT_THAT(text, testing::StartsWith(stump + '\n'));
  EXPECT_EQ(json_lines(text.substr(stump.size() + 1)).size(), 2U);
}

TEST_F(Places, ACursorFromTheStartNamesARealPlaceAfterARestart) {
  launch(3, R"(retention.replay_window = "3s"
               ingress.gate.pin = 0
               federate.ledger.type = "Ledger"
               connect = [{ from = "gate", to = "ledger" }])");
  const SubscriptionOptions oldest{.ports = {"gate.out"}, .from_start = true};
  Client client = connect();
  const std::string start = client.subscribe_raw(oldest)->cursor();
  const auto publisher = client.publisher();
  const auto gate = publisher->port<Charge>("gate");
  await("the log to be trimmed", [&] {
    publisher->wait_saved(publisher->publish(gate, {1, std::string(20'000, 'x')}));
    return client.subscribe_raw(oldest)->cursor() != start;
  });
  kill_node(0);
  run_node(0);
  const std::string cursor = client.subscribe_raw(oldest)->cursor();
  EXPECT_THAT(cursor, testing::Not(testing::EndsWith("-0.0")));
  const std::string placeholder = cursor.substr(0, cursor.find('-')) + "-0.0";
  expect_throw<ClientError>([&] { client.subscribe_raw({.ports = oldest.ports, .cursor = placeholder}); },
                            "could be missed");
}

}  // namespace
}  // namespace tw::test
