// The command, on real folders and processes.

#include <sys/syscall.h>
#include <sys/wait.h>

#include <nlohmann/json.hpp>

#include "change/change.hpp"
#include "config/load.hpp"
#include "launch/reserved_port.hpp"
#include "process/harness.hpp"

namespace {

// In a child of the test, the number of renames and syncs after which it is killed.
std::atomic<long> steps_left = -1;

long step(long result) {
  if (steps_left.fetch_sub(1) == 1) ::kill(::getpid(), SIGKILL);
  return result;
}

}  // namespace

// These stand in for the C library's.
// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name)
extern "C" int fsync(int file) { return static_cast<int>(step(::syscall(SYS_fsync, file))); }
extern "C" int rename(const char* from, const char* to) noexcept {
  return static_cast<int>(step(::renameat(AT_FDCWD, from, AT_FDCWD, to)));
}
// NOLINTEND(readability-inconsistent-declaration-parameter-name)

namespace tw::test {
namespace {

using testing::HasSubstr;

class Change : public ProcessTest {
 protected:
  std::string succeed(const Arguments& arguments, int code = 0) {
    Program& program = start(arguments);
    EXPECT_EQ(program.exit_code(), code) << program.out();
    return program.out();
  }

  void up(Arguments options = {}) {
    options.insert(options.begin(),
                   {"up", "counting.toml", "--data=data", "--for=290ms", "--verify", "--no-realtime"});
    succeed(options);
  }

  void plan_cluster(const std::vector<std::string>& names, std::uint32_t copies = 3) {
    Cluster cluster{.copies = copies};
    for (const std::string& name : names)
      cluster.nodes.push_back({name, "127.0.0.1", ports_.emplace_back(io_).number()});
    std::ofstream{folder_ / "cluster.toml"} << config::cluster_file_text(cluster);
  }

  static Arguments node(const std::string& name) {
    return {"node",           "counting.toml", "--cluster=cluster.toml", "--data=host-" + name,
            "--name=" + name, "--no-realtime"};
  }

  void run_and_stop(const std::vector<std::string>& names) {
    const std::uint64_t before = sums_printed();
    std::vector<Program*> nodes(names.size());
    std::ranges::transform(names, nodes.begin(), [&](const std::string& name) { return &start(node(name)); });
    await("more sums", [&] { return sums_printed() > before + 20; });
    succeed({"stop", "--cluster=cluster.toml"});
    for (const std::string& name : names) EXPECT_FALSE(folder::is_in_use(folder_ / ("host-" + name) / name));
    for (Program* each : nodes) EXPECT_EQ(each->exit_code(), 0);
  }

  void create_on_hosts(const std::vector<std::string>& names) {
    plan_cluster(names);
    succeed({"init", "counting.toml", "--cluster=cluster.toml", "--data=all", "--start-in=200ms"});
    for (const std::string& name : names) {
      fs::create_directory(folder_ / ("host-" + name));
      fs::rename(folder_ / "all" / name, folder_ / ("host-" + name) / name);
    }
    run_and_stop(names);
  }

  void export_node(const std::string& name) {
    succeed({"change", "export", fmt::format("host-{0}/{0}", name), "--out", name + ".export"});
  }
  static Arguments install(const std::string& name) {
    return {"change", "install", "pack", "--data=host-" + name, "--name=" + name};
  }

  void copy(const fs::path& from, const fs::path& to) const {
    fs::remove_all(folder_ / to);
    fs::copy(folder_ / from, folder_ / to, fs::copy_options::recursive);
  }

