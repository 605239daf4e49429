// Data folders that each release wrote stay readable, and a federation goes on from them.

#include "base/overloaded.hpp"
#include "base/text.hpp"
#include "folder/files.hpp"
#include "history/batch.hpp"
#include "model/session_homes.hpp"
#include "node/create.hpp"
#include "os/system_clock.hpp"
#include "storage/log_reader.hpp"
#include "storage/sim/log_rig.hpp"
#include "stored_format/unpacked.hpp"

namespace tw::test {
namespace {

using testing::IsSupersetOf;

class Folders : public Unpacked, public testing::WithParamInterface<std::tuple<std::uint32_t, std::string>> {
 protected:
  Folders() { unpack(std::get<0>(GetParam()), std::get<1>(GetParam())); }
};

class StoppedFolders : public Unpacked, public testing::WithParamInterface<std::uint32_t> {
 protected:
  StoppedFolders() { unpack(GetParam(), "stopped"); }
};

const auto released = testing::Values(1U, 2U, 3U, 4U, 5U, 6U);

const auto name_of_format_and_end = [](const auto& test) {
  return fmt::format("{}_{}", std::get<0>(test.param), std::get<1>(test.param));
};

INSTANTIATE_TEST_SUITE_P(Released, Folders, testing::Combine(released, testing::Values("stopped", "killed")),
                         name_of_format_and_end);
INSTANTIATE_TEST_SUITE_P(Released, StoppedFolders, released, testing::PrintToStringParamName());

TEST_P(Folders, HoldTheRecordsThatTheirWriterSaw) {
  EXPECT_THAT(kinds_as_written(), IsSupersetOf({"step", "message", "effect", "timeout", "tardy", "leader"}));
}

TEST_P(Folders, HoldTheIncidentsOfBothGenerations) {
  const json incidents = json::parse(require(start({"incidents", "data", "--json"})));
  EXPECT_EQ(total(incidents, "tardy"), stored::strays);
  EXPECT_EQ(total(incidents, "timeouts"),
            total(json::parse(read_text(folder_ / "incidents.json")), "timeouts"));
  EXPECT_GT(total(incidents, "timeouts"), 0);
}

TEST_P(Folders, VerifyAndReplay) {
  expect_sound({"data"});
  expect_sound(
      {"data/node0/generation-0", "data/node1/generation-0", "data/node2/generation-0", "--stopped"});
  require(start({"replay", "data", "--module=depot.so"}));
  for (const std::string node : {"node0", "node1", "node2"})
    require(start({"sum-up", "data/" + node, "--out=" + node + ".summary"}));
}

TEST_P(Folders, HoldWhatANodeNeedsToJudgeItsHealth) {
  const folder::FolderView node{folder_ / "data/node0"};
  EXPECT_EQ(node.load_node_plan().legend.ancestries, make_legend(node.load_plan()).ancestries);
}

TEST_F(Unpacked, ASummaryOfAnEarlierFormatIsRefusedWithTheWayOut) {
  unpack(1, "stopped");
  require(start({"sum-up", "data/node0", "--out=node0.summary"}));
  const fs::path file = folder_ / "node0.summary";
  const Bytes present = folder::read_file(file);
  constexpr std::uint64_t seed = 1;
  folder::write_file(file, storage::seal(storage::unseal_body(present, seed, file)->body, seed, 1));
  Program& merge = start({"merge", "node0.summary", "--pack=data/node0"});
  EXPECT_EQ(merge.exit_code(), 1);
  EXPECT_THAT(merge.err(), HasSubstr("run this version's `tagwarden sum-up` on its node's folder"));
}

TEST_P(Folders, GoOn) { expect_to_go_on(); }

TEST_P(StoppedFolders, ASessionIsClosedAlsoWhereItsHomeHasNotListedIt) {
  const Plan plan = folder::FolderView{folder_ / "data/node0"}.load_plan();
  ASSERT_NE(plan.shards.at(home_of_session("gate", session_homes(plan)).value()).federates.front().name,
            "gate");
  start_nodes();
  stop_nodes();
  start_nodes();
  Client client = connect();
  client.publisher({.session = "gate"})->close_session();
  const auto next = client.publisher({.session = "gate"});
  EXPECT_EQ(next->saved_earlier(next->port<Crate>("gate")), 0U);
}

TEST_P(Folders, GoOnWithADiskThatIsReplacedFromTheStoredPlan) {
  const std::string ticket = node::to_ticket(folder::FolderView{folder_ / "data/node0"}.identity());
  fs::remove_all(folder_ / "data/node1");
  require(command({"init", "--pack=data/node0", "--data=data", "--name=node1", "--replace=" + ticket}));
  start_nodes();
  Client client = connect();
  expect_tallies(*client.subscribe<Tally>({.durable = "tallies"}), stored::acknowledged + 1, stored::crates);
}

TEST_P(Folders, GoOnAfterAFirstStartThatIsKilled) {
  std::vector<Program*> first;
  first.reserve(depot_nodes);
  for (NodeId node = 0; node < depot_nodes; ++node) first.push_back(&start_node(node));
  first.front()->await_text("ready on");
  for (Program* node : first) node->signal(SIGKILL);
  for (Program* node : first) node->exit_code();
  expect_to_go_on();
}

storage::SimDisk simulated(const fs::path& directory) {
  const auto real = storage::open_disk(directory);
  storage::SimDisk disk{real->block_bytes()};
  for (const std::string& name : real->list())
    storage::write_atomically(disk, name, folder::read_file(directory / name));
  return disk;
}

std::vector<storage::Entry> entries_on(storage::Disk& disk) {
  std::vector<storage::Entry> entries;
  for (storage::LogReader reader{disk}; auto entry = reader.next();) entries.push_back(std::move(*entry));
  return entries;
}

/// Opens the log and adds an entry, as far as the disk allows.
void write_to(storage::SimDisk& disk) {
  storage::SimRunner runner;
  try {
    const auto log = storage::open_log(disk, runner, {});
    log->append(storage::sample_entry(log->last() + 1, log->ballot().term));
    runner.run_all();
  } catch (const Error&) {
    EXPECT_TRUE(disk.stopped());
  }
}

TEST_P(Folders, KeepEveryEntryThroughAPowerCutAtAnyStepOfTheFirstWrite) {
  const folder::FolderView node{folder_ / "data/node0"};
  for (const ShardId shard : node.shard_ids()) {
    storage::SimDisk original = simulated(node.log_path(shard));
    const std::vector<storage::Entry> before = entries_on(original);
    ASSERT_FALSE(before.empty());
    for (std::uint64_t steps = 0, cut_short = 1; cut_short != 0; ++steps) {
      storage::SimDisk disk = original.clone();
      disk.stop_after(steps);
      write_to(disk);
      cut_short = disk.stopped() ? 1 : 0;
      disk.lose_power(steps);
      write_to(disk);
      const std::vector<storage::Entry> after = entries_on(disk);
      ASSERT_GT(after.size(), before.size());
      ASSERT_TRUE(std::equal(before.begin(), before.end(), after.begin(), storage::same))
          << "cut after " << steps;
    }
  }
}

TEST_P(StoppedFolders, GoOnThroughAChange) {
  write("depot.toml",
        read_text(folder_ / "depot.toml") + "subscriber.added = { from = \"counter.tally\" }\n");
  EXPECT_EQ(json::parse(require(command({"change", "depot.toml", "--data=data", "--json"}))).at("generation"),
            2);
  expect_to_go_on();
}

TEST_P(Folders, GoOnThroughAChangeAfterTheirFirstStart) {
  start_nodes();
  stop_nodes();
  always_.clear();
  write("depot.toml",
        read_text(folder_ / "depot.toml") + "subscriber.added = { from = \"counter.tally\" }\n");
  require(command({"change", "depot.toml", "--data=data"}));
  expect_to_go_on();
}

class BusyFolders : public Unpacked {
 protected:
  void expect_every_tick(Duration killed) {
    // Timers make up every tick of an outage, so the clocks are set to make it a short one.
    const Duration origin{folder::FolderView{folder_ / "data/node0"}.identity().origin_ns};
    const Duration outage = std::chrono::seconds{3};
    launch_nodes({"--fault=at=0s,node=all,skew=" + to_text(origin + killed + outage - os::wall_time())});
    // Budgets go by the true clock, by which all of this work is years late. So it is never healthy for long.
    await("current copies", [&] { return command({"status", "--copies"}).exit_code() == 0; });
    {
      Client client = connect();
      expect_tallies(*client.subscribe<Tally>({.durable = "tallies"}), 1,
                     (killed + outage) / conveyor_period);
    }
    stop_nodes();
    expect_sound({"data", "--stopped"});
    require(start({"replay", "data"}));
  }
};

TEST_F(BusyFolders, ThatWereKilledUnderALeaseGoOnWithEveryTick) {
  unpack(2, "busy");
  const std::vector<json> leases = json_lines(require(start({"history", "data", "--kind=lease"})));
  const json& last = leases.at(leases.size() - 1);
  const Duration killed{last.at("clock_ns").get<std::int64_t>()};
  ASSERT_GT(Duration{last.at("until_ns").get<std::int64_t>()}, killed);
  expect_every_tick(killed);
}

const auto since_format_3 = testing::Values(3U, 4U, 5U, 6U);

class LaggingFolders : public BusyFolders, public testing::WithParamInterface<std::uint32_t> {};

INSTANTIATE_TEST_SUITE_P(Released, LaggingFolders, since_format_3, testing::PrintToStringParamName());

TEST_P(LaggingFolders, ThatWereKilledWithTheDisksBehindGoOnWithEveryTick) {
  unpack(GetParam(), "busy");
  const std::vector<json> steps = json_lines(require(start({"history", "data", "--kind=step"})));
  expect_every_tick(Duration{steps.at(steps.size() - 1).at("clock_ns").get<std::int64_t>()});
}

const auto ends = testing::Values("stopped", "killed");

#ifdef WITH_PYTHON

class PythonFolders : public Unpacked,
                      public testing::WithParamInterface<std::tuple<std::uint32_t, std::string>> {
 protected:
  PythonFolders() {
    unpack(format_, "python-" + end_, format_ < 3 ? "python" : "folders");
    if (format_ < 6)  // The upgrade's step.
      write("depot.toml", "files = [\"tariff.py\"]\n" + read_text(folder_ / "depot.toml"));
  }

  void expect_replay() {
    // Format 1 kept no code.
    require(start(format_ == 1 ? Arguments{"replay", "data", "--module=depot.toml"}
                               : Arguments{"replay", "data"}));
  }

  /// The totals show the state, and the reminders the actions that were pending.
  void expect_to_bill_on() {
    start_nodes();
    {
      Client client = connect();
      send_crates(client, stored::billed + 10);
      expect_tallies(*client.subscribe<Tally>({.durable = "tallies"}), 1, stored::billed + 10);
      expect_tallies(*client.subscribe<Tally>({.durable = "reminders"}), 1, stored::billed);
    }
    stop_nodes();
    expect_sound({"data", "--stopped"});
    expect_replay();
  }

  const std::uint32_t format_ = std::get<0>(GetParam());
  const std::string end_ = std::get<1>(GetParam());
};

INSTANTIATE_TEST_SUITE_P(Released, PythonFolders, testing::Combine(released, ends), name_of_format_and_end);

TEST_P(PythonFolders, HoldTheRecordsThatTheirWriterSaw) {
  EXPECT_THAT(kinds_as_written(), IsSupersetOf({"step", "message"}));
  expect_sound({"data"});
  expect_replay();
}

TEST_P(PythonFolders, HaveStepsAfterTheLastSnapshotOnlyIfKilled) {
  const folder::FolderView node{folder_ / "data/node0"};
  const Plan plan = node.load_plan();
  std::int64_t steps = 0;
  for (const ShardId shard : node.shard_ids()) {
    if (plan.shards.at(shard).federates.front().name != "cashier") continue;
    storage::SimDisk disk = simulated(node.log_path(shard));
    for (const storage::Entry& entry : entries_on(disk)) {
      history::scan_batch(*entry.payload, Overloaded{[&](const history::Step&) { ++steps; },
                                                     [&](const history::Snapshot&) { steps = 0; }});
    }
  }
  EXPECT_EQ(steps, end_ == "killed" ? stored::billed - stored::billed_at_stop : 0);
}

TEST_P(PythonFolders, GoOn) { expect_to_bill_on(); }

TEST_P(PythonFolders, GoOnThroughAChange) {
  if (end_ == "killed") {
    start_nodes();
    stop_nodes();
    always_.clear();
  }
  write("depot.toml",
        read_text(folder_ / "depot.toml") + "subscriber.added = { from = \"cashier.tally\" }\n");
  require(command({"change", "depot.toml", "--data=data"}));
  expect_to_bill_on();
}

TEST_P(PythonFolders, KeepTheFeesOfTheOldTariffUnderANewOne) {
  const std::string old_tariff = read_text(folder_ / "tariff.py");
  const std::string new_tariff =
      fmt::format("def fee(number):\n    return number if number > {} else 0\n", stored::billed);
  write("tariff.py", new_tariff);
  if (end_ == "killed" && format_ == 1) {
    // Its last steps have no states in the log and no kept code, so they need their own files once.
    const Arguments stand_in = std::exchange(always_, {});
    launch_nodes({});
    await("the refusal", [&] {
      Program& status = command({"status"});
      return status.exit_code() == 2 && status.out().find("LACKS THE CODE") != std::string::npos;
    });
    for (Program* node : nodes_) node->signal(SIGKILL);
    for (Program* node : nodes_) node->exit_code();
    write("tariff.py", old_tariff);
    start_nodes(stand_in);
    stop_nodes();
    write("tariff.py", new_tariff);
  }
  start_nodes();
  require(command({"apply", "depot.toml", "--trial=0s", "--timeout=90s"}));
  Client client = connect();
  send_crates(client, stored::billed + 10);
  expect_tallies(*client.subscribe<Tally>({.durable = "tallies"}), 1, stored::billed + 10);
}

#endif

/// With the broker's own file, which holds the bridge's session.
class BridgedFolders : public Unpacked,
                       public testing::WithParamInterface<std::tuple<std::uint32_t, std::string>> {
 protected:
  BridgedFolders() { unpack(std::get<0>(GetParam()), "bridge-" + end_); }

  const std::string end_ = std::get<1>(GetParam());
};

INSTANTIATE_TEST_SUITE_P(Released, BridgedFolders, testing::Combine(since_format_3, ends),
                         name_of_format_and_end);

TEST_P(BridgedFolders, HoldTheRecordsThatTheirWriterSaw) {
  EXPECT_THAT(kinds_as_written(), IsSupersetOf({"step", "message"}));
  expect_sound({"data"});
  EXPECT_THAT(json_lines(require(start({"history", "data", "--kind=step", "--federate=counter"}))),
              testing::SizeIs(end_ == "killed" ? stored::saved_at_kill : stored::bridged));
}

TEST_P(BridgedFolders, GetEachMessageThatTheBrokerHeldOnce) {
  start_nodes();
  start_broker(advised_settings());
  Program& bridge = start_bridge(stored::routes);
  publish_crates(stored::sent_to_broker + 1, stored::sent_to_broker + 10);
  Client client = connect();
  for (const char* name : {"tallies", "planned"})
    expect_tallies(*client.subscribe<Tally>({.durable = name}), 1, stored::sent_to_broker + 10);
  EXPECT_EQ(counts_at_exit(bridge).at("gaps"), 0);
}

}  // namespace
}  // namespace tw::test
