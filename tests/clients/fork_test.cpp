#include <thread>

#include "clients/fixture.hpp"

namespace tw::test {
namespace {

using Fork = BooksTest;

/// Returns whether the child ended, and without a failure.
bool in_child(const std::function<void()>& work) {
  std::fflush(nullptr);
  const pid_t child = ::fork();
  if (child == 0) {
    ::alarm(60);
    work();
    std::fflush(nullptr);
    std::_Exit(testing::Test::HasFailure() ? 1 : 0);
  }
  int status = -1;
  ::waitpid(child, &status, 0);
  return status == 0;
}

TEST_F(Fork, WhatAChildInheritsThrowsAtOnceAndLeavesTheParentAlone) {
  launch(1);
  std::optional client = connect();
  auto publisher = client->publisher();
  const auto gate = publisher->port<Charge>("gate");
  auto books = client->subscribe<Balance>({.durable = "books"});
  charge(*publisher, 1, 1);
  EXPECT_TRUE(in_child([&] {
    expect_throw<ClientError>([&] { publisher->publish(gate, {99}); }, "fork");
    expect_throw<ClientError>([&] { publisher->flush(); }, "fork");
    expect_throw<ClientError>([&] { books->next(); }, "fork");
    expect_throw<ClientError>([&] { books->acknowledge(); }, "fork");
    expect_throw<ClientError>([&] { client->publisher(); }, "fork");
    expect_throw<ClientError>([&] { client->subscribe_raw({.ports = {"ledger"}}); }, "fork");
    client.reset();
    publisher.reset();
    books.reset();
  }));
  charge(*publisher, 2, 2);
  expect_balances(*books, 1, 2);
}

TEST_F(Fork, AChildsOwnClientWorksWhateverOtherThreadsWereDoing) {
#if defined(__SANITIZE_THREAD__) || defined(__SANITIZE_ADDRESS__)
  GTEST_SKIP() << "a sanitizer's own locks do not survive such a fork";
#endif
  create(1);
  ASSERT_EQ(command({"certify"}).exit_code(), 0);
  run_all();
  const auto call = [&] {
    const Client client{addresses_,
                        {.timeout = long_enough, .identity = folder_ / "keys/operator-admin.pem"}};
  };
  call();
  std::array<std::jthread, 3> callers;
  for (std::jthread& caller : callers) {
    caller = std::jthread{[&](const std::stop_token& stop) {
      while (!stop.stop_requested()) call();
    }};
  }
  for (int child = 0; child < 150; ++child) ASSERT_TRUE(in_child(call));
}

TEST_F(Fork, AnInheritedWatchdogDoesNotPretendToWatch) {
  std::optional<Watchdog> watchdog;
  watchdog.emplace(WatchedDevice{.period = 1h, .deadline = 1h, .has_own_watchdog = true}, [] {});
  EXPECT_TRUE(in_child([&] {
    expect_throw<ClientError>([&] { watchdog->feed(Tag{1s}, 0s); }, "fork");
    watchdog.reset();
  }));
  EXPECT_TRUE(watchdog->feed(Tag{1s}, 0s));
}

}  // namespace
}  // namespace tw::test