  boost::asio::io_context io_;
  std::vector<launch::ReservedPort> ports_;
};

TEST_F(Change, UpPointsToItAndADryRunTouchesNothing) {
  up({"--nodes=2"});
  EXPECT_THAT(succeed({"change", "counting.toml", "--data=data"}), HasSubstr("nothing to change"));
  write_federation("timers.tick.period = \"5ms\"");
  expect_refusal({"up", "counting.toml", "--data=data"}, "`tagwarden change`");
  EXPECT_THAT(succeed({"change", "counting.toml", "--data=data", "--dry-run"}), HasSubstr("counter: timers"));
  write_federation();
  up();
  write_federation("timers.tick.period = \"5ms\"");
  succeed({"change", "counting.toml", "--data=data", "--nodes=1"});
  up();
  succeed({"change", "counting.toml", "--data=data", "--nodes=3"});
  up();
  EXPECT_NEAR(sums_printed(), 30 + 29 + 58 + 58, 3);
}

TEST_F(Change, AFederationThatRunsOrWasKilledIsRefused) {
  Program& running = start({"up", "counting.toml", "--data=data", "--no-realtime"});
  running.await_text("sum ");
  expect_refusal({"change", "counting.toml", "--data=data", "--nodes=2"}, "in use");
  running.signal(SIGKILL);
  running.exit_code();
  await("the node's end", [&] {
    return start({"change", "counting.toml", "--data=data", "--nodes=2"}).exit_code() == 2;
  });
  EXPECT_THAT(programs_.back().out(), HasSubstr("let it catch up, and stop it"));
  up();
}

TEST_F(Change, ADryRunWorksWhileTheNodesDo) {
  Program& running = start({"up", "counting.toml", "--data=data", "--nodes=3", "--no-realtime"});
  await("some snapshots", [&] { return sums_printed() > 200; });
  write_federation("timers.tick.period = \"5ms\"");
  EXPECT_THAT(succeed({"change", "counting.toml", "--data=data", "--dry-run"}),
              testing::AllOf(HasSubstr("counter: timers"), HasSubstr("since it is running")));

  std::ofstream{folder_ / "less.toml"}
      << fmt::format("module = '{}'\nfederate.counter.type = 'Counter'\n", COUNTING_MODULE);
  Arguments combine{"change", "combine", "less.toml", "--dry-run", "--json"};
  for (const std::string name : {"node0", "node1", "node2"}) {
    succeed({"change", "export", "data/" + name, "--dry-run", "--out", name});
    combine.push_back(name);
  }
  const auto review = nlohmann::json::parse(succeed(combine, 2));
  EXPECT_EQ(review.at("running"), true);
  EXPECT_EQ(review.at("losses").at(0).at("name"), "adder");
  running.signal(SIGINT);
  EXPECT_EQ(running.exit_code(), 0);
}

TEST_F(Change, ItWaitsForAnUpThatHasYetToEndAfterAStop) {
  Program& running = start({"up", "counting.toml", "--data=data", "--nodes=3", "--no-realtime"});
  running.await_text("sum ");
  running.await_text("ready after");
  running.signal(SIGSTOP);
  succeed({"stop", "--cluster=data/cluster.toml"});
  Program& change = start({"change", "counting.toml", "--data=data", "--nodes=2"});
  await("a word from it", [&] { return !change.err().empty(); });
  running.signal(SIGCONT);
  EXPECT_EQ(change.exit_code(), 0);
  EXPECT_EQ(running.exit_code(), 0);
}

TEST_F(Change, HostsExportAndInstallAloneAndAnOldDiskStaysOut) {
  create_on_hosts({"a", "b", "c"});
  copy("host-b", "old-b");
  for (const char* name : {"a", "b", "c"}) export_node(name);
  expect_refusal(node("a"), "frozen for a change");

  plan_cluster({"d", "b", "c", "e"});
  Arguments combine{"change",     "combine", "counting.toml", "--cluster=cluster.toml",
                    "--out=pack", "--json",  "a.export",      "b.export"};
  expect_refusal(combine, "--without c");
  combine.emplace_back("c.export");
  const std::string ticket = nlohmann::json::parse(succeed(combine)).at("ticket");
  expect_refusal(combine, "holds a change already");
  EXPECT_THAT(succeed(install("a")), HasSubstr("retired"));
  for (const char* name : {"b", "c", "d", "e"}) succeed(install(name));
  run_and_stop({"b", "c", "d", "e"});
  EXPECT_THAT(succeed(install("b")), HasSubstr("already installed"));

  copy("old-b", "host-b");
  const std::array pair{&start(node("b")), &start(node("c"))};
  await("a refusal",
        [&] { return (pair[0]->err() + pair[1]->err()).find("missed a change") != std::string::npos; });
  for (const Program* each : pair) each->signal(SIGTERM);
  for (Program* each : pair) each->exit_code();
  expect_refusal(install("b"), "may have run since");
  fs::remove_all(folder_ / "host-b");
  expect_refusal(install("b"), "init --replace");
  succeed({"init", "counting.toml", "--cluster=cluster.toml", "--data=host-b", "--name=b",
           "--replace=" + ticket});
  run_and_stop({"b", "c", "d", "e"});
  succeed({"verify", "host-b", "host-c", "host-d", "host-e"});
}

TEST_F(Change, AnOldDiskStaysOutEvenIfThePlanIsItsOwnAgain) {
  create_on_hosts({"a", "b", "c"});
  copy("host-c", "old-c");
  for (const char* settings : {"timers.tick.period = \"5ms\"", ""}) {
    write_federation(settings);
    fs::remove_all(folder_ / "pack");
    for (const char* name : {"a", "b", "c"}) export_node(name);
    succeed({"change", "combine", "counting.toml", "--out=pack", "a.export", "b.export", "c.export"});
    for (const char* name : {"a", "b", "c"}) succeed(install(name));
  }
  copy("old-c", "host-c");
  const std::array nodes{&start(node("a")), &start(node("b")), &start(node("c"))};
  await("a refusal", [&] {
    return std::ranges::any_of(
        nodes, [](Program* each) { return each->err().find("missed a change") != std::string::npos; });
  });
}

TEST_F(Change, RefusesABackupThatWasTriedWithOneOtherCopyWhileItsNodeWasDown) {
  const auto run_on_a_vouch = [&](const std::vector<std::string>& names) {
    std::vector<Program*> nodes;
    for (const std::string& name : names) {
      Arguments arguments = node(name);
      arguments.emplace_back("--vouch");
      nodes.push_back(&start(arguments));
    }
    await("sums", [&] { return std::ranges::count(nodes[0]->out() + nodes[1]->out(), '\n') > 20; });
    for (const Program* each : nodes) each->signal(SIGTERM);
    for (Program* each : nodes) each->exit_code();
  };
  create_on_hosts({"a", "b", "c"});
  copy("host-b", "real-b");
  run_on_a_vouch({"a", "b"});
  copy("real-b", "host-b");
  run_on_a_vouch({"b", "c"});

  write_federation("timers.tick.period = \"5ms\"");
  for (const char* name : {"a", "b", "c"}) export_node(name);
  EXPECT_THAT(
      succeed({"change", "combine", "counting.toml", "--out=pack", "a.export", "b.export", "c.export"}, 2),
      HasSubstr("no other disk knows the run that wrote the log of a"));
  EXPECT_THAT(
      succeed({"change", "combine", "counting.toml", "--out=pack", "--without=b", "a.export", "c.export"}, 2),
      HasSubstr("no other disk knows the run that wrote the log of a"));
}

TEST_F(Change, ALostNodeCanBeLeftOutAndACancelledChangeCannotBeInstalled) {
  create_on_hosts({"a", "b", "c"});
  for (const char* name : {"a", "b"}) export_node(name);
  plan_cluster({"a", "b"});
  const Arguments combine{"change",     "combine",     "counting.toml", "--cluster=cluster.toml",
                          "--out=pack", "--without=c", "a.export",      "b.export"};
  succeed(combine);
  succeed({"change", "cancel", "host-a"});
  expect_refusal(install("a"), "may have run since");
  export_node("a");
  fs::remove_all(folder_ / "pack");
  succeed(combine);
  for (const char* name : {"a", "b"}) succeed(install(name));
  run_and_stop({"a", "b"});
}

TEST_F(Change, ClientsMakeNoDuplicateMissNothingAndNeverMisreadACursor) {
  // The two ports share a shard at first, and are then parted.
  const auto write = [&](int right_node) {
    std::ofstream{folder_ / "counting.toml"} << fmt::format(R"(
      module = "{}"
      ingress.left.pin = 0
      ingress.right.pin = {}
      federate.first.type = "Adder"
      federate.second.type = "Adder"
      subscriber.books.from = "second.sum"
      connect = [{{ from = "left", to = "first" }}, {{ from = "right", to = "second" }}])",
                                                            COUNTING_MODULE, right_node);
  };
  const auto run = [&]() -> Program& {
    Program& cluster =
        start({"up", "counting.toml", "--data=data", "--nodes=2", "--no-realtime", "--verify"});
    cluster.await_text("ready");
    return cluster;
  };
  const auto publish = [&](int lines) {
    std::ofstream input{folder_ / "input.jsonl"};
    for (int line = 1; line <= lines; ++line)
      input << nlohmann::json{{"port", line % 3 == 0 ? "left" : "right"}, {"value", line}} << '\n';
    input.close();
    const std::string command = fmt::format(
        "cd '{}' && '{}' publish --session=day --cluster=data/cluster.toml <input.jsonl >receipts",
        folder_.string(), TAGWARDEN);
    ASSERT_EQ(std::system(command.c_str()), 0);
  };
  const auto tail = [&](Arguments options) {
    options.insert(options.begin(), {"tail", "--cluster=data/cluster.toml"});
    return options;
  };
  const auto read_books = [&](int count) {
    std::istringstream lines{succeed(tail({"--durable=books", fmt::format("--count={}", count)}))};
    std::vector<int> sums;
    for (std::string line; std::getline(lines, line);)
      sums.push_back(nlohmann::json::parse(line).at("value"));
    return sums;
  };

