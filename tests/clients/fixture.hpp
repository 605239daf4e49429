#pragma once

// A federation of ledgers on real node processes.

#include <nlohmann/json.hpp>

#include "clients/module/books.hpp"
#include "config/load.hpp"
#include "folder/boot_marks.hpp"
#include "launch/reserved_port.hpp"
#include "process/harness.hpp"
#include "tagwarden/client.hpp"

namespace tw::test {

using namespace std::chrono_literals;
using nlohmann::json;
using testing::HasSubstr;

inline constexpr Duration long_enough = 90s;

inline constexpr std::string_view two_ledgers = R"(
[ingress.gate]
[federate.ledger]
type = "Ledger"
[[connect]]
from = "gate"
to = "ledger"
apart = true

[ingress.meter]
tags = "client"
[federate.metered]
type = "Ledger"
[[connect]]
from = "meter"
to = "metered"

[subscriber.books]
from = "ledger.balance"
)";

inline constexpr std::string_view metered_clerk = R"(
[ingress.meter]
tags = "client"
[federate.clerk]
type = "Clerk"
[[connect]]
from = "meter"
to = "clerk"
)";

inline std::vector<json> json_lines(const std::string& text) {
  std::vector<json> lines;
  std::istringstream in{text};
  for (std::string line; std::getline(in, line);) lines.push_back(json::parse(line));
  return lines;
}

inline void charge(Publisher& publisher, std::int64_t first, std::int64_t last) {
  const auto gate = publisher.port<Charge>("gate");
  for (std::int64_t amount = first; amount <= last; ++amount) publisher.publish(gate, {amount});
  publisher.flush();
}

class BooksTest : public ProcessTest {
 protected:
  /// Writes a cluster file with free ports.
  Cluster write_cluster(std::uint32_t nodes) {
    Cluster cluster = config::local_cluster(nodes);
    cluster.copies = copies_;
    for (NodeSpec& node : cluster.nodes) {
      node.host = host_;
      node.port = ports_.emplace_back(io_).number();
      addresses_.push_back(fmt::format("{}:{}", node.host, node.port));
    }
    write("cluster.toml", config::cluster_file_text(cluster));
    return cluster;
  }

  void create(std::uint32_t nodes, std::string_view federation = two_ledgers) {
    write_cluster(nodes);
    write("books.toml", fmt::format("module = \"{}\"\n{}", module_, federation));
    Program& init = start({"init", "books.toml", "--cluster=cluster.toml", "--start-in=" + start_in_});
    if (init.exit_code() != 0) throw std::runtime_error(init.err());
    nodes_.resize(nodes);
  }

  void launch(std::uint32_t nodes, std::string_view federation = two_ledgers) {
    create(nodes, federation);
    run_all();
  }

  void run_node(NodeId node) {
    nodes_[node] = &start({"node", "books.toml", "--cluster=cluster.toml", fmt::format("--name=node{}", node),
                           "--no-realtime"});
  }

  /// As an operator does to begin without a node.
  void vouch_for(NodeId node) {
    nodes_[node] =
        &command({"node", "books.toml", fmt::format("--name=node{}", node), "--no-realtime", "--vouch"});
  }

  void run_all() {
    for (NodeId node = 0; node < nodes_.size(); ++node) run_node(node);
    // Not full health, since a federate may be waiting for a client that the test has yet to start.
    await("every copy, with no alarm", [&] {
      Program& status = command({"status", "--json"});
      return status.exit_code() != 1 && !status.out().empty() &&
             json::parse(status.out()).value("copies_current", false) &&
             std::ranges::none_of(json::parse(status.out()).at("troubles"), [](const json& trouble) {
               return trouble.at("kind") == "quarantine" || trouble.at("kind") == "clock" ||
                      trouble.at("kind") == "no_room";
             });
    });
  }

  void await_health() {
    await("a healthy federation", [&] { return command({"status"}).exit_code() == 0; });
  }

  void kill_node(NodeId node) {
    nodes_[node]->signal(SIGKILL);
    nodes_[node]->exit_code();
  }

  /// As a loss of power does. The node is not running.
  void lose_boot_marks(NodeId node) const {
    const folder::FolderView view{folder_ / "tagwarden-data" / fmt::format("node{}", node)};
    fs::remove(folder::BootMarks::file_for(folder::BootMarks::usual_place(), view));
  }

  void write(const std::string& name, std::string_view text) const { std::ofstream{folder_ / name} << text; }

  Program& command(Arguments arguments) {
    arguments.emplace_back("--cluster=cluster.toml");
    return start(arguments);
  }

  /// The JSON lines that a command prints.
  std::vector<json> output_of(const Arguments& arguments, int exit_code = 0) {
    Program& program = command(arguments);
    EXPECT_EQ(program.exit_code(), exit_code) << program.err();
    return json_lines(program.out());
  }

  [[nodiscard]] Client connect(Duration timeout = long_enough) const {
    return Client{addresses_, {.timeout = timeout}};
  }

  /// The next balances must be those of the charges `first` to `last`, in a run that began with 1.
  static void expect_balances(Subscription& subscription, std::int64_t first, std::int64_t last) {
    for (std::int64_t amount = first; amount <= last; ++amount) {
      const std::optional<Received> message = subscription.next(long_enough);
      ASSERT_TRUE(message) << "no balance came for charge " << amount;
      ASSERT_EQ(message->as<Balance>().amount, amount);
      ASSERT_EQ(message->as<Balance>().total, amount * (amount + 1) / 2);
    }
  }

  std::string module_ = BOOKS_MODULE;
  std::string start_in_ = "0s";
  std::string host_ = "127.0.0.1";
  std::uint32_t copies_ = 3;
  boost::asio::io_context io_;
  std::vector<launch::ReservedPort> ports_;
  std::vector<std::string> addresses_;
  std::vector<Program*> nodes_;
};

template <class Exception, class Call>
void expect_throw(Call call, const std::string& cause) {
  EXPECT_THAT([&] { call(); }, testing::ThrowsMessage<Exception>(HasSubstr(cause)));
}

}  // namespace tw::test
