// New code on real nodes: `apply` brings it, and no start or restart does.

#include <regex>

#include "clients/fixture.hpp"
#include "folder/modules.hpp"
#include "recovery/lease_entry.hpp"

namespace tw::test {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr std::string_view chain = R"(
federate.counter.type = "Counter"
federate.adder.type = "Adder"
federate.printer = { type = "Printer", deadline = "20s" }
connect = [{ from = "counter", to = "adder", apart = true }, { from = "adder", to = "printer", apart = true }]
)";

// The weight comes from a package beside it, which is not imported before the first step.
constexpr std::string_view python_chain = R"(
from dataclasses import dataclass
from pathlib import Path
import tagwarden as tw

UNIT = int((Path(__file__).parent / "unit.txt").read_text())

class Counter(tw.Federate):
    @dataclass
    class State:
        ticks: int = 0
    tick = tw.Timer(period=10_000_000)
    count = tw.Output(int)

    @tw.on(tick, writes=[count])
    def step(self):
        self.state.ticks += 1
        self.count.set(self.state.ticks)

class Adder(tw.Federate):
    @dataclass
    class State:
        sum: int = 0
    count = tw.Input(int)
    sum = tw.Output(int)

    @tw.on(count, writes=[sum])
    def add(self, number):
        import tariff.rates
        self.state.sum += UNIT * tariff.rates.WEIGHT * number
        self.sum.set(self.state.sum)

class Printer(tw.Sink):
    sum = tw.Input(int)

    @tw.on(sum)
    def show(self, got):
        print(f"sum {got.tag.time} {got.value}\n", end="")
)";

class NewCode : public BooksTest {
 protected:
  NewCode() { module_ = "chain.so"; }
  ~NewCode() override { ::unsetenv("DIFFERS_FROM"); }

  void put(int version) const {
    fs::copy_file(fmt::format(VERSIONS "/versions_{}.so", version), folder_ / module_,
                  fs::copy_options::overwrite_existing);
  }

  /// What each tag's sum was, whenever any process printed it.
  [[nodiscard]] std::map<std::int64_t, std::set<std::uint64_t>> sums() const {
    std::map<std::int64_t, std::set<std::uint64_t>> all;
    for (const Program& program : programs_) {
      std::istringstream lines{program.out()};
      for (std::string line, word; std::getline(lines, line) && !lines.eof();) {
        std::int64_t tag = 0;
        std::uint64_t sum = 0;
        if (std::istringstream{line} >> word >> tag >> sum && word == "sum") all[tag].insert(sum);
      }
    }
    return all;
  }

  void await_sums(std::size_t more) const {
    await("more sums", [this, enough = sums().size() + more] { return sums().size() >= enough; });
  }

  /// The versions that made the sums, one after the other. No tag may have had two.
  [[nodiscard]] std::vector<std::uint64_t> versions() const {
    std::vector<std::uint64_t> all;
    std::uint64_t count = 0;
    std::uint64_t before = 0;
    for (const auto& [tag, printed] : sums()) {
      const std::uint64_t added = *printed.begin() - std::exchange(before, *printed.begin());
      if (printed.size() > 1 || added % ++count != 0) {
        ADD_FAILURE() << "the sum at " << tag << " ns is " << testing::PrintToString(printed);
        return {};
      }
      if (all.empty() || all.back() != added / count) all.push_back(added / count);
    }
    return all;
  }

  /// Stops the nodes, and expects a history that is right and that the kept code makes again.
  void finish() {
    EXPECT_EQ(command({"stop"}).exit_code(), 0);
    for (Program* node : nodes_) node->exit_code();
    for (const char* check : {"verify", "replay"}) {
      Program& checking = start({check, "tagwarden-data"});
      EXPECT_EQ(checking.exit_code(), 0) << checking.out();
    }
  }

  [[nodiscard]] std::string quarantines() {
    Program& history = start({"history", "tagwarden-data", "--kind=quarantine"});
    history.exit_code();
    return history.out();
  }

  Program& restart(int exit_code, Arguments options = {"--trial=200ms"}) {
    options.insert(options.begin(), "restart");
    Program& restarting = command(options);
    EXPECT_EQ(restarting.exit_code(), exit_code) << restarting.out();
    return restarting;
  }

