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
#include "storage/state_file.hpp"
#include "stored_format/depot_fixture.hpp"

namespace tw::test {
namespace {

using testing::IsSupersetOf;

/// A later version may say more.
void expect_all_that_was_said(const json& now, const json& then) {
  const json flat = now.flatten();
  const json wanted = then.flatten();
  for (const auto& [key, value] : wanted.items()) ASSERT_EQ(flat.value(key, json{}), value) << key;
}

class Unpacked : public DepotFixture {
 protected:
  void unpack(std::uint32_t format, const std::string& name, std::string_view archive = "folders") {
    tar(folder_, {"xf", fmt::format("{}/format-{}/{}.tar.xz", FORMATS, format, archive), name});
    for (const auto& entry : fs::directory_iterator{folder_ / name})
      fs::rename(entry, folder_ / entry.path().filename());
    fs::create_symlink(DEPOT_MODULE, folder_ / "depot.so");
    write_cluster(depot_nodes);
    // The module is the same source, which a log of format 1 cannot show.
    if (format == 1 && name.ends_with("killed")) always_.emplace_back("--stand-in-for=0000000000000000");
  }

  void expect_sound(Arguments arguments) {
    arguments.insert(arguments.begin(), {"verify", "--json"});
    const json verdict = json::parse(require(start(arguments)));
    EXPECT_EQ(verdict.at("violations"), 0);
    EXPECT_GT(verdict.at("messages_checked"), 0);
  }

  /// The kinds of the records, each of which must be as its writer listed it.
  std::set<std::string> kinds_as_written() {
    const std::vector<json> then = json_lines(read_text(folder_ / "history.jsonl"));
    const std::vector<json> now = json_lines(history_of("data"));
    EXPECT_EQ(now.size(), then.size());
    std::set<std::string> kinds;
    for (std::size_t line = 0; line < then.size() && !HasFailure(); ++line) {
      SCOPED_TRACE(fmt::format("line {}", line + 1));
      expect_all_that_was_said(now[line], then[line]);
      kinds.insert(now[line].at("kind").get<std::string>());
    }
    return kinds;
  }

  void expect_to_go_on() {
    start_nodes();
    Program& status = command({"status"});
    // A takeover may come at any time, and a copy is then behind for a moment.
    EXPECT_THAT(status.exit_code(), testing::AnyOf(0, 2));
    EXPECT_THAT(status.out(), HasSubstr("drained"));
    {
      Client client = connect();
      send_crates(client, stored::crates + 10);
      send_stray(client, stored::strays + 1);
      expect_tallies(*client.subscribe<Tally>({.durable = "tallies"}), stored::acknowledged + 1,
                     stored::crates + 10);
      expect_tallies(*client.subscribe<Tally>({.durable = "late"}), 1, stored::strays + 1);
      expect_tallies(*client.subscribe<Tally>({.durable = "planned"}), 1, stored::bookings);

      const auto publisher = client.publisher();
      publisher->end_stream(publisher->port<Crate>("booking"));
      publisher->flush();
    }
    stop_nodes();
    expect_sound({"data", "--stopped"});
  }
};

std::int64_t total(const json& listing, const char* key) {
  std::int64_t sum = 0;
  for (const json& incident : listing.at("incidents")) sum += incident.at(key).get<std::int64_t>();
  return sum;
}

class Folders : public Unpacked, public testing::WithParamInterface<std::tuple<std::uint32_t, std::string>> {
 protected:
  Folders() { unpack(std::get<0>(GetParam()), std::get<1>(GetParam())); }
};

class StoppedFolders : public Unpacked, public testing::WithParamInterface<std::uint32_t> {
 protected:
  StoppedFolders() { unpack(GetParam(), "stopped"); }
};

const auto released = testing::Values(1U, 2U, 3U);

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

/// Generation 0 was ended by a release that carried no records on.
class Generations : public Unpacked {
 protected:
  Generations() { unpack(2, "stopped"); }

  void edit(const std::string& from, const std::string& to) const {
    std::string text = read_text(folder_ / "depot.toml");
    write("depot.toml", text.replace(text.find(from), from.size(), to));
  }

  void add_subscriber(const std::string& name) const {
    edit("subscriber.late", fmt::format("subscriber.{}.from = \"counter.tally\"\nsubscriber.late", name));
  }

