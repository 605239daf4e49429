#include "clients/fixture.hpp"

namespace tw::test {
namespace {

using CutRestore = BooksTest;

TEST_F(CutRestore, LeavesAFolderInWhichNothingStarts) {
  launch(3);
  ASSERT_EQ(command({"backup", "monday", "--timeout=90s"}).exit_code(), 0);
  ASSERT_EQ(start({"restore", "monday", "books.toml", "--out=restored/change.pack"}).exit_code(), 0);
  expect_refusal({"init", "books.toml", "--cluster=cluster.toml", "--data=restored"}, "was cut short");
  const Arguments up{"up", "books.toml", "--data=restored", "--no-realtime", "--for=1ms"};
  expect_refusal(up, "was cut short");
  ASSERT_EQ(
      start({"change", "install", "restored/change.pack", "--data=restored", "--name=node0"}).exit_code(), 0);
  expect_refusal(up, "was cut short");
}

}  // namespace
}  // namespace tw::test
