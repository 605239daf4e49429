#include "clients/fixture.hpp"

namespace tw::test {
namespace {

using Takeover = BooksTest;

TEST_F(Takeover, APublisherThatSleptThroughAClosingSavesNothing) {
  launch(3, R"(ingress.a = {}
               ingress.b = { pin = 1 }
               federate.first.type = "Ledger"
               federate.second.type = "Ledger"
               connect = [{ from = "a", to = "first" }, { from = "b", to = "second" }])");
  kill_node(1);
  write("lines", R"({"port": "b", "value": {"amount": 1}}
                    {"port": "a", "value": {"amount": 1}})");
  Program& older = command({"publish", "--input=lines", "--session=day", "--timeout=90s"});
  older.await_text("\"line\":2");
  older.signal(SIGSTOP);
  run_node(1);

  Client client = connect();
  const auto newer = client.publisher({.session = "day"});
  newer->publish(newer->port<Charge>("b"), {1});
  newer->close_session();
  older.signal(SIGCONT);
  EXPECT_EQ(older.exit_code(), 1);
  const auto later = client.publisher();
  later->wait_saved(later->publish(later->port<Charge>("b"), {2}));
  expect_balances(*client.subscribe<Balance>({.ports = {"second"}, .from_start = true}), 1, 2);
}

}  // namespace
}  // namespace tw::test