  void remove_from(const std::vector<std::string>& nodes, const std::string& name) const {
    for (const std::string& node : nodes) ASSERT_GT(fs::remove_all(folder_ / "data" / node / name), 0);
  }

  Program& incidents(int exit_code, Arguments arguments = {"data"}) {
    arguments.insert(arguments.begin(), {"incidents", "--json"});
    Program& program = start(arguments);
    EXPECT_EQ(program.exit_code(), exit_code) << program.err();
    return program;
  }

  /// Every record of the first `count` incidents.
  std::string records(std::size_t count) {
    std::string lines;
    for (std::size_t number = 1; number <= count; ++number)
      lines += incidents(0, {"data", fmt::format("--list={}", number)}).out();
    return lines;
  }

  void change_by_exports() {
    Arguments combine{"change", "combine", "depot.toml", "--out=pack"};
    for (const std::string& node : all_) {
      require(start({"change", "export", "data/" + node, "--out=" + node + ".export"}));
      combine.push_back(node + ".export");
    }
    require(command(combine));
    for (const std::string& node : all_)
      require(start({"change", "install", "pack", "--data=data", "--name=" + node}));
  }

  void replace_each_disk() {
    const std::string ticket = node::to_ticket(folder::FolderView{folder_ / "data/node0"}.identity());
    const auto await_copies = [&] {
      await("current copies", [&] { return command({"status", "--copies"}).exit_code() == 0; });
    };
    start_nodes();
    for (NodeId node = 0; node < depot_nodes; ++node) {
      await_copies();
      kill_node(node);
      fs::remove_all(folder_ / "data" / all_[node]);
      require(command({"init", "depot.toml", "--data=data", "--name=" + all_[node], "--replace", ticket}));
      nodes_[node] = &start_node(node);
    }
    await_copies();
    for (NodeId node = 0; node < depot_nodes; ++node) kill_node(node);
  }

