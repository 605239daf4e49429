// Ports that sign off and on, on real processes.

#include "clients/fixture.hpp"

namespace tw::test {
namespace {

constexpr std::string_view two_carriers = R"(
[ingress.moves]
tags = "client"
rows = [{ name = "AGV-1" }, { name = "AGV-2" }]
key = "name"
[federate.office]
type = "Office"
complete = true
[[connect]]
from = "moves"
to = "office.charges"
[[connect]]
from = "moves.presence"
to = "office.presence"
)";

class Signing : public BooksTest {
 protected:
  /// The first statement at or after that time.
  static Statement statement_at(Client& client, Time time) {
    const auto statements = client.subscribe<Statement>({.ports = {"office"}, .from_start = true});
    while (const std::optional<Received> next = statements->next(long_enough)) {
      if (next->tag.time >= time) return next->as<Statement>();
    }
    throw std::runtime_error("billing stands still");
  }

  json signed_off() {
    json all = json::array();
    Program& status = command({"status", "--json"});
    status.exit_code();
    const json report = json::parse(status.out());
    for (const json& shard : report.at("shards")) {
      for (const json& port : shard.value("signed_off", json::array())) all.push_back(port);
    }
    return all;
  }

  void publish(std::string_view lines, int exit_code = 0) {
    write("lines", lines);
    receipts_ = output_of({"publish", "--input=lines"}, exit_code);
  }

  void stop_all() {
    ASSERT_EQ(command({"stop"}).exit_code(), 0);
    for (Program* node : nodes_) node->exit_code();
  }

