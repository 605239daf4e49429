#pragma once

// Failures close together, while a client goes on charging.

#include <future>

#include "clients/fixture.hpp"

namespace tw::test {

class SecondFailureTest : public BooksTest {
 protected:
  [[nodiscard]] fs::path data(const std::string& node) const { return folder_ / "tagwarden-data" / node; }

  /// Charges are under way throughout, and more follow. Each must be booked once, in order.
  void expect_exact_books_through(const std::function<void()>& faults) {
    Client client = connect();
    const auto publisher = client.publisher();
    charge(*publisher, 1, 10);
    // A copy that has yet to join would be a third failure.
    await("every copy", [&] { return copies_are_current(); });
    std::atomic<bool> are_over = false;
    auto charged = std::async(std::launch::async, [&] {
      std::int64_t last = 10;
      for (; !are_over; last += 10) charge(*publisher, last + 1, last + 10);
      charge(*publisher, last + 1, last + 10);
      return last + 10;
    });
    EXPECT_NO_THROW(faults());
    are_over = true;
    const std::int64_t last = charged.get();
    expect_balances(*client.subscribe<Balance>({.durable = "books"}), 1, last);
  }

  void kill_all() {
    for (Program* node : nodes_) node->signal(SIGKILL);
    for (Program* node : nodes_) node->exit_code();
  }

  bool copies_are_current() {
    Program& status = command({"status", "--json"});
    return status.exit_code() != 1 && !status.out().empty() &&
           json::parse(status.out()).value("copies_current", false);
  }

  void await_report(const std::string& text) {
    await(text, [&] {
      Program& status = command({"status"});
      status.exit_code();
      return status.out().find(text) != std::string::npos;
    });
  }

  /// All lose power, and the first few stay dead.
  void cut_power(NodeId dead) {
    kill_all();
    for (NodeId node = 0; node < nodes_.size(); ++node) lose_boot_marks(node);
    for (NodeId node = dead; node < nodes_.size(); ++node) run_node(node);
  }
};

}  // namespace tw::test
