// However a node ends, the last call of each device that it has opened is its fail-safe.

#include <fcntl.h>

#include <random>

#include "clients/fixture.hpp"
#include "storage/directory_lock.hpp"

namespace tw::test {
namespace {

class Valves : public BooksTest {
 protected:
  /// With the default deadline a valve never lapses.
  void prepare(const std::string& deadline = "1h", const std::string& serial_line = "",
               const std::string& more = "") {
    fs::copy_file(VALVES_MODULE, folder_ / (module_ = "valves.so"));
    std::string federation = "federate.lever = { type = 'Lever', pin = 0 }\n";
    for (const char* valve : {"a", "b", "c"}) {
      federation += fmt::format(
          "federate.{} = {{ type = 'Valve', pin = 0, command_period = '10ms', deadline = '{}', "
          "params.serial_line = '{}'{} }}\n",
          valve, deadline, serial_line, more);
    }
    create(1, federation + R"(
connect = [{ from = "lever", to = "a" }, { from = "lever", to = "b" }, { from = "lever", to = "c" }])");
  }

  void begin(const Arguments& wrapper = {}) {
    next_wrapper_ = {"--default-signal", "prlimit", "--core=0"};
    next_wrapper_.insert(next_wrapper_.end(), wrapper.begin(), wrapper.end());
    run_node(0);
  }

  void run(const Arguments& wrapper = {}) {
    if (nodes_.empty()) prepare();
    begin(wrapper);
    await_commands();
  }

  Program& node() { return *nodes_[0]; }

  void await_commands() {
    const std::size_t seen = node().out().size();
    for (const char* line : {"a go", "b go", "c go"})
      await(line, [&] { return node().out().find(line, seen) != std::string::npos; });
  }

  static pid_t child_of(pid_t parent) {
    pid_t child = 0;
    await("a child", [&] {
      return static_cast<bool>(std::ifstream{fmt::format("/proc/{0}/task/{0}/children", parent)} >> child);
    });
    return child;
  }

