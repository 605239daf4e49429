// `backup` and `restore` on real nodes.

#include "apply/module/terminal.hpp"
#include "apply/terminal_file.hpp"
#include "clients/fixture.hpp"
#include "module/source.hpp"
#include "storage/disk.hpp"
#include "tagwarden/client_spool.hpp"

namespace tw::test {
namespace {

constexpr std::string_view billed_seats = R"(
ingress.moves = { tags = "client", count = 3 }
federate.meter = { type = "Meter", count = 3 }
federate.office = { type = "Office", complete = true }
ingress.gate = {}
federate.ledger.type = "Ledger"
connect = [{ from = "moves", to = "meter" }, { from = "meter", to = "office.charges", apart = true },
           { from = "moves.presence", to = "office.presence" }, { from = "gate", to = "ledger", apart = true }]
pool.tally.federates = ["moves", "meter"]
subscriber.books.from = "ledger.balance"
)";

class Backups : public BooksTest {
 protected:
  static Time tag_of(const json& backup) { return Time{backup.at("tag").at("time_ns").get<std::int64_t>()}; }

  Time back_up() { return tag_of(output_of({"backup", "monday", "--json", "--timeout=90s"}).at(0)); }

  void lose_every_node() {
    for (NodeId node = 0; node < nodes_.size(); ++node) kill_node(node);
    fs::remove_all(folder_ / "tagwarden-data");
  }

  /// Its nodes have the first of the old addresses.
  void shrink_cluster_to(std::size_t nodes) {
    Cluster cluster = config::read_cluster(folder_ / "cluster.toml");
    cluster.nodes.resize(nodes);
    nodes_.resize(nodes);
    write("cluster.toml", config::cluster_file_text(cluster));
  }

  json restore(Arguments more = {}, int exit_code = 0) {
    more.insert(more.begin(), {"restore", "monday", "books.toml", "--json"});
    return output_of(more, exit_code).at(0);
  }

  Spool<Move> open_spool(const std::string& holder) {
    return {{.file = folder_ / holder, .port = "moves", .pool = "tally", .holder = holder},
            [this] { return connect(2s); }};
  }

  static Received first_after(Time time, Subscription& subscription) {
    while (true) {
      if (Received next = subscription.next(long_enough).value(); next.tag.time > time) return next;
    }
  }

