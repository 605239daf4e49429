// One node's clock is wrong, and the client's is right.

#include "clients/fixture.hpp"

namespace tw::test {
namespace {

using NodeClocks = BooksTest;

TEST_F(NodeClocks, ANewClientDoesNotTakeItsTimeFromOneFarOffNode) {
  launch(3);
  kill_node(0);
  command({"node", "books.toml", "--name=node0", "--no-realtime", "--fault=at=0s,node=0,skew=120s"})
      .await_text("ready on");
  const Client client{{addresses_[0]}, {.timeout = long_enough}};
  const Time now = client.now();
  EXPECT_LE(now, std::chrono::system_clock::now() - client.origin() + 60s);
}

}  // namespace
}  // namespace tw::test