  /// Waits until no process is left that could call them, and gives those whose last call was another.
  std::string left_running() {
    node().exit_code();
    await("the last calls",
          [&] { return storage::try_directory_lock(folder_ / "tagwarden-data/node0").has_value(); });
    std::map<std::string, std::string> last;
    std::istringstream lines{node().out()};
    for (std::string line; std::getline(lines, line);) last[line.substr(0, 2)] = line;
    std::string names;
    for (const std::string valve : {"a ", "b ", "c "}) {
      if (last.contains(valve) && last[valve] != valve + "safe") names += valve[0];
    }
    return names;
  }
};

class EverySignal : public Valves, public testing::WithParamInterface<int> {};

constexpr int signal_groups = 4;

TEST_P(EverySignal, AtAnyMomentLeavesNoDeviceRunning) {
  const std::set survived{SIGCHLD, SIGCONT, SIGURG,  SIGWINCH, SIGPIPE,
                          SIGSYS,  SIGSTOP, SIGTSTP, SIGTTIN,  SIGTTOU};
  std::mt19937 random{
      static_cast<std::uint32_t>(GetParam() + testing::UnitTest::GetInstance()->random_seed())};
  prepare();
  for (int signal = 1 + GetParam(); signal <= SIGRTMAX; signal += signal_groups) {
#if defined(__SANITIZE_ADDRESS__) || defined(__SANITIZE_THREAD__)
    // They would report the first, and are slow.
    if (std::set{SIGSEGV, SIGBUS, SIGFPE}.contains(signal) || signal > SIGRTMIN) continue;
#endif
    const std::string stage = std::array{"", "a open", "a go", "c go"}.at(random() % 4);
    begin();
    await("its start",
          [&] { return read_text(fmt::format("/proc/{}/comm", node().pid())) == "tagwarden\n"; });
    node().await_text(stage);
    std::this_thread::sleep_for(1us * (random() % 40'000));
    node().signal(signal);
    const bool is_the_c_librarys = signal > SIGSYS && signal < SIGRTMIN;
    if (survived.contains(signal) || is_the_c_librarys) node().signal(SIGKILL);
    EXPECT_EQ(left_running(), "") << "signal " << signal << " after \"" << stage << '"';
  }
}

INSTANTIATE_TEST_SUITE_P(Valves, EverySignal, testing::Range(0, signal_groups));

class SuddenEnd : public Valves, public testing::WithParamInterface<std::string> {};

TEST_P(SuddenEnd, WithTheDevicesLockHeldLeavesNoneRunning) {
  run();
  write("b.delivery." + GetParam(), "");
  EXPECT_EQ(left_running(), "");
}

INSTANTIATE_TEST_SUITE_P(Valves, SuddenEnd, testing::Values("vanishes", "is_signalled"));

TEST_F(Valves, AFailSafeThatWritesToAFullFileEndsItsNodeButStillStopsItsDevice) {
  run();
  write("b.fail_safe.is_signalled", "");
  node().signal(SIGTERM);
  EXPECT_EQ(node().exit_code(), SIGXFSZ);
  EXPECT_EQ(left_running(), "");
}

// The thread sanitizer reports the lock that is lost.
#ifndef __SANITIZE_THREAD__
TEST_F(Valves, ACrashWithTheLockHeldWhileTheNodeLeavesLeavesNoneRunning) {
  run();
  write("b.delivery.hangs", "");
  node().await_text("b.delivery hangs");
  write("b.delivery.crashes", "");
  node().signal(SIGTERM);
  node().await_text("retiring");
  fs::remove(folder_ / "b.delivery.hangs");
  EXPECT_EQ(left_running(), "");
}

TEST_F(Valves, ACrashWithTheLockHeldIsFollowedByTheFailSafeThoughTheNodeOnlyRestarts) {
  run();
  write("b.delivery.crashes", "");
  node().await_text("b safe");
  await("the next process", [&] {
    const std::string calls = node().out();
    return calls.rfind("a go") > calls.find("b safe");
  });
}
#endif

using BrokenLastCall = SuddenEnd;

TEST_P(BrokenLastCall, IsNamedAndCostsNoOtherDeviceItsOwn) {
  run();
  write(GetParam(), "");
  node().signal(SIGKILL);
  EXPECT_EQ(left_running(), GetParam().substr(0, 1));
  EXPECT_THAT(node().err(), HasSubstr(GetParam().substr(0, 1) + " could not be stopped"));
}

INSTANTIATE_TEST_SUITE_P(Valves, BrokenLastCall,
                         testing::Values("a.open.crashes", "a.open.hangs", "b.fail_safe.vanishes"));

TEST_F(Valves, ALastCallThatAnothersCrashCutShortIsMadeAgain) {
  run();
  write("a.fail_safe.hangs", "");
  write("b.open.crashes", "");
  node().signal(SIGKILL);
  node().await_text("c safe");
  fs::remove(folder_ / "a.fail_safe.hangs");
  EXPECT_EQ(left_running(), "b");
}

TEST_F(Valves, TheLastCallsOutlastABusyDeviceAndNeedNoneOfTheUsersFiles) {
  run();
  write("a.open.throws_once", "");
  write("b.fail_safe.throws_once", "");
  for (const char* file : {"valves.so", "books.toml", "cluster.toml"}) fs::remove(folder_ / file);
  node().signal(SIGKILL);
  EXPECT_EQ(left_running(), "");
}

TEST_F(Valves, TheNextStartGoesAheadButOpensNoDeviceBeforeTheLastCalls) {
  run();
  const Program& killed = node();
  const pid_t process = child_of(node().pid());
  ::kill(process, SIGSTOP);
  kill_node(0);
  begin();
  node().await_text("it opens no device until");
  node().await_text("ready on");
  EXPECT_EQ(node().out(), "");
  ::kill(process, SIGCONT);
  await_commands();
  EXPECT_THAT(killed.err(), HasSubstr("has stopped 3 of the 3 devices"));
}

TEST_F(Valves, AnOrderlyEndOpensNoDeviceAgainAndLeavesNoProcess) {
  run();
  const pid_t process = child_of(node().pid());
  node().signal(SIGTERM);
  EXPECT_EQ(node().exit_code(), 0);
  EXPECT_FALSE(fs::exists(fmt::format("/proc/{}", process)));
  EXPECT_EQ(left_running(), "");
  EXPECT_EQ(node().out().find("a open"), node().out().rfind("a open"));
}

TEST_F(Valves, AFailSafeProcessThatIsKilledIsReplaced) {
  run();
  ::kill(child_of(node().pid()), SIGKILL);
  node().await_text("has been replaced");
  node().signal(SIGKILL);
  EXPECT_EQ(left_running(), "");
}

TEST_F(Valves, TheFailSafeProcessOutlastsSignalsToTheWholeServiceAndTheNodesGroup) {
  run({"setsid"});
  for (const int signal : {SIGTERM, SIGHUP, SIGINT, SIGQUIT, SIGABRT}) ::kill(child_of(node().pid()), signal);
  ::killpg(node().pid(), SIGKILL);
  EXPECT_EQ(left_running(), "");
}

TEST_F(Valves, AFrozenNodeIsKilledOnceADeviceHasLapsed) {
  prepare("2s");
  run();
  node().signal(SIGSTOP);
  EXPECT_EQ(node().exit_code(), SIGKILL);
  EXPECT_EQ(left_running(), "");
  EXPECT_THAT(node().err(), HasSubstr("the node was killed, since it was frozen"));
}

TEST_F(Valves, ANodeThatFreezesInACommandThatOutlastedTheFailSafeIsKilled) {
  prepare("2s", "", ", time_limit = '1h'");
  run();
  write("b.way_to_the_lock.hangs", "");
  node().await_text("b.way_to_the_lock hangs");
  for (const char* valve : {"a safe", "b safe", "c safe"}) {
    await(valve, [&] { return node().out().find(valve, node().out().find("hangs")) != std::string::npos; });
  }
  std::this_thread::sleep_for(100ms);  // For those calls to return.
  node().signal(SIGSTOP);
  EXPECT_EQ(node().exit_code(), SIGKILL);
  EXPECT_EQ(left_running(), "");
}

TEST_F(Valves, AFailSafeThatThrowsIsCalledAgain) {
  prepare("2s", "", ", time_limit = '1h'");
  run();
  write("b.fail_safe.throws_once", "");
  write("c.way_to_the_lock.hangs", "");
  node().await_text("the fail-safe of b failed");
  const std::size_t hung = node().out().find("hangs");
  await("its next call", [&] { return node().out().find("b safe", hung) != std::string::npos; });
  node().signal(SIGKILL);
}

TEST_F(Valves, AFrozenNodeThatOwesNoFailSafeIsSpared) {
  run();
  node().signal(SIGSTOP);
  std::this_thread::sleep_for(2s);
  node().signal(SIGCONT);
  await_commands();
  EXPECT_THAT(node().out(), testing::Not(HasSubstr("safe")));
}

TEST_F(Valves, APauseOfTheWholeHostKillsNoNode) {
  prepare("500ms");
  run();
  const pid_t process = child_of(node().pid());
  ::kill(process, SIGSTOP);
  node().signal(SIGSTOP);
  std::this_thread::sleep_for(2s);
  const std::size_t seen = node().out().size();
  ::kill(process, SIGCONT);
  node().signal(SIGCONT);
  await("the node's own fail-safe", [&] { return node().out().find("a safe", seen) != std::string::npos; });
  await_commands();
  node().signal(SIGTERM);
  EXPECT_EQ(node().exit_code(), 0);
}

TEST_F(Valves, UpStartsANodeAgainThatWasKilledInItsPause) {
  prepare("2s");
  Program& up = start({"up", "books.toml", "--nodes=1", "--data=local", "--no-realtime",
                       "--fault=at=2s,node=0,pause=4500ms"});
  up.await_text("node0 resumes");
  nodes_[0] = &up;
  await_commands();
  up.signal(SIGINT);
  EXPECT_EQ(up.exit_code(), 0);
}

TEST_F(Valves, ASerialLineThatBecomesTheNodesTerminalCannotEndIt) {
  storage::Descriptor device{::posix_openpt(O_RDWR | O_NOCTTY | O_CLOEXEC)};
  ASSERT_EQ(::unlockpt(device.get()), 0);
  prepare("1h", ::ptsname(device.get()));
  run({"setsid"});
  ASSERT_EQ(::tcgetpgrp(device.get()), node().pid());
  for (const char key : {'\x03', '\x1a', '\x1c'}) {
    ASSERT_EQ(::write(device.get(), &key, 1), 1);
    await_commands();
  }
  device = storage::Descriptor{-1};
  for (int round = 0; round < 10; ++round) await_commands();
  EXPECT_THAT(node().err(), testing::Not(HasSubstr("retiring")));
  node().signal(SIGHUP);
  EXPECT_EQ(node().exit_code(), 0);
}

TEST_F(Valves, TheTerminalThatANodeWasStartedInCanEndIt) {
  const storage::Descriptor terminal{::posix_openpt(O_RDWR | O_NOCTTY | O_CLOEXEC)};
  ASSERT_EQ(::unlockpt(terminal.get()), 0);
  run({"setsid", "sh", "-c", fmt::format("exec $0 $@ <> {}", ::ptsname(terminal.get()))});
  ASSERT_EQ(::write(terminal.get(), "\x03", 1), 1);
  EXPECT_EQ(node().exit_code(), 0);
}

#if !defined(__SANITIZE_ADDRESS__) && !defined(__SANITIZE_THREAD__)
class Container : public Valves {
 protected:
  /// Returns its first process.
  pid_t run_inside() {
    run({"unshare", "--map-root-user", "--pid", "--fork", "--kill-child", "--mount-proc"});
    return child_of(node().pid());
  }

  static pid_t node_started_by(pid_t shell) {
    const pid_t started = child_of(shell);
    const pid_t child = child_of(started);
    return read_text(fmt::format("/proc/{}/comm", child)) == "tagwarden\n" ? child : started;
  }
};

TEST_F(Container, OutlastsItsNodeUntilTheDevicesAreStopped) {
  ::kill(child_of(run_inside()), SIGKILL);
  EXPECT_EQ(node().exit_code(), 128 + SIGKILL);
  EXPECT_EQ(left_running(), "");
}

TEST_F(Container, WhoseFirstProcessIsAShellOutlastsItsNodeToo) {
  run({"unshare", "--map-root-user", "--pid", "--fork", "--kill-child", "--mount-proc", "sh", "-c",
       "\"$@\"; exit $?", "sh"});
  ::kill(node_started_by(child_of(node().pid())), SIGABRT);
  EXPECT_EQ(left_running(), "");
}

TEST_F(Container, WithAnInitAboveAScriptOutlastsItsNodeToo) {
  const std::string script = "\"$@\"; exit $?";
  run({"unshare", "--map-root-user", "--pid", "--fork", "--kill-child", "--mount-proc", "sh", "-c", script,
       "init", "sh", "-c", script, "entrypoint"});
  ::kill(node_started_by(child_of(child_of(node().pid()))), SIGKILL);
  EXPECT_EQ(node().exit_code(), 128 + SIGKILL);
  EXPECT_EQ(left_running(), "");
}

TEST_F(Container, WithALoginShellOutlastsItsNodeToo) {
  const std::string script = "\"$@\"; exit $?";
  run({"unshare", "--map-root-user", "--pid", "--fork", "--kill-child", "--mount-proc", "sh", "-c", script,
       "init", "bash", "-c", "exec -a -bash bash --noprofile \"$@\"", "su", "-c", script, "entrypoint"});
  ::kill(node_started_by(child_of(child_of(node().pid()))), SIGKILL);
  EXPECT_EQ(node().exit_code(), 128 + SIGKILL);
  EXPECT_EQ(left_running(), "");
}

TEST_F(Container, PassesSignalsOnToItsNode) {
  for (const auto& [signal, code] : {std::pair{SIGTERM, 0}, {SIGABRT, 128 + SIGABRT}}) {
    ::kill(run_inside(), signal);
    EXPECT_EQ(node().exit_code(), code);
    EXPECT_EQ(left_running(), "");
  }
}
#endif

}  // namespace
}  // namespace tw::test