  Program& apply(int exit_code, const std::string& trial = "0s") {
    Program& applying = command({"apply", "books.toml", "--trial=" + trial});
    EXPECT_EQ(applying.exit_code(), exit_code) << applying.out();
    return applying;
  }

  void await_version(std::uint64_t version) const {
    await("the new code", [&] { return versions().empty() || versions().back() == version; });
  }

  void launch_python_chain() {
    module_ = "chain.py";
    write(module_, python_chain);
    write("unit.txt", "1");
    fs::create_directory(folder_ / "tariff");
    write("tariff/rates.py", "WEIGHT = 1");
    launch(3, "files = ['unit.txt', 'tariff']" + std::string{chain});
    await_sums(30);
  }

  void replace_disk(NodeId node) {
    kill_node(node);
    fs::remove_all(folder_ / fmt::format("tagwarden-data/node{}", node));
    std::smatch ticket;
    const std::string said = programs_.front().out();
    ASSERT_TRUE(std::regex_search(said, ticket, std::regex{"[0-9a-f]{32,}"})) << said;
    Program& init = command({"init", fmt::format("--name=node{}", node), "--replace=" + ticket.str()});
    ASSERT_EQ(init.exit_code(), 0) << init.err();
    run_node(node);
  }

  void kill_all() {
    for (const Program* node : nodes_) node->signal(SIGKILL);
    for (Program* node : nodes_) node->exit_code();
  }

  /// Kills the nodes while their disks stall. Returns how many sums had left.
  std::size_t crash_while_disks_stall() {
    await_sums(30);
    write("stall", "");
    std::this_thread::sleep_for(300ms);
    kill_all();
    fs::remove(folder_ / "stall");
    return sums().size();
  }

  void launch_on_disks_that_can_stall() {
    create(3, chain);
    const char* const given = std::getenv("ASAN_OPTIONS");
    ::setenv("ASAN_OPTIONS",
             fmt::format("{}:verify_asan_link_order=0", given != nullptr ? given : "").c_str(), 1);
    ::setenv("LD_PRELOAD", SLOW_SYNCS, 1);
    for (NodeId node = 0; node < 3; ++node) run_node(node);
    ::unsetenv("LD_PRELOAD");
  }

  /// Gives the module another name, and returns the one that it had.
  std::string touch_up() {
    const fs::path kept = fs::directory_iterator(folder_ / "tagwarden-data/node0/code")->path();
    std::ofstream{folder_ / module_, std::ios::app} << ' ';
    return kept.filename();
  }

  void run_stand_in(NodeId node, const std::string& code) {
    nodes_[node] = &command({"node", "--module=" + module_, fmt::format("--name=node{}", node),
                             "--no-realtime", "--stand-in-for=" + code});
  }

  void launch_chain() {
    put(1);
    launch(3, chain);
    await_sums(30);
  }
};

TEST_F(NewCode, NoSinkGetsOneIdWithTwoContentsAfterACrashOfAllNodes) {
  put(1);
  launch_on_disks_that_can_stall();
  // It differs only from the last step that left, so no replay of the others can tell it from the first.
  ::setenv("DIFFERS_FROM", std::to_string(crash_while_disks_stall()).c_str(), 1);
  put(2);
  run_all();
  apply(0);
  await_version(2);
  await_sums(150);
  finish();
  EXPECT_THAT(versions(), ElementsAre(1, 2));
  EXPECT_THAT(quarantines(), IsEmpty());
}

TEST_F(NewCode, APythonFederateReplaysWithThePackagesThatItImportedThen) {
#if defined(__SANITIZE_ADDRESS__) || defined(__SANITIZE_THREAD__)
  GTEST_SKIP() << "Python is not built with sanitizers";
#endif
  launch_python_chain();
  kill_all();
  write("tariff/rates.py", "WEIGHT = 2");
  run_all();
  await_sums(30);
  EXPECT_THAT(versions(), ElementsAre(1));
  apply(0);
  await_version(2);
  write("tariff/rates.py", "WEIGHT = 3");
  apply(0);
  await_version(3);
  EXPECT_THAT(versions(), ElementsAre(1, 2, 3));
  EXPECT_THAT(quarantines(), IsEmpty());
}