  write(0);
  Program& before = run();
  publish(6);
  EXPECT_THAT(read_books(2), testing::ElementsAre(1, 3));
  const std::string cursor =
      nlohmann::json::parse(succeed(tail({"second.sum", "--from-start", "--count=1"}))).at("cursor");
  Program& follower = start(tail({"second.sum", "--from-start", "--follow"}));
  follower.await_text("value");
  before.signal(SIGINT);
  ASSERT_EQ(before.exit_code(), 0);

  write(1);
  succeed({"change", "counting.toml", "--data=data"});
  Program& after = run();
  publish(8);
  EXPECT_THAT(read_books(4), testing::ElementsAre(7, 12, 19, 27));
  expect_refusal(tail({"second.sum", "--cursor=" + cursor}), "before a change");
  EXPECT_EQ(follower.exit_code(), 1);
  EXPECT_THAT(follower.err(), HasSubstr("start the client again"));
  after.signal(SIGINT);
  EXPECT_EQ(after.exit_code(), 0);
}

TEST_F(Change, ABackupCopiedOverAChangedFolderIsRefusedBeforeAnythingIsFrozen) {
  up({"--nodes=2"});
  fs::create_directory(folder_ / "data/node1/generation-0");
  write_federation("timers.tick.period = \"5ms\"");
  expect_refusal({"change", "counting.toml", "--data=data"}, "node1/generation-0 is left from");
  expect_refusal({"change", "export", "data/node1", "--out=export"}, "node1/generation-0 is left from");
  for (const char* node : {"node0", "node1"}) EXPECT_FALSE(fs::exists(folder_ / "data" / node / "frozen"));
}

TEST_F(Change, NoNodeIsThawedBesideAChangeThatMustBeFinished) {
  up({"--nodes=1"});
  write_federation("timers.tick.period = \"5ms\"");
  succeed({"change", "export", "data/node0", "--out=export"});
  succeed({"change", "combine", "counting.toml", "export", "--out=data/change.pack"});
  expect_refusal({"change", "cancel", "data/node0/"}, "point of no return");
  succeed({"change", "counting.toml", "--data=data"});
  up();
}

TEST_F(Change, CombineWritesOverNothingButItsOwnUnfinishedWork) {
  up({"--nodes=1"});
  write_federation("timers.tick.period = \"5ms\"");
  succeed({"change", "export", "data/node0", "--out=export"});
  for (const std::string out : {"data/node0", "."})
    expect_refusal({"change", "combine", "counting.toml", "export", "--out=" + out},
                   "needs a folder of its own");
  succeed({"change", "combine", "counting.toml", "export", "--out=pack"});
  fs::remove(folder_ / "pack/change");
  succeed({"change", "combine", "counting.toml", "export", "--out=pack"});
}

/// The latest snapshots in every copy of every shard.
std::vector<Bytes> saved_states(const fs::path& data) {
  std::vector<Bytes> states;
  for (const folder::FolderView& view : folder::find_folders({data})) {
    states.push_back(to_bytes(view.identity().generation));
    states.push_back(to_bytes(change::read_folder(folder::DataFolder{view.path()}, {}).shards));
  }
  return states;
}

TEST_F(Change, KilledAfterAnyStepItIsFinishedByRunningItAgain) {
  plan_cluster({"node0", "fresh"}, 1);
  up({"--nodes=2", "--copies=1"});
  const std::uint64_t before = sums_printed();
  copy("data", "stopped");
  const change::Options options{.federation = folder_ / "counting.toml", .cluster = folder_ / "cluster.toml"};
  change::change_in_place(folder_ / "data", options);
  const std::vector<Bytes> expected = saved_states(folder_ / "data");

  long steps = 1;
  for (;; ++steps) {
    SCOPED_TRACE(fmt::format("killed after {} steps", steps));
    copy("stopped", "data");
    const pid_t child = ::fork();
    if (child == 0) {
      steps_left = steps;
      change::change_in_place(folder_ / "data", options);
      std::_Exit(0);
    }
    int status = 0;
    ::waitpid(child, &status, 0);
    if (status == 0) break;
    ASSERT_EQ(WTERMSIG(status), SIGKILL);
    // No old node can run once the pack is whole, and no new one before it is whole itself.
    for (const char* name : {"node0", "node1"}) {
      const fs::path path = folder_ / "data" / name;
      if (fs::exists(folder_ / "data/change.pack/change") && folder::is_data_folder(path) &&
          folder::FolderView{path}.identity().generation == 0) {
        EXPECT_THROW(folder::DataFolder{path}, Error);
      }
    }
    change::change_in_place(folder_ / "data", options);
    ASSERT_EQ(saved_states(folder_ / "data"), expected);
    for (const char* name : {"node0", "node1"})
      ASSERT_TRUE(folder::is_data_folder(folder::earlier_generation(folder_ / "data" / name, 0)));
  }
  EXPECT_GT(steps, 50);
  up();
  EXPECT_GT(sums_printed(), before);
}

}  // namespace
}  // namespace tw::test
