// One device's failure is its own.

#include "clients/fixture.hpp"

namespace tw::test {
namespace {

class Pumps : public BooksTest {
 protected:
  /// With the default period a pump never lapses.
  void run(const std::string& period = "1h", const std::string& deadline = "1h",
           const std::string& limit = "2s") {
    prepare(period, deadline, limit);
    run_node(0);
  }

  void prepare(const std::string& period = "1h", const std::string& deadline = "1h",
               const std::string& limit = "2s") {
    create(1, fmt::format(R"(
ingress.to_a = {{}}
ingress.to_b = {{}}
ingress.gauge = {{ driver = "Gauge", pin = 0 }}
federate.a = {{ type = "Pump", pin = 0, command_period = "{0}", deadline = "{1}", time_limit = "{2}" }}
federate.b = {{ type = "Pump", pin = 0, command_period = "{0}", deadline = "{1}" }}
connect = [{{ from = "to_a", to = "a" }}, {{ from = "to_b", to = "b" }}])",
                          period, deadline, limit));
  }

  Program& node() { return *nodes_[0]; }

  void order(const std::string& pump, std::int64_t number) {
    const auto publisher = connect().publisher();
    publisher->publish(publisher->port<std::int64_t>("to_" + pump), number);
    publisher->flush();
    await("the delivery", [&] {
      return testing::Value(node().out(),
                            testing::ContainsRegex(fmt::format("{} [a-z]+ {}\n", pump, number)));
    });
  }

  void await_trouble(const std::string& text) {
    await(text, [&] {
      Program& status = command({"status"});
      return status.exit_code() == 2 && status.out().find("DEVICE FAULT: " + text) != std::string::npos;
    });
  }

  void await_health() {
    await("a healthy status", [&] { return command({"status"}).exit_code() == 0; });
  }

  void expect_both_stopped() {
    for (const char* line : {"a stopped", "b stopped"}) node().await_text(line);
  }

