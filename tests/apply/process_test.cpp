// `apply` on real nodes.

#include "apply/module/terminal.hpp"
#include "apply/terminal_file.hpp"
#include "change/order.hpp"
#include "client/node_call.hpp"
#include "client/operator.hpp"
#include "clients/fixture.hpp"
#include "folder/packed_file.hpp"

namespace tw::test {
namespace {

using terminal::File;

class Applying : public BooksTest {
 protected:
  Applying() { module_ = TERMINAL_MODULE; }

  void edit(const std::string& name, const File& file) const {
    write(name, fmt::format("module = \"{}\"\n{}", module_, file.text()));
  }

  json apply(const File& file, Arguments more = {}, int exit_code = 0) {
    edit("edited.toml", file);
    more.insert(more.begin(), {"apply", "edited.toml", "--json", "--timeout=90s"});
    return output_of(more, exit_code).at(0);
  }
};

TEST_F(Applying, ReachesAClientThatStaysAndANodeThatWasDownWithAnOldFile) {
  launch(3, File{}.text());
  Client client = connect();
  const auto decisions = client.subscribe<terminal::Decision>({.ports = {"guard[0].decision"}});
  const auto statements = client.subscribe<std::vector<terminal::Bill>>({.ports = {"ledger.statement"}});
  auto decision = decisions->next(long_enough).value().as<terminal::Decision>();

  const File file{.price = 2, .margin = 250, .maxwait = "30ms", .budget = "900ms"};
  const json rehearsed = apply(file, {"--dry-run"});
  EXPECT_EQ(rehearsed.at("edits").size(), 8U);
  EXPECT_EQ(rehearsed.at("version"), 0);
  EXPECT_EQ(apply({.more = "federate.spare.type = 'Meter'"}, {}, 2).at("result"), "refused");
  kill_node(2);
  const json made = apply(file);
  EXPECT_EQ(made.at("result"), "in force");
  EXPECT_EQ(made.at("edits"), rehearsed.at("edits"));
  EXPECT_THAT(apply(file).at("edits"), testing::IsEmpty());

  // One comes back with the first file and one with the new, and then only they are left.
  run_node(2);
  await_health();
  kill_node(1);
  edit("books.toml", file);
  run_node(1);
  await_health();
  kill_node(0);
  const Time last = client.now();
  for (Time tag{}; tag < last + 200ms;) {
    const Received message = decisions->next(long_enough).value();
    const auto next = message.as<terminal::Decision>();
    ASSERT_EQ(next.number, decision.number + 1);
    ASSERT_GE(next.margin, decision.margin);
    std::tie(decision, tag) = std::pair{next, message.tag.time};
  }
  EXPECT_EQ(std::pair(decision.margin, decision.maxwait), std::pair(250, Duration{30ms}));
  const Time from{made.at("from").at("time_ns").get<std::int64_t>()};
  for (Time tag{}; tag < last + 200ms;) {
    const Received message = statements->next(long_enough).value();
    tag = message.tag.time;
    for (const terminal::Bill& bill : message.as<std::vector<terminal::Bill>>())
      ASSERT_EQ(bill.price, tag < from ? 1 : 2);
  }

  run_node(0);
  await_health();
  Program& status = command({"status", "--json"});
  status.exit_code();
  EXPECT_EQ(json::parse(status.out()).at("settings_version"), 1);
  EXPECT_EQ(json::parse(status.out()).at("budgets").at(0).at("within_ns"), Duration{900ms}.count());
  ASSERT_EQ(command({"stop"}).exit_code(), 0);
  for (Program* node : nodes_) node->exit_code();
  const std::string data = "tagwarden-data";
  for (const Arguments& tool :
       {Arguments{"verify", data}, {"replay", data, "--module", module_}, {"incidents", data}}) {
    Program& program = start(tool);
    EXPECT_EQ(program.exit_code(), 0) << program.out() << program.err();
  }
  Program& history = start({"history", data, "--kind=schedule", "--federate=account[2]"});
  ASSERT_EQ(history.exit_code(), 0) << history.err();
  EXPECT_EQ(json_lines(history.out()).back().at("params").at("price"), 2);
}

TEST_F(Applying, BringsCodeToANodeThatWasDownAndGoesBackFromCodeThatCrashes) {
  const File file{.budget = "900ms"};
  launch(3, file.text());
  Client client = connect();
  const auto decisions = client.subscribe<terminal::Decision>({.ports = {"guard[0].decision"}});
  auto decision = decisions->next(long_enough).value().as<terminal::Decision>();
  const auto margin_now = [&] {
    for (Time tag{}, end = client.now() + 100ms; tag < end;) {
      const Received message = decisions->next(long_enough).value();
      EXPECT_EQ(message.as<terminal::Decision>().number, decision.number + 1);
      std::tie(decision, tag) = std::pair{message.as<terminal::Decision>(), message.tag.time};
    }
    return decision.margin;
  };

  kill_node(2);
  module_ = fs::path{module_}.replace_filename("terminal_1.so");
  const json made = apply(file, {"--trial=0s"});
  EXPECT_EQ(made.at("edits").at(0).at("setting"), "code") << made;
  EXPECT_EQ(margin_now(), 1'100);
  run_node(2);
  await_health();
  await("the code", [&] {
    return fs::exists(folder_ / "tagwarden-data/node2/code" / made["edits"][0]["after"].get<std::string>());
  });

  module_ = fs::path{module_}.replace_filename("terminal_15.so");
  const json crashed = apply(file, {}, 2);
  EXPECT_EQ(crashed.at("result"), "went back") << crashed;
  await_health();
  EXPECT_EQ(margin_now(), 1'100);
  ASSERT_EQ(command({"stop"}).exit_code(), 0);
  for (Program* node : nodes_) node->exit_code();
  for (const char* tool : {"verify", "replay"}) {
    Program& program = start({tool, "tagwarden-data"});
    EXPECT_EQ(program.exit_code(), 0) << program.out() << program.err();
  }
}

TEST_F(Applying, DoesNotWaitForAFrozenNodeThatItsShardsHaveLeftOut) {
  launch(3, File{.budget = "900ms"}.text());
  await_health();
  nodes_[2]->signal(SIGSTOP);
  client::Operator federation{addresses_, {.timeout = 2s}};
  await("a vacancy", [&] {
    return std::ranges::any_of(federation.survey().shards, [](const client::ShardState& shard) {
      return shard.leader() != nullptr && shard.leader()->status->vacant == 2U;
    });
  });
  module_ = fs::path{module_}.replace_filename("terminal_1.so");
  edit("edited.toml", {.price = 2, .budget = "900ms"});
  const json made = output_of({"apply", "edited.toml", "--json", "--timeout=1h", "--trial=200ms"}, 0).at(0);
  EXPECT_EQ(made.at("result"), "in force");
  kill_node(2);
}

TEST_F(Applying, GivesTheNextRunsReportItsBudget) {
  edit("edited.toml", {});
  Program& first = start({"up", "edited.toml", "--no-realtime"});
  await("the cluster", [&] { return first.out().find("ready") != std::string::npos; });
  edit("edited.toml", {.budget = "900ms"});
  EXPECT_EQ(
      start({"apply", "edited.toml", "--cluster=tagwarden-data/cluster.toml", "--timeout=90s"}).exit_code(),
      0);
  first.signal(SIGINT);
  ASSERT_EQ(first.exit_code(), 0) << first.err();
  Program& next = start({"up", "edited.toml", "--for=1s", "--no-realtime"});
  ASSERT_EQ(next.exit_code(), 0) << next.err();
  EXPECT_THAT(next.out(), HasSubstr("budget avoid (900 ms)"));
}

TEST_F(Applying, ReachesHostsByName) {
  host_ = "localhost";
  launch(1, File{}.text());
  await_health();
  EXPECT_EQ(apply({.more = "federate.added.type = 'Meter'"}, {"--stop"}).at("result"), "in force");
}

TEST_F(Applying, WithAStopWaitsUntilTheOrderOfAnInterruptedOneHasLapsed) {
  launch(1, File{}.text());
  await_health();
  change::Order order;
  order.id = 1;
  order.before = folder::FolderView{folder_ / "tagwarden-data/node0"}.identity();
  order.nodes.emplace_back().name = "node0";
  client::NodeCall call{client::Address::parse(addresses_[0]), nullptr, long_enough};
  call.upload(trust::signed_file(nullptr, folder::pack_bytes(to_bytes(order), change::order_seed)));
  call.ask<protocol::Taken>(protocol::PrepareChange{order.id});
  EXPECT_EQ(apply({.more = "federate.added.type = 'Meter'"}, {"--stop"}).at("result"), "in force");
}

TEST_F(Applying, LeavesAGenerationThatTellsAClientOnlyWhatItMaySubscribeTo) {
  create(1, File{}.text());
  ASSERT_EQ(command({"certify"}).exit_code(), 0);
  ASSERT_EQ(command({"certify", "--client=clerk", "--subscribe=meter.count"}).exit_code(), 0);
  run_all();
  await_health();
  ASSERT_EQ(apply({.more = "federate.added.type = 'Meter'"}, {"--stop"}).at("result"), "in force");
  client::NodeCall call{client::Address::parse(addresses_[0]),
                        std::make_shared<trust::Credentials>(folder_ / "keys/client-clerk.pem"), long_enough};
  const auto missed_of = [&](const std::string& name) {
    const auto port = call.ask<protocol::Ports>(protocol::FindEndedPorts{0, {{name}}}).ports.at(0);
    return call.ask<protocol::Messages>(protocol::GetMissed{0, port.shard, {port.channel}, {1}}).messages;
  };
  EXPECT_EQ(missed_of("meter.count").at(0).payload, to_bytes(std::int64_t{1}));
  EXPECT_THAT([&] { missed_of("ledger.statement"); },
              testing::ThrowsMessage<ClientError>(testing::HasSubstr("may not subscribe")));
}

}  // namespace
}  // namespace tw::test