  const std::vector<std::string> all_{"node0", "node1", "node2"};
};

TEST_F(Generations, IncidentsSaysWhenDisksHaveLostOneThatWasNotCarriedOn) {
  remove_from({"node0"}, "generation-0");
  EXPECT_THAT(incidents(0).err(), testing::Not(HasSubstr("generation-0")));
  incidents(0, {"data/node1"});
  EXPECT_THAT(incidents(2, {"data/node0"}).err(), HasSubstr("give an older node's folder"));
  remove_from({"node1"}, "generation-0");
  EXPECT_THAT(incidents(2).err(), HasSubstr("generation-0 is gone from some"));
  remove_from({"node2"}, "generation-0");
  EXPECT_THAT(incidents(2).err(), HasSubstr("none of these folders has generation-0"));

  add_subscriber("added");
  require(command({"change", "depot.toml", "--data=data"}));
  incidents(2);
  incidents(0, {"data/node0/generation-1", "data/node1/generation-1", "data/node2/generation-1"});
}

TEST_F(Generations, OneThatHasOutlivedItsRecordsMayGo) {
  remove_from(all_, "generation-0");
  edit("\"forever\"", "\"1h\"");
  require(command({"change", "depot.toml", "--data=data"}));
  start_nodes();  // Years have passed.
  stop_nodes();
  incidents(0);
}

TEST_F(Generations, OneThatIsLostAndHasExpiredIsNamedAndIsNoFailure) {
  remove_from(all_, "generation-0");
  start_nodes();  // Years have passed, so what the change carries on is far younger than what is lost.
  stop_nodes();
  incidents(2);
  edit("\"forever\"", "\"1h\"");
  require(command({"change", "depot.toml", "--data=data"}));
  start_nodes();
  stop_nodes();
  EXPECT_THAT(incidents(0).err(), HasSubstr("none of these folders has generation-0"));
}

TEST_F(Generations, RecordsOutliveTwoChangesAndEveryDisk) {
  remove_from(all_, "generation-0");
  const json before = json::parse(incidents(2).out());
  ASSERT_GT(total(before, "tardy"), 0);
  ASSERT_GT(total(before, "timeouts"), 0);
  const std::string listed = records(before.at("incidents").size());

  add_subscriber("added");
  edit("replay_window", "incident_quota = \"1MiB\", replay_window");
  require(command({"change", "depot.toml", "--data=data"}));
  EXPECT_EQ(json::parse(incidents(2).out()), before) << "none is listed twice";

  add_subscriber("another");
  change_by_exports();

  replace_each_disk();
  EXPECT_EQ(records(before.at("incidents").size()), listed);
}

TEST_F(Generations, OneThatWasLeftBehindIsCarriedOnByTheNextChange) {
  const json before = json::parse(incidents(0).out());
  const std::string listed = records(before.at("incidents").size());
  add_subscriber("added");
  require(command({"change", "depot.toml", "--data=data"}));
  EXPECT_EQ(json::parse(incidents(0).out()), before) << "none is listed twice";
  replace_each_disk();
  EXPECT_EQ(records(before.at("incidents").size()), listed);
}

TEST_F(Generations, OneThatWasLeftBehindIsCarriedOnFromTheExportsOfAMajority) {
  write("data/node0/generation-0/plan", "damaged");
  add_subscriber("added");
  change_by_exports();
  for (const char* name : {"generation-0", "generation-1"}) remove_from(all_, name);
  EXPECT_EQ(total(json::parse(incidents(0).out()), "tardy"), stored::strays);
}

TEST_F(Generations, OneThatOnlyAMinorityHasIsCarriedOnAndStillCountsAsIncomplete) {
  remove_from({"node0", "node1"}, "generation-0");
  add_subscriber("added");
  require(command({"change", "depot.toml", "--data=data"}));
  remove_from({"node2"}, "generation-0");
  EXPECT_EQ(total(json::parse(incidents(2).out()), "tardy"), stored::strays);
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

TEST_F(BusyFolders, ThatWereKilledWithTheDisksBehindGoOnWithEveryTick) {
  unpack(3, "busy");
  const std::vector<json> steps = json_lines(require(start({"history", "data", "--kind=step"})));
  expect_every_tick(Duration{steps.at(steps.size() - 1).at("clock_ns").get<std::int64_t>()});
}

const auto ends = testing::Values("stopped", "killed");
const auto name_of_end = [](const testing::TestParamInfo<std::string>& test) { return test.param; };

#ifdef WITH_PYTHON

class PythonFolders : public Unpacked,
                      public testing::WithParamInterface<std::tuple<std::uint32_t, std::string>> {
 protected:
  PythonFolders() { unpack(format_, "python-" + end_, format_ < 3 ? "python" : "folders"); }

  void expect_replay() {
    // Format 1 kept no code.
    require(start(format_ == 1 ? Arguments{"replay", "data", "--module=cashier.py"}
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

TEST_P(PythonFolders, KeepTheFeesOfTheOldTariffUnderANewOne) {
  const std::string old_tariff = read_text(folder_ / "tariff.py");
  const std::string new_tariff =
      fmt::format("def fee(number):\n    return number if number > {} else 0\n", stored::billed);
  write("tariff.py", new_tariff);
  if (end_ == "killed") {
    // Its last steps have no states in the log, so they need their own files once.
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
  Client client = connect();
  send_crates(client, stored::billed + 10);
  expect_tallies(*client.subscribe<Tally>({.durable = "tallies"}), 1, stored::billed + 10);
}

#endif

/// With the broker's own file, which holds the bridge's session.
class BridgedFolders : public Unpacked, public testing::WithParamInterface<std::string> {
 protected:
  BridgedFolders() { unpack(3, "bridge-" + GetParam()); }
};

INSTANTIATE_TEST_SUITE_P(Released, BridgedFolders, ends, name_of_end);

TEST_P(BridgedFolders, HoldTheRecordsThatTheirWriterSaw) {
  EXPECT_THAT(kinds_as_written(), IsSupersetOf({"step", "message"}));
  expect_sound({"data"});
  EXPECT_THAT(json_lines(require(start({"history", "data", "--kind=step", "--federate=counter"}))),
              testing::SizeIs(GetParam() == "killed" ? stored::saved_at_kill : stored::bridged));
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

class Versions : public Unpacked {
 protected:
  Versions() { unpack(1, "stopped"); }

  static storage::StateFile state_beside(const fs::path& file) {
    return {*storage::open_disk(file.parent_path()), storage::Access::read};
  }

  /// What seeds the checksum of the envelope that this file of a node's folder starts with.
  static std::uint64_t seed_of(const fs::path& file) {
    const fs::path directory = file.parent_path();
    if (const auto segment = storage::SegmentFile::parse(file.filename()))
      return segment->seed(state_beside(file).state().log_id);
    if (file.filename() == folder::plan_file)
      return folder::FolderView{directory}.identity().plan_fingerprint;
    if (file.filename() != folder::node_plan_file) return 0;
    const folder::FolderView node{directory};
    return folder::seed_of(node.identity(), node.node());
  }

  static bool holds_releases(const fs::path& file) { return file.parent_path().filename() == "releases"; }

  /// The file as a later format would start it. Nothing if it does not start with a version.
  static std::optional<Bytes> in_next_format(const fs::path& file) {
    Bytes content = folder::read_file(file);
    if (holds_releases(file))
      return std::exchange(content.at(0), format_version + 1) == 1 ? std::optional{content} : std::nullopt;
    const auto unsealed = storage::unseal_body(content, seed_of(file), file);
    if (!unsealed) return std::nullopt;
    std::ranges::copy(storage::seal(unsealed->body, seed_of(file), format_version + 1), content.begin());
    return content;
  }

  [[nodiscard]] std::set<fs::path> files_in(const fs::path& directory) const {
    std::set<fs::path> files;
    for (const auto& entry : fs::recursive_directory_iterator{folder_ / directory}) {
      if (entry.is_regular_file() && entry.file_size() > 0) files.insert(entry.path());
    }
    return files;
  }

  /// The newest file of node0's that holds something, and whose path ends like `pattern`.
  [[nodiscard]] fs::path newest(const std::string& pattern) const {
    for (const fs::path& file : files_in("data/node0") | std::views::reverse) {
      const std::string name = file.lexically_relative(folder_ / "data/node0");
      if (testing::Value(name, testing::MatchesRegex(pattern)) && in_next_format(file)) return file;
    }
    throw std::runtime_error("no file is like " + pattern);
  }

  void expect_refusal_of(const std::string& pattern, const std::function<Program&()>& reader) {
    const fs::path file = newest(pattern);
    const Bytes original = folder::read_file(file);
    const Bytes later = *in_next_format(file);
    folder::write_file(file, later);
    Program& program = reader();
    EXPECT_EQ(program.exit_code(), 1) << pattern;
    EXPECT_THAT(program.out() + program.err(),
                HasSubstr(fmt::format(
                    "{} is in format {}, newer than the format {} that this Tagwarden writes",
                    file.lexically_relative(folder_).string(), format_version + 1, format_version)));
    ASSERT_TRUE(folder::read_file(file) == later) << pattern << " was changed";
    folder::write_file(file, original);
  }
};

TEST_F(Versions, EveryFileWithContentHasOne) {
  const std::set<fs::path> files = files_in("data");
  EXPECT_GT(files.size(), 100U);
  const Bytes front{'T', 'A', 'G', 'W', 1, 0, 0, 0};
  for (const fs::path& file : files) {
    if (file.extension() != ".segment") {
      EXPECT_TRUE(in_next_format(file)) << file;
      continue;
    }
    // A spare is blank, or still starts as the segment did that it was recycled from.
    const Bytes content = folder::read_file(file);
    const bool blank = std::ranges::count(content, 0) == std::ssize(content);
    EXPECT_TRUE(blank || std::ranges::equal(ByteView{content}.first(front.size()), front)) << file;
  }
}

TEST_F(Versions, ANodeRefusesALaterOneAndSetsNothingAside) {
  for (const char* pattern :
       {"tagwarden-folder", "plan", "node-plan", "usage", "shard-[0-9]+/state", "shard-[0-9]+/.*segment",
        "shard-[0-9]+/.*thin", "shard-.*incidents/state", "shard-.*incidents/.*segment"}) {
    expect_refusal_of(pattern, [&]() -> Program& { return start_node(0); });
  }
  for (const fs::path& file : files_in("data/node0")) EXPECT_THAT(file.string(), Not(HasSubstr(".damaged")));
}

TEST_F(Versions, ToolsRefuseALaterOne) {
  for (const char* pattern : {"shard-[0-9]+/state", "shard-[0-9]+/.*segment", "shard-[0-9]+/.*thin"}) {
    for (const char* tool : {"verify", "history"})
      expect_refusal_of(pattern, [&]() -> Program& { return start({tool, "data"}); });
  }
  for (const char* pattern : {"releases/.*", "usage"})
    expect_refusal_of(pattern, [&]() -> Program& {
      return start({"sum-up", "data/node0", "--out=summary"});
    });
}

}  // namespace
}  // namespace tw::test
