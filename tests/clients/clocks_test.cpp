// A client whose clock is not the federation's.

#include <dlfcn.h>

#include "clients/fixture.hpp"

namespace {
std::atomic<std::time_t> seconds_ahead = 0;
}

/// Stands in for the C library's in this program, and not in the nodes.
extern "C" [[gnu::visibility("default")]] int clock_gettime(clockid_t clock,
                                                            timespec* time) noexcept {  // NOLINT
  static const auto real =
      reinterpret_cast<int (*)(clockid_t, timespec*)>(::dlsym(RTLD_NEXT, "clock_gettime"));
  const int result = real(clock, time);
  if (result == 0 && clock == CLOCK_REALTIME) time->tv_sec += seconds_ahead;
  return result;
}

namespace tw::test {
namespace {

class WrongClock : public BooksTest {
 protected:
  ~WrongClock() override { set_clock(0s); }

  static void set_clock(std::chrono::seconds ahead) { seconds_ahead = ahead.count(); }

  /// Whether the fail-safe takes a command that has waited that long.
  static bool is_fresh(Client& client, Subscription& commands, Duration wait, Duration deadline) {
    charge(*client.publisher(), 1, 1);
    const Tag tag = commands.next(long_enough).value().tag;
    std::this_thread::sleep_for(wait);
    Watchdog watchdog(
        std::vector(2, WatchedDevice{.period = 1h, .deadline = deadline, .has_own_watchdog = true}),
        [](std::size_t) {});
    const bool fresh = watchdog.feed(tag, client.age(tag));
    EXPECT_EQ(watchdog.feed(tag, client.now() - tag.time, 1), fresh);
    return fresh;
  }

  static void expect_right_verdicts(Client& client, Subscription& commands) {
    EXPECT_FALSE(is_fresh(client, commands, 100ms, 40ms));
    EXPECT_TRUE(is_fresh(client, commands, 0ms, 10min));
  }
};

TEST_F(WrongClock, MakesNoOldCommandFreshAndNoFreshOneStale) {
  launch(1);
  for (const std::chrono::seconds ahead : {-60s, 3600s}) {
    set_clock(ahead);
    std::atomic<bool> told = false;
    const auto hear = [&](const std::string& trouble) {
      if (trouble.find(ahead < 0s ? "behind the federation's" : "ahead of the federation's") !=
          std::string::npos)
        told = true;
    };
    Client client(addresses_, {.timeout = long_enough, .on_trouble = hear});
    expect_right_verdicts(client, *client.subscribe_raw({.ports = {"ledger"}}));
    EXPECT_TRUE(told);
  }
}

TEST_F(WrongClock, IsNotBorneOutByTheNodeThatSharesIt) {
  launch(3);
  kill_node(0);
  command({"node", "books.toml", "--name=node0", "--no-realtime", "--fault=at=0s,node=0,skew=120s"})
      .await_text("ready on");
  set_clock(120s);
  await("a new client that knows the time, once the node has met its peers", [&] {
    const Client client{{addresses_[0]}, {.timeout = long_enough}};
    const Time now = client.now();
    return now < std::chrono::system_clock::now() - client.origin() - 60s;
  });
}

TEST_F(WrongClock, ClosesNoPortThoughTheNodeThatSharesItHearsOnlyOnePeer) {
  launch(3);
  kill_node(2);
  nodes_[1]->signal(SIGSTOP);
  await("the sound node to find itself alone", [&] {
    return testing::Value(
        [&] {
          Client{{addresses_[0]}, {.timeout = 1s}};
        },
        testing::ThrowsMessage<Unavailable>(HasSubstr("the time is not known")));
  });
  command({"node", "books.toml", "--name=node2", "--no-realtime", "--fault=at=0s,node=2,skew=120s"})
      .await_text("ready on");
  set_clock(120s);
  expect_throw<Unavailable>([&] { Client{{addresses_[2]}, {.timeout = 3s}}; }, "the time is not known");
  EXPECT_THAT(output_of({"status", "--json"}, 2), testing::SizeIs(1)) << "an operator needs no time";

  const auto wake_peer = [&](const std::string& /*trouble*/) { nodes_[1]->signal(SIGCONT); };
  Client client{{addresses_[2]}, {.timeout = long_enough, .on_trouble = wake_peer}};
  const auto publisher = client.publisher();
  const auto meter = publisher->port<Charge>("meter");
  for (const std::int64_t reading : {1, 2}) {
    const Time now = client.now();
    EXPECT_LT(now, std::chrono::system_clock::now() - client.origin() - 60s);
    publisher->publish(meter, {reading}, Tag{now});
    publisher->flush();
  }
  expect_balances(*client.subscribe<Balance>({.ports = {"metered.balance"}, .from_start = true}), 1, 2);
}

TEST_F(WrongClock, ALoneNodeThatLeadsAShardTellsTheTime) {
  copies_ = 1;
  launch(2, R"(ingress.gate = { pin = 0 }
               federate.ledger = { type = "Ledger", pin = 0 }
               federate.clerk = { type = "Clerk", pin = 1, optional = ["charge"] }
               connect = [{ from = "gate", to = "ledger" }])");
  kill_node(1);
  set_clock(120s);
  const Client client = connect();
  EXPECT_LT(client.now(), std::chrono::system_clock::now() - client.origin() - 60s);
}

TEST_F(WrongClock, MayStepWhileTheClientRuns) {
  launch(1);
  Client client = connect();
  const auto commands = client.subscribe_raw({.ports = {"ledger"}});
  for (const std::chrono::seconds ahead : {0s, -60s, 3600s, 0s}) {
    set_clock(ahead);
    const ClockCheck check = client.clock();
    EXPECT_EQ(check.wrong, ahead != 0s);
    EXPECT_LE(abs(check.ahead - ahead), check.doubt + 5ms);
    expect_right_verdicts(client, *commands);
  }
}

TEST_F(WrongClock, ABusySubscriberFollowsTheNodes) {
  create(1, R"(ingress.gate = {}
               federate.clerk = { type = "Clerk", maxwait = "0s" }
               connect = [{ from = "gate", to = "clerk" }])");
  start({"node", "books.toml", "--cluster=cluster.toml", "--name=node0", "--fault=at=1s,node=0,skew=60s"});
  Client client(addresses_, {.timeout = long_enough, .patience = 1h});
  const auto ticks = client.subscribe_raw({.ports = {"clerk.ticks"}});
  await("the step", [&] { return client.clock().ahead < -59s; });
  EXPECT_GT(client.now(), 60s);
}

}  // namespace
}  // namespace tw::test