TEST_F(NewCode, PythonThatCannotStartIsRefused) {
#if defined(__SANITIZE_ADDRESS__) || defined(__SANITIZE_THREAD__)
  GTEST_SKIP() << "Python is not built with sanitizers";
#endif
  launch_python_chain();
  write(module_, std::string{python_chain} + "\nAdder.initial = lambda self: 1 / 0\n");
  Program& refused = apply(2, "1s");
  EXPECT_THAT(refused.out(), HasSubstr("ZeroDivisionError"));
  await_sums(30);
  await_health();
  EXPECT_THAT(versions(), ElementsAre(1));
  EXPECT_THAT(quarantines(), IsEmpty());
}

TEST_F(NewCode, AnApplyDeploysItAndAnotherRollsItBack) {
  launch_chain();
  for (const int version : {2, 1}) {
    put(version);
    apply(0);
    await_version(version);
  }
  await_health();
  finish();
  EXPECT_THAT(versions(), ElementsAre(1, 2, 1));
  EXPECT_THAT(quarantines(), IsEmpty());
}

TEST_F(NewCode, NoStartBringsItAndTheNodeAndRestartSaySo) {
  launch_chain();
  put(2);
  EXPECT_THAT(restart(0, {"--trial=0s", "--node=node0", "--node=node1"}).err(),
              HasSubstr("chain.so on node0, node1 differs from the code in force"));
  EXPECT_THAT(nodes_[0]->err(), HasSubstr("To run it, use `tagwarden apply`"));
  kill_all();
  run_all();
  await_sums(100);
  EXPECT_THAT(versions(), ElementsAre(1));

  apply(0);
  await_version(2);
  EXPECT_THAT(restart(0).err(), testing::Not(HasSubstr("differs")));
  put(1);
  EXPECT_THAT(restart(0).err(), HasSubstr("differs from the code in force"));
  kill_all();
  for (const char* file : {"books.toml", "chain.so"}) fs::remove(folder_ / file);
  run_node(0);
  for (const NodeId node : {1, 2})
    nodes_[node] = &command({"node", fmt::format("--name=node{}", node), "--no-realtime"});
  await_sums(100);
  finish();
  EXPECT_THAT(versions(), ElementsAre(1, 2));
  EXPECT_THAT(quarantines(), IsEmpty());
}

TEST_F(NewCode, CodeThatFailsItsTrialGoesBackAndTheFixLosesNothing) {
  launch_chain();
  put(3);
  EXPECT_THAT(apply(2, "2s").out(), HasSubstr("adder"));
  put(2);
  apply(0);
  await_version(2);
  finish();
  EXPECT_THAT(versions(), ElementsAre(1, 2));
}

TEST_F(NewCode, CodeThatCannotLoadAStateIsRefusedWithoutHarm) {
  launch_chain();
  put(4);
  EXPECT_THAT(apply(2, "1s").out(), testing::AnyOf(HasSubstr("adder"), HasSubstr("Adder")));
  await_health();
  await_sums(30);
  finish();
  EXPECT_THAT(versions(), ElementsAre(1));
}

TEST_F(NewCode, CodeThatCrashesAsItStartsAFederateIsRefusedAndOtherCodeIsThenTaken) {
  launch_chain();
  put(5);
  EXPECT_NE(command({"apply", "books.toml", "--trial=1s"}).exit_code(), 0);
  await_health();
  await_sums(30);
  put(2);
  apply(0);
  await_version(2);
  finish();
  EXPECT_THAT(versions(), ElementsAre(1, 2));
}

TEST_F(NewCode, NodesThatHaveLostTheEarlierCodeSaySoAndGoOnOnceItIsCopiedIn) {
  put(1);
  launch_on_disks_that_can_stall();
  crash_while_disks_stall();
  const fs::path data = folder_ / "tagwarden-data";
  recovery::append_leases(data);  // So the code is needed even just after a snapshot.
  fs::rename(data / "node0/code", folder_ / "backup");
  const fs::path name = fs::directory_iterator { folder_ / "backup" } -> path().filename();
  fs::remove_all(data / "node1/code");
  fs::copy_file(VERSIONS "/versions_2.so", data / "node2/code" / name / "module.so",
                fs::copy_options::overwrite_existing);
  put(2);
  for (NodeId node = 0; node < 3; ++node) run_node(node);
  await("the status", [&] {
    Program& status = command({"status"});
    return status.exit_code() == 2 &&
           status.out().find("node2 LACKS THE CODE " + name.string()) != std::string::npos;
  });
  EXPECT_THAT(versions(), ElementsAre(1));

  fs::copy(folder_ / "backup", data / "node1/code", fs::copy_options::recursive);
  await_health();
  await_sums(150);
  finish();
  EXPECT_THAT(versions(), ElementsAre(1));
}

