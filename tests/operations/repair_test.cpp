// A node is lost, and no operator comes.

#include "clients/fixture.hpp"
#include "storage/log_reader.hpp"

namespace tw::test {
namespace {

constexpr std::string_view one_ledger = R"(
ingress.gate = {}
federate.ledger.type = "Ledger"
connect = [{ from = "gate", to = "ledger" }]
together = [{ federates = ["gate", "ledger"] }]
subscriber.books.from = "ledger.balance"
)";

class LostNode : public BooksTest {
 protected:
  [[nodiscard]] Places places_on(NodeId node) const {
    return storage::LogReader{folder_ / fmt::format("tagwarden-data/node{}/shard-0", node)}.ballot().places;
  }
};

TEST_F(LostNode, ASecondRestartsAndTheFirstReturns) {
  launch(3, one_ledger);
  charge(*connect().publisher(), 1, 3);
  kill_node(2);
  await("a vacancy", [&] { return places_on(0)[2].stage == Place::Stage::vacant; });
  kill_node(1);
  run_node(1);
  charge(*connect().publisher(), 4, 6);
  run_node(2);
  await_health();
  kill_node(0);
  charge(*connect().publisher(), 7, 9);
  Client client = connect();
  expect_balances(*client.subscribe<Balance>({.durable = "books"}), 1, 9);
}

}  // namespace
}  // namespace tw::test
