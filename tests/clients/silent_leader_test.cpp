#include "clients/fixture.hpp"

namespace tw::test {
namespace {

using SilentLeader = BooksTest;

TEST_F(SilentLeader, ASubscribersTimeoutCountsWhileTheConnectionStands) {
  launch(1);
  Client client = connect(4s);
  const auto books = client.subscribe<Balance>({.durable = "books"});
  nodes_[0]->signal(SIGSTOP);
  EXPECT_THROW(books->next(12s), Unavailable);
  nodes_[0]->signal(SIGCONT);
}

}  // namespace
}  // namespace tw::test