TEST_F(NewCode, APinnedShardSurvivesADiskThatIsReplacedAsSoonAsStatusAllows) {
  put(1);
  launch(3, R"(
federate.counter.type = "Counter"
federate.adder = { type = "Adder", pin = 0 }
federate.printer = { type = "Printer", deadline = "20s" }
connect = [{ from = "counter", to = "adder", apart = true }, { from = "adder", to = "printer", apart = true }]
)");
  await_sums(30);
  put(2);
  apply(0);
  await("either go-ahead", [&] {
    Program& status = command({"status", "--copies", "--json"});
    return status.exit_code() == 0 ||
           json::parse(status.out().empty() ? "{}" : status.out()).value("healthy", false);
  });
  replace_disk(0);
  await_health();
  await_version(2);
  finish();
  EXPECT_THAT(versions(), ElementsAre(1, 2));
}

TEST_F(NewCode, OutlastsEveryDiskAndTheCertificateOfItsSigner) {
  put(1);
  create(3, chain);
  ASSERT_EQ(command({"certify"}).exit_code(), 0);
  run_all();
  await_sums(30);
  put(2);
  ASSERT_EQ(command({"certify", "--operator=night"}).exit_code(), 0);
  ASSERT_EQ(command({"apply", "books.toml", "--trial=0s", "--identity=keys/operator-night.pem"}).exit_code(),
            0);
  await_version(2);
  ASSERT_EQ(command({"certify", "--withdraw=operator-night"}).exit_code(), 0);
  put(1);
  for (NodeId node = 0; node < 3; ++node) {
    await("the go-ahead", [&] { return command({"status", "--copies"}).exit_code() == 0; });
    ASSERT_NO_FATAL_FAILURE(replace_disk(node));
    await_health();
  }
  await_sums(30);
  EXPECT_THAT(versions(), ElementsAre(1, 2));
}

TEST_F(NewCode, APeersCopyWithAnotherDigestIsNotTaken) {
  launch_chain();
  kill_node(0);
  const fs::path disk = folder_ / "tagwarden-data/node0";
  const CodeId code = folder::stored_codes(disk).at(0);
  fs::remove_all(disk / "code");
  // A file that is no part of the name.
  for (const char* peer : {"node1", "node2"}) {
    const fs::path given =
        folder::module_path(folder_ / "tagwarden-data" / peer, code) / module::given_directory;
    fs::create_directory(given);
    std::ofstream{given / "more"} << "more";
  }
  run_node(0);
  nodes_[0]->await_text("have another digest");
  EXPECT_FALSE(folder::has_module(disk, code));
  fs::remove_all(folder::module_path(folder_ / "tagwarden-data/node2", code) / module::given_directory);
  nodes_[0]->await_text("has fetched the code " + code_name(code) + " from node2");
}

TEST_F(NewCode, AStandInEndsOnceItsNodeIsRestartedWithOtherCode) {
  launch_chain();
  kill_all();
  const std::string earlier = touch_up();
  for (NodeId node = 0; node < 3; ++node) run_stand_in(node, earlier);
  await_health();
  put(2);
  restart(0);
  EXPECT_THAT(nodes_[0]->err(), HasSubstr("--stand-in-for no longer counts"));
  await_sums(30);
  EXPECT_THAT(versions(), ElementsAre(1));
  EXPECT_THAT(quarantines(), IsEmpty());
  apply(0);
  await_version(2);
  finish();
  EXPECT_THAT(versions(), ElementsAre(1, 2));
}

TEST_F(NewCode, AFolderKeepsEveryVersion) {
  put(1);
  copies_ = 1;
  launch(1, chain);
  const fs::path kept = folder_ / "tagwarden-data/node0/code";
  for (int version = 0; version < 10; ++version) {
    for (const fs::directory_entry& each : fs::directory_iterator{kept})
      fs::last_write_time(each, each.last_write_time() - std::chrono::days{1});
    touch_up();
    apply(0);
  }
  kill_all();
  run_all();
  await_sums(30);
  EXPECT_EQ(std::distance(fs::directory_iterator{kept}, {}), 11);
  EXPECT_THAT(versions(), ElementsAre(1));
}

}  // namespace
}  // namespace tw::test
