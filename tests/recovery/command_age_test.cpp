// Whatever the nodes' clocks say, an old command is stale, and a wrong clock spoils no other host's commands.

#include "base/text.hpp"
#include "recovery/relay.hpp"

namespace tw::recovery {
namespace {

/// By true time.
struct Journey {
  std::function<Time()> now;
  struct Arrival {
    Tag tag;
    Time at{};
    bool stale = false;
  };
  std::map<std::string, std::vector<Arrival>> arrivals;
};
Journey journey;

struct Pilot : Federate {
  struct State {};
  Timer tick{this, "tick", {.period = 20ms}};
  Output<std::int64_t> command{this, "command"};

  void declare(Reactions<State>& react) const {
    react.on(tick).writes(command).run([](State& /*state*/, Writer<std::int64_t> out) { out.set(1); });
  }
};

struct Drive : Sink {
  Input<std::int64_t> command{this, "command"};

  void declare(Deliveries& deliver) const {
    deliver.on(command, [](const Delivery<std::int64_t>& got) {
      journey.arrivals[std::string{got.sink}].push_back({got.tag, journey.now(), got.stale});
    });
  }
};

/// Three drives on node 2, each with a pilot on the node of its number.
class CommandAges : public testing::TestWithParam<std::uint32_t> {
 protected:
  CommandAges() {
    journey = {.now = [this] { return relay_.now(); }};
    relay_.run_until(1s);
  }

  void restart(NodeId node, Duration clock_offset, Duration outage = {}) {
    relay_.kill(node);
    relay_.run_for(outage);
    relay_.host(node).clock_offset = clock_offset;
    relay_.start(node);
  }

  void watch_for(Duration duration) {
    journey.arrivals.clear();
    relay_.run_for(duration);
  }

  static std::ptrdiff_t count(const std::string& drive, bool stale) {
    return std::ranges::count(journey.arrivals[drive], stale, &Journey::Arrival::stale);
  }

  static void expect_all(const std::string& drive, bool stale) {
    EXPECT_GT(count(drive, stale), 0) << drive;
    EXPECT_EQ(count(drive, !stale), 0) << drive;
  }

  Relay relay_{R"(
federate.pilot0 = { type = "Pilot", pin = 0 }
federate.pilot1 = { type = "Pilot", pin = 1 }
federate.pilot2 = { type = "Pilot", pin = 2 }
federate.drive0 = { type = "Drive", pin = 2, deadline = "500ms" }
federate.drive1 = { type = "Drive", pin = 2, deadline = "500ms" }
federate.drive2 = { type = "Drive", pin = 2, deadline = "500ms" }
connect = [{ from = "pilot0", to = "drive0" }, { from = "pilot1", to = "drive1" },
           { from = "pilot2", to = "drive2" }]
)",
               catalog_of<Pilot, Drive>(), GetParam()};
};
INSTANTIATE_TEST_SUITE_P(Copies, CommandAges, testing::Values(1U, 3U));

TEST_P(CommandAges, AHostThatIsBehindHasNoFreshCommandUntilItIsSetRight) {
  restart(2, -3s, 4s);
  relay_.run_for(2s);
  watch_for(2s);
  for (const char* drive : {"drive0", "drive1", "drive2"}) expect_all(drive, true);
  relay_.host(2).clock_offset = {};
  relay_.run_for(1s);
  watch_for(1s);
  for (const char* drive : {"drive0", "drive1", "drive2"}) expect_all(drive, false);
}

TEST_P(CommandAges, ASenderThatIsAheadSpoilsOnlyItsOwnCommands) {
  restart(0, 3s);
  relay_.run_for(4s);
  watch_for(2s);
  expect_all("drive0", true);
  expect_all("drive1", false);
  expect_all("drive2", false);
}

TEST_P(CommandAges, WhatItLeftWaitingStaysStaleOnceItIsSetRight) {
  restart(0, 3s);
  relay_.run_for(4s);
  restart(0, {});
  watch_for(2900ms);
  expect_all("drive0", true);
  relay_.run_for(5s);
  watch_for(1s);
  expect_all("drive0", false);
}

TEST_P(CommandAges, ALeadWithinTheDeadlineStopsNothing) {
  restart(0, 100ms);
  relay_.run_for(2s);
  watch_for(1s);
  expect_all("drive0", false);
}

TEST_P(CommandAges, AnOutageCountsThoughTheTimeGoesOnFromTheLogs) {
  for (NodeId node = 0; node < 3; ++node) relay_.host(node).clock_offset = -10min;
  for (const Duration unheard : {80ms, 2000ms, 7000ms}) {
    for (const Duration head_start : {0ms, 200ms, 3000ms}) {
      SCOPED_TRACE(to_text(unheard) + " unheard, and a head start of " + to_text(head_start));
      relay_.run_for(2s);
      relay_.kill(2);
      relay_.run_for(unheard);
      const Time last_saved = relay_.status_of("pilot0").now - 20ms;
      relay_.kill(0);
      relay_.kill(1);
      relay_.run_for(6s);
      relay_.start(2);
      watch_for(head_start);
      relay_.start_all();
      relay_.run_for(10s);
      for (const Journey::Arrival& arrival : journey.arrivals["drive0"])
        ASSERT_TRUE(arrival.stale || arrival.tag.time > last_saved) << to_text(arrival.tag);
      watch_for(1s);
      for (const char* drive : {"drive0", "drive1", "drive2"}) expect_all(drive, false);
    }
  }
}

TEST(DelayedCommands, AnOutageCountsThoughTheyWereNotYetDue) {
  Relay relay{R"(
federate.pilot0 = { type = "Pilot", pin = 0 }
federate.pilot2 = { type = "Pilot", pin = 2 }
federate.drive0 = { type = "Drive", pin = 2, deadline = "500ms" }
federate.drive2 = { type = "Drive", pin = 2, deadline = "500ms" }
connect = [{ from = "pilot0", to = "drive0", after = "2s" }, { from = "pilot2", to = "drive2", after = "2s" }]
)",
              catalog_of<Pilot, Drive>(), 3};
  journey = {.now = [&relay] { return relay.now(); }};
  relay.run_until(1s);
  for (NodeId node = 0; node < 3; ++node) relay.host(node).clock_offset = -10min;
  relay.run_for(3s);
  const Time last_due = relay.status_of("pilot0").now - 20ms + 2s;
  for (NodeId node = 0; node < 3; ++node) relay.kill(node);
  relay.run_for(6s);
  journey.arrivals.clear();
  relay.start_all();
  relay.run_for(6s);
  for (const char* drive : {"drive0", "drive2"}) {
    const std::vector<Journey::Arrival>& arrivals = journey.arrivals[drive];
    ASSERT_FALSE(arrivals.empty()) << drive;
    EXPECT_LT(arrivals.front().tag.time, last_due) << drive;
    for (const Journey::Arrival& arrival : arrivals)
      ASSERT_TRUE(arrival.stale || arrival.tag.time > last_due) << drive << " " << to_text(arrival.tag);
    EXPECT_FALSE(arrivals.back().stale) << drive;
  }
}

}  // namespace
}  // namespace tw::recovery