  std::vector<json> receipts_;
};

TEST_F(Signing, BillingGoesOnWhileCarriersAreParkedAndAcrossTheLossOfEachNode) {
  launch(3, two_carriers);
  Client client = connect();
  const auto publisher = client.publisher();
  const auto ports = publisher->ports<Charge>("moves");
  publisher->publish(ports[0], {1}, Tag{1ms});
  publisher->sign_off(ports[0]);
  publisher->sign_off(ports[1], Sign::left);
  Statement expected{1, "l1 p0 "};
  for (NodeId node = 0; node < 3; ++node) {
    const Time now = client.now();
    EXPECT_EQ(to_bytes(statement_at(client, now)), to_bytes(expected));
    kill_node(node);
    const Tag first = publisher->sign_on(std::vector<RawPort>{ports[0]});
    EXPECT_GT(first.time, now);
    publisher->publish(ports[0], {10}, first);
    publisher->sign_off(ports[0]);
    publisher->flush();
    expected = {expected.total + 10, expected.signs + "o0 p0 "};
    EXPECT_EQ(to_bytes(statement_at(client, first.time + 1ms)), to_bytes(expected));
    run_node(node);
    await_health();
  }
  EXPECT_EQ(signed_off().size(), 2U);
  Program& stop = command({"stop", "--json"});
  ASSERT_EQ(stop.exit_code(), 0);
  EXPECT_EQ(json::parse(stop.out()).at("obstacles"), json::array());
  for (Program* node : nodes_) node->exit_code();
  EXPECT_EQ(start({"verify", "tagwarden-data"}).exit_code(), 0);
  EXPECT_EQ(start({"replay", "tagwarden-data"}).exit_code(), 0);
  Program& history = start({"history", "tagwarden-data", "--kind=tenure"});
  ASSERT_EQ(history.exit_code(), 0) << history.err();
  EXPECT_EQ(json_lines(history.out()).size(), 8U);
}

TEST_F(Signing, AWreckHoldsBillingUntilItIsForcedOffAndEveryStatementWithoutItSaysSo) {
  launch(3, two_carriers);
  Client client = connect();
  const auto wreck = client.publisher();
  const auto port = wreck->port<Charge>("moves[AGV-2]");
  wreck->publish(port, {5}, Tag{30ms});
  wreck->flush();
  publish(R"({"port": "moves[AGV-1]", "sign": "parked"})");
  await("the wreck to be blamed", [&] {
    Program& why = command({"why", "office"});
    why.exit_code();
    return why.out().find("tagwarden force-off 'moves[AGV-2]'") != std::string::npos;
  });

  const std::vector<json> forced = output_of({"force-off", "moves[AGV-2]", "--json"});
  ASSERT_EQ(forced.size(), 1U);
  EXPECT_EQ(forced[0].at("last").at("time_ns"), Time{30ms}.count());
  EXPECT_EQ(output_of({"force-off", "moves[AGV-2]", "--json"}), forced);
  EXPECT_EQ(statement_at(client, 20ms).signs, "p0 ");
  EXPECT_EQ(statement_at(client, 40ms).signs, "p0 f1 ");
  EXPECT_EQ(statement_at(client, client.now()).total, 5);
  EXPECT_THAT(signed_off(), testing::Contains(forced[0]));
  EXPECT_EQ(output_of({"why", "moves[AGV-2]", "--json"}).at(0).at("state"), "signed_off");

  wreck->publish(port, {7}, Tag{client.now() + 1s});
  expect_throw<MessageRefused>([&] { wreck->flush(); }, "was forced off at 30ms");
  EXPECT_EQ(command({"force-off", "office"}).exit_code(), 1);

  publish(R"({"port": "moves[AGV-2]", "sign": "on"})", 1);
  EXPECT_EQ(output_of({"force-off", "moves[AGV-1]", "--json"}).at(0).at("sign"), "parked");
  publish(R"({"port": "moves[AGV-1]", "sign": "on"})", 1);
  EXPECT_EQ(command({"readmit", "moves[AGV-2]"}).exit_code(), 0);
  publish(R"({"port": "moves[AGV-2]", "sign": "on"})");
}

TEST_F(Signing, APortStaysSignedOffThroughAChangeAndSignsOnAboveTheStop) {
  launch(1, two_carriers);
  publish(R"({"port": "moves[AGV-1]", "sign": "parked"}
             {"port": "moves[AGV-2]", "sign": "left"})");
  const json before = signed_off();
  const Time stopped = connect().now();
  stop_all();
  write("books.toml",
        fmt::format("module = \"{}\"\n[federate.clerk]\ntype = \"Office\"\n{}", module_, two_carriers));
  Program& change = command({"change", "books.toml"});
  ASSERT_EQ(change.exit_code(), 0) << change.out() << change.err();
  run_all();
  EXPECT_EQ(signed_off(), before);
  Client client = connect();
  EXPECT_EQ(statement_at(client, client.now()).signs, "p0 l1 ");

  publish(R"({"port": "moves[AGV-1]", "progress": "1h"})", 1);
  publish(R"({"port": "moves[AGV-1]", "sign": "forced"})", 1);
  publish(R"({"port": "moves[AGV-1]", "sign": "on"})");
  ASSERT_EQ(receipts_.size(), 2U);
  EXPECT_GT(receipts_[1].at("first_tag").at("time_ns"), stopped.count());
}

TEST_F(Signing, AReplayPassesOverItsSignsAndAnotherReasonDiffers) {
  launch(1, two_carriers);
  const auto run = [&](std::string_view why) {
    write("lines", fmt::format(R"({{"port": "moves[AGV-1]", "sign": "{0}"}}
                                  {{"port": "moves[AGV-1]", "sign": "on"}}
                                  {{"port": "moves[AGV-1]", "sign": "{0}"}})",
                               why));
    return command({"publish", "--input=lines", "--session=shift"}).exit_code();
  };
  EXPECT_EQ(run("parked"), 0);
  const json before = signed_off();
  EXPECT_EQ(run("parked"), 0);
  EXPECT_EQ(run("left"), 1);
  EXPECT_EQ(signed_off(), before);
}

}  // namespace
}  // namespace tw::test