  void stop_and_verify() {
    ASSERT_EQ(command({"stop"}).exit_code(), 0);
    for (Program* node : nodes_) node->exit_code();
    Program& verify = start({"verify", "tagwarden-data"});
    EXPECT_EQ(verify.exit_code(), 0) << verify.out() << verify.err();
  }
};

TEST_F(Backups, SpoolsSendWhatItLacksAndBillingWaitsForThem) {
  launch(3, billed_seats);
  Spool<Move> working = open_spool("working");
  Spool<Move> parking = open_spool("parking");
  std::optional<Spool<Move>> absent = open_spool("absent");
  const auto move = [](Spool<Move>& spool, std::int64_t amount) {
    spool.publish({amount});
    spool.flush(long_enough);
  };
  for (Spool<Move>* spool : {&working, &parking, &*absent}) move(*spool, 1);
  const Time tag = back_up();
  for (Spool<Move>* spool : {&working, &parking, &*absent}) move(*spool, 10);
  parking.sign_off();
  parking.flush(long_enough);
  absent.reset();

  lose_every_node();
  shrink_cluster_to(1);
  EXPECT_EQ(tag_of(restore().at("backup")), tag);
  run_all();
  Client client = connect();
  const auto statements = client.subscribe<Statement>({.ports = {"office"}});
  await("only one spool to be waited for", [&] {
    Program& status = command({"fleet", "parking", "--json"});
    return status.exit_code() == 0 && status.out().find("parked") != std::string::npos;
  });
  move(working, 100);
  const Time now = client.now();
  while (const std::optional<Received> early = statements->next(300ms)) ASSERT_LE(early->tag.time, tag);
  absent = open_spool("absent");
  EXPECT_EQ(first_after(now, *statements).as<Statement>().total, 133);
  stop_and_verify();
}

TEST_F(Backups, ASpoolDoesNotWaitOutItsTimeoutForTheOriginal) {
  launch(1, billed_seats);
  Spool<Move> spool{{.file = folder_ / "spool", .port = "moves", .pool = "tally", .holder = "AGV-1"},
                    [this] { return connect(24h); }};
  spool.flush(long_enough);
  back_up();
  lose_every_node();
  spool.publish({1});
  restore();
  run_all();
  spool.flush(long_enough);
  EXPECT_EQ(spool.unsaved(), 0);
}

TEST_F(Backups, ARestoredFederationIsAnotherOneAndTellsASessionWhatItHas) {
  launch(1, billed_seats);
  Client early = connect(1s);
  const auto publisher = early.publisher({.session = "night"});
  charge(*connect().publisher({.session = "night"}), 1, 5);
  back_up();
  charge(*connect().publisher({.session = "night"}), 6, 9);
  Program& over_the_original = command({"restore", "monday", "books.toml"});
  EXPECT_EQ(over_the_original.exit_code(), 1);
  EXPECT_THAT(over_the_original.err(), HasSubstr("tagwarden-data is not empty"));

  kill_node(0);
  Cluster larger = config::read_cluster(folder_ / "cluster.toml");
  for (const char* name : {"node1", "node2", "node3"}) {
    larger.nodes.push_back(larger.nodes.front());
    std::tie(larger.nodes.back().name, larger.nodes.back().port) =
        std::pair{name, ports_.emplace_back(io_).number()};
  }
  write("cluster.toml", config::cluster_file_text(larger));
  restore({"--out=pack"});
  expect_refusal({"change", "install", "pack", "--name=node0"}, "holds another");
  fs::remove_all(folder_ / "tagwarden-data");
  for (const NodeSpec& node : larger.nodes)
    ASSERT_EQ(start({"change", "install", "pack", "--name=" + node.name}).exit_code(), 0);
  nodes_.resize(4);
  run_all();

  expect_throw<Unavailable>([&] { charge(*publisher, 10, 10); }, "restored from a backup");
  Client client = connect();
  const auto night = client.publisher({.session = "night"});
  EXPECT_EQ(night->saved_earlier(night->port<Charge>("gate")), 5);
  charge(*night, 6, 12);
  expect_balances(*client.subscribe<Balance>({.durable = "books"}), 1, 12);
  back_up();
  EXPECT_FALSE(restore({"--dry-run"}).at("made"));
  stop_and_verify();
}

TEST_F(Backups, OutlastsTheLossOfANodeAndAKilledOneLeavesTheEarlierFile) {
  launch(3, billed_seats);
  charge(*connect().publisher(), 1, 30'000);
  for (NodeId node = 0; node < 3; ++node) {
    Program& backup = command({"backup", "monday", "--rate=500kB", "--timeout=90s"});
    backup.await_text("shards at");
    kill_node(node);
    ASSERT_EQ(backup.exit_code(), 0) << backup.err();
    run_node(node);
    await_health();
  }
  Program& doomed = command({"backup", "monday", "--rate=1kB"});
  doomed.await_text("shards at");
  doomed.signal(SIGKILL);
  doomed.exit_code();
  lose_every_node();
  expect_refusal({"restore", "monday" + std::string{storage::draft_suffix}, "books.toml"}, "is cut off");
  EXPECT_FALSE(fs::exists(folder_ / "tagwarden-data"));
  EXPECT_EQ(command({"backup", "monday", "--timeout=200ms"}).exit_code(), 2);
  restore();
  run_all();
  expect_balances(*connect().subscribe<Balance>({.durable = "books"}), 1, 30'000);
}

TEST_F(Backups, BeginsAgainAfterAnApplyWithAStop) {
  launch(3, billed_seats);
  charge(*connect().publisher(), 1, 30'000);
  Program& backup = command({"backup", "monday", "--rate=200kB", "--timeout=90s"});
  backup.await_text("shards at");
  backup.signal(SIGSTOP);
  write("books.toml",
        fmt::format("module = \"{}\"\n{}retention.incident_quota = \"128MiB\"\n", module_, billed_seats));
  Program& apply = command({"apply", "books.toml", "--stop", "--timeout=90s"});
  EXPECT_EQ(apply.exit_code(), 0) << apply.out() << apply.err();
  charge(*connect().publisher(), 30'001, 30'003);
  backup.signal(SIGCONT);
  ASSERT_EQ(backup.exit_code(), 0) << backup.err();
  EXPECT_THAT(backup.err(), HasSubstr("the backup begins again"));
  lose_every_node();
  restore();
  run_all();
  expect_balances(*connect().subscribe<Balance>({.durable = "books"}), 1, 30'003);
}

TEST_F(Backups, HasTheSettingsAndTheCodeThatWereApplied) {
  module_ = TERMINAL_MODULE;
  launch(3, terminal::File{.budget = "900ms"}.text());
  const std::string later =
      fmt::format("module = \"{}\"\n{}", LATER_MODULE, terminal::File{.price = 2, .budget = "900ms"}.text());
  write("later.toml", later);
  Program& before = command({"backup", "sunday", "--rate=20kB", "--timeout=90s"});
  before.await_text("shards at");
  Program& apply = command({"apply", "later.toml", "--trial=0s", "--timeout=90s"});
  ASSERT_EQ(apply.exit_code(), 0) << apply.out() << apply.err();
  ASSERT_EQ(before.exit_code(), 0) << before.err();
  back_up();
  lose_every_node();

  // The first file fits only the first backup. The second has the later code, so no state would be lost.
  EXPECT_EQ(command({"restore", "sunday", "books.toml", "--dry-run"}).exit_code(), 0);
  Program& mismatch = command({"restore", "monday", "books.toml", "--dry-run", "--json"});
  EXPECT_NE(mismatch.exit_code(), 1);
  EXPECT_THAT(json::parse(mismatch.out()).at("edits").dump(), HasSubstr("account[0]"));
  EXPECT_THAT(json::parse(mismatch.out()).at("losses"), testing::IsEmpty());

  ASSERT_EQ(start({"restore", "monday", "--code-to=kept"}).exit_code(), 0);
  const CodeId id = module::Source(module::Files{{std::string{module::library_name}, LATER_MODULE}}).id;
  write("books.toml",
        fmt::format("module = \"kept/code/{}/module.so\"{}", code_name(id), later.substr(later.find('\n'))));
  shrink_cluster_to(2);
  restore();
  run_all();
  Client client = connect();
  const auto statements = client.subscribe<std::vector<terminal::Bill>>({.ports = {"ledger.statement"}});
  const auto bills = statements->next(long_enough).value().as<std::vector<terminal::Bill>>();
  for (const terminal::Bill& bill : bills)
    EXPECT_EQ(std::pair(bill.price, bill.total), std::pair(1'002L, bills.at(0).total));
  stop_and_verify();
}

}  // namespace
}  // namespace tw::test