  int terminate() {
    node().signal(SIGTERM);
    return node().exit_code();
  }
};

TEST_F(Pumps, AFailSafeThatHangsIsNamedAndTheOtherFiresFirst) {
  write("a.fail_safe.hangs", "");
  run("10ms", "10ms");
  node().await_text("b stopped");
  node().await_text("the fail-safe of a failed");
  EXPECT_THAT(node().err(), HasSubstr("blocked for longer than its time_limit"));
}

TEST_F(Pumps, AFailSafeThatCrashesAtExitSkipsNoOther) {
  write("a.fail_safe.crashes", "");
  run();
  order("b", 1);
  terminate();
  EXPECT_THAT(node().out(), testing::EndsWith("b stopped\n"));
  EXPECT_THAT(node().err(), HasSubstr("the fail-safe of a failed"));
}

TEST_F(Pumps, ADriverThatIsStuckAtExitSkipsNoFailSafe) {
  write("gauge.hangs", "");
  run();
  node().await_text("gauge runs");
  EXPECT_EQ(terminate(), 1);
  EXPECT_THAT(node().out(), testing::AllOf(HasSubstr("a stopped"), HasSubstr("b stopped")));
}

TEST_F(Pumps, ADriverThatIsStuckAtAStopGivesNoServiceManagerCauseToRestartTheNode) {
  write("gauge.hangs", "");
  run();
  node().await_text("gauge runs");
  EXPECT_EQ(command({"stop", "--timeout=90s"}).exit_code(), 0);
  EXPECT_EQ(node().exit_code(), 0);
}

TEST_F(Pumps, ACommandFromBeforeTheStartIsStale) {
  write("a.delivery.hangs", "");
  run("1h", "1h", "1h");
  order("a", 1);
  kill_node(0);
  fs::remove(folder_ / "a.delivery.hangs");
  run_node(0);
  await("the repeat", [&] { return node().out().find(" 1\n") != std::string::npos; });
  EXPECT_THAT(node().out(), HasSubstr("a stale 1"));
  order("a", 2);
  EXPECT_THAT(node().out(), HasSubstr("a fresh 2"));
}

TEST_F(Pumps, ACommandFromBeforeTheStartIsStaleThoughTheTimeGoesOnFromTheLog) {
  write("a.delivery.throws", "");
  prepare("1h", "1h", "1h");
  nodes_[0] =
      &command({"node", "books.toml", "--name=node0", "--no-realtime", "--fault=at=0s,node=0,skew=100s"});
  node().await_text("ready on");
  order("a", 1);
  kill_node(0);
  fs::remove(folder_ / "a.delivery.throws");
  write("a.open.hangs", "");  // So that the process is older than the command seems.
  run_node(0);
  node().await_text("ready on");
  fs::remove(folder_ / "a.open.hangs");
  await("the repeat", [&] { return node().out().find(" 1\n") != std::string::npos; });
  EXPECT_THAT(node().out(), HasSubstr("a stale 1"));
  // The first stamps may be ahead of the node's time, and then look like what the log held.
  std::int64_t number = 1;
  await("a fresh command", [&] {
    order("a", ++number);
    return node().out().find("a fresh") != std::string::npos;
  });
}

TEST_F(Pumps, OneThatCannotBeOpenedIsWatchedOnceItCan) {
  write("a.open.throws", "");
  run("10ms", "10ms");
  node().await_text("a cannot be opened");
  node().await_text("b stopped");
  order("b", 1);
  fs::remove(folder_ / "a.open.throws");
  node().await_text("a stopped");
  order("a", 1);
}

TEST_F(Pumps, AFailSafeThatThrowsIsATroubleUntilItsDeviceIsUnderControl) {
  write("a.fail_safe.throws", "");
  run("1s", "1s");
  await_trouble("the fail-safe of a failed: ");
  fs::remove(folder_ / "a.fail_safe.throws");
  std::int64_t number = 0;
  await("a fresh command", [&] {
    order("a", ++number);
    return node().out().find("a fresh") != std::string::npos;
  });
  await_health();
}

TEST_F(Pumps, OneThatCannotBeOpenedIsATroubleUntilItCan) {
  write("a.open.throws", "");
  run();
  await_trouble("a cannot be opened");
  fs::remove(folder_ / "a.open.throws");
  await_health();
}

TEST_F(Pumps, ADriverThatKeepsThrowingIsATroubleUntilItStops) {
  write("gauge.throws", "");
  run();
  await_trouble("the driver of gauge keeps failing: ");
  fs::remove(folder_ / "gauge.throws");
  await_health();
}

TEST_F(Pumps, ADriverThatTakesOverAMinuteToThrowAgainIsATrouble) {
  write("gauge.throws", "");
  write("gauge.slows", "");
  run();
  node().await_text("gauge gives up");
  await_trouble("the driver of gauge keeps failing: ");
}

class Offender : public Pumps, public testing::WithParamInterface<std::string> {};

TEST_P(Offender, IsLeftAloneAfterTwoTriesUntilItIsReleased) {
  write(GetParam(), "");
  run("10ms", "10ms");
  node().await_text("a has no fail-safe until it is released");
  order("b", 1);
  fs::remove(folder_ / GetParam());
  EXPECT_THAT(node().out(), testing::Not(HasSubstr("a stopped")));
  await("the release", [&] { return command({"release", "a"}).exit_code() == 0; });
  node().await_text("a stopped");
  order("a", 1);
}

INSTANTIATE_TEST_SUITE_P(Pumps, Offender,
                         testing::Values("a.fail_safe.crashes", "a.open.crashes", "a.open.hangs"));

TEST_F(Pumps, ADriverThatKeepsCrashingIsTriedEverMoreRarely) {
  write("gauge.crashes", "");
  run();
  node().await_text("the driver of gauge has crashed 2 times in a row, and is next tried in 10s");
  order("b", 1);
}

class LostThread : public Pumps, public testing::WithParamInterface<std::string> {
 protected:
  void lose_listener_of(const std::string& owner) {
    write("listeners", "");
    write(owner + ".listener." + GetParam(), "");
    run();
    order("b", 1);
    write(owner + ".listener", "");
  }
};

TEST_P(LostThread, OfADriverIsNamedAndTheNodeStopsItsDevicesAndRestarts) {
  lose_listener_of("gauge");
  node().await_text("a thread of the driver of gauge was stopped at ");
  await("the driver's next run", [&] { return node().out().ends_with("stopped\ngauge runs\n"); });
  expect_both_stopped();
  order("b", 2);
  write("gauge.listener", "");
  node().await_text("the driver of gauge has crashed 2 times in a row");
  order("b", 3);
}

INSTANTIATE_TEST_SUITE_P(Pumps, LostThread, testing::Values("throws", "crashes", "exits", "overflows"));

using LostThreadOfASink = LostThread;

TEST_P(LostThreadOfASink, EndsTheNodeWhoseDevicesAreStopped) {
  lose_listener_of("a");
  EXPECT_NE(node().exit_code(), 0);
  expect_both_stopped();
}

INSTANTIATE_TEST_SUITE_P(Pumps, LostThreadOfASink, testing::Values("kills", "reports_late"));

using TrappedThreadOfASink = LostThread;

TEST_P(TrappedThreadOfASink, IsNamedAndTheNodeStopsItsDevicesAndRestarts) {
  lose_listener_of("a");
  node().await_text("a thread that a started was stopped at ");
  await("the driver's next run", [&] { return node().out().ends_with("stopped\ngauge runs\n"); });
  expect_both_stopped();
  order("b", 2);
}

INSTANTIATE_TEST_SUITE_P(Pumps, TrappedThreadOfASink,
                         testing::Values("throws", "crashes", "exits", "overflows"));

class PumpsWithARuntime : public Pumps {
 protected:
  void run_so_that(const std::string& owner, const std::string& deed) {
    prepare();
    write("runtime", "");
    write("listeners", "");
    write(owner + ".listener." + deed, "");
    next_wrapper_ = {"--default-signal"};
    run_node(0);
    order("b", 1);
    write(owner + ".listener", "");
  }
};

class WithARuntime : public PumpsWithARuntime, public testing::WithParamInterface<std::string> {};

using HandledFault = WithARuntime;

TEST_P(HandledFault, IsNoCrash) {
  run_so_that(GetParam(), "polls");
  node().await_text(GetParam() + ".listener goes on");
  order("b", 2);
  EXPECT_THAT(node().out(), testing::Not(HasSubstr("stopped")));
  write("gauge.listener.strays", "");
  write("gauge.listener", "");
  node().await_text("a thread of the driver of gauge was stopped at ");
}

INSTANTIATE_TEST_SUITE_P(Pumps, HandledFault, testing::Values("runtime", "a", "gauge"));

using LostThreadOfARuntime = WithARuntime;

TEST_P(LostThreadOfARuntime, EndsTheNodeWhoseDevicesAreStopped) {
  run_so_that("runtime", GetParam());
  EXPECT_NE(node().exit_code(), 0);
  expect_both_stopped();
}

INSTANTIATE_TEST_SUITE_P(Pumps, LostThreadOfARuntime, testing::Values("strays", "masks", "overflows"));

using Reporter = WithARuntime;

TEST_P(Reporter, EndsTheNodeWhoseDevicesAreStopped) {
  write("runtime." + GetParam(), "");
  run_so_that("gauge", "strays");
  EXPECT_NE(node().exit_code(), 0);
  expect_both_stopped();
}

INSTANTIATE_TEST_SUITE_P(Pumps, Reporter, testing::Values("aborts", "kills", "strays"));

// Sanitizers do not know the threads that the C library starts for itself, and have their own ways with the
// delivery of signals.
#if !defined(__SANITIZE_ADDRESS__) && !defined(__SANITIZE_THREAD__)
INSTANTIATE_TEST_SUITE_P(Timers, LostThread, testing::Values("crashes_with_a_timer"));
INSTANTIATE_TEST_SUITE_P(OtherThreads, LostThreadOfARuntime,
                         testing::Values("overflows_c11_thread", "overflows_main", "strays_in_handler",
                                         "strays_in_timer", "overflows_in_timer"));
#endif

class Signalled : public Pumps, public testing::WithParamInterface<int> {};

TEST_P(Signalled, ANodeStopsItsDevices) {
  prepare();
  next_wrapper_ = {"--default-signal"};
  run_node(0);
  order("b", 1);
  node().signal(GetParam());
  EXPECT_EQ(node().exit_code() == 0, GetParam() == SIGHUP);
  expect_both_stopped();
}

INSTANTIATE_TEST_SUITE_P(Pumps, Signalled, testing::Values(SIGHUP, SIGQUIT, SIGUSR1, SIGALRM, SIGRTMAX));

TEST_F(Pumps, SignalsThatWereIgnoredAtTheStartStaySo) {
  prepare();
  next_wrapper_ = {"--ignore-signal=HUP,QUIT"};
  run_node(0);
  order("b", 1);
  for (const int signal : {SIGHUP, SIGQUIT}) node().signal(signal);
  order("b", 2);
  EXPECT_THAT(node().out(), testing::Not(HasSubstr("stopped")));
}

using UpSignalled = Signalled;

TEST_P(UpSignalled, ItsNodesStopTheirDevicesAndEnd) {
  prepare();
  next_wrapper_ = {"--default-signal"};
  Program& up = start({"up", "books.toml", "--nodes=1", "--data=local", "--no-realtime"});
  up.await_text("ready after");
  const pid_t child = std::stoi(read_text(fmt::format("/proc/{0}/task/{0}/children", up.pid())));
  up.signal(GetParam());
  await("the node's end", [&] { return read_text(fmt::format("/proc/{}/cmdline", child)).empty(); });
  for (const char* line : {"a stopped", "b stopped"}) up.await_text(line);
}

INSTANTIATE_TEST_SUITE_P(Pumps, UpSignalled, testing::Values(SIGHUP, SIGQUIT, SIGKILL));

}  // namespace
}  // namespace tw::test
