// A command's age stays right when hosts restart or boot with other clocks.

#include "recovery/pilots.hpp"

namespace tw::recovery::ages {
namespace {

/// Node 0 has the only copy of a pilot and its drive, and hears both other nodes.
class RestartedHost : public testing::Test {
 protected:
  RestartedHost() {
    journey = {.now = [this] { return relay_.now(); }};
    relay_.run_until(2s);
  }

  void restart(Duration clock_offset, Duration outage) {
    relay_.kill(0);
    relay_.run_for(outage);
    relay_.host(0).clock_offset = clock_offset;
    relay_.start(0);
  }

  void expect_all_fresh() {
    relay_.run_until(25s);
    EXPECT_GT(journey.arrivals["drive"].size(), 100U);
    EXPECT_EQ(std::ranges::count(journey.arrivals["drive"], true, &Journey::Arrival::stale), 0);
  }

  Relay relay_{R"(
federate.pilot = { type = "Pilot", pin = 0 }
federate.drive = { type = "Drive", pin = 0, deadline = "500ms" }
federate.pilot1 = { type = "Pilot", pin = 1 }
federate.pilot2 = { type = "Pilot", pin = 2 }
federate.drive1 = { type = "Drive", pin = 1 }
federate.drive2 = { type = "Drive", pin = 2 }
federate.from1 = { type = "Drive", pin = 2 }
federate.from2 = { type = "Drive", pin = 1 }
connect = [{ from = "pilot", to = "drive", after = "20s" }, { from = "pilot", to = "drive1" },
           { from = "pilot", to = "drive2" }, { from = "pilot1", to = "from1" }, { from = "pilot2", to = "from2" }]
)",
               catalog_of<Pilot, Drive>(), 1};
};

TEST_F(RestartedHost, ItsCommandsAreFreshIfItTakesItsPeersTimeAfterALeapSecond) {
  for (NodeId node = 0; node < 3; ++node) relay_.host(node).clock_offset = -1s;
  relay_.run_for(2s);
  restart(-1s, 3s);
  expect_all_fresh();
}

TEST_F(RestartedHost, SoTheyAreIfItsClockIsBehindForAWhile) {
  restart(-1s, 3s);
  relay_.run_for(6s);
  relay_.host(0).clock_offset = {};
  expect_all_fresh();
}

TEST_F(RestartedHost, WhatItsTimeHasLostForGoodOutlastsAnotherRestart) {
  for (NodeId node = 0; node < 3; ++node) relay_.host(node).clock_offset = 3s;
  relay_.run_for(2s);
  for (NodeId node = 0; node < 3; ++node) relay_.kill(node);
  for (NodeId node = 0; node < 3; ++node) relay_.host(node).clock_offset = {};
  relay_.run_for(4s);
  relay_.start_all();
  relay_.run_for(5s);
  restart({}, {});
  relay_.run_until(28s);
  expect_due(20s, 21900ms, false);
  expect_due(25200ms, 26900ms, true);
}

TEST_F(RestartedHost, ItsCommandsAreFreshThoughItHearsItsPeersOnlyLongAfterALeapSecond) {
  for (NodeId node = 0; node < 3; ++node) relay_.host(node).clock_offset = -1s;
  relay_.run_for(2s);
  relay_.isolate(0);
  restart(-1s, 3s);
  relay_.run_for(5s);
  relay_.heal();
  expect_all_fresh();
}

TEST_F(RestartedHost, ASecondRestartSpoilsNothingThatWasMadeByTheRightClock) {
  restart(3s, {});
  relay_.run_until(5s);
  restart({}, 4s);
  relay_.run_for(2500ms);
  restart({}, {});
  relay_.run_until(33s);
  expect_due(20s, 21900ms, false);
  expect_due(23s, 27900ms, true);
  expect_due(29100ms, 32900ms, false);
}

/// A pilot on node 0, whose commands wait for 12 s at a drive on node 2.
class Outages : public testing::TestWithParam<std::uint32_t> {
 protected:
  Outages() {
    journey = {.now = [this] { return relay_.now(); }};
    relay_.run_until(1s);
  }

  void restart_all(Duration outage, Duration clock_offset, std::initializer_list<NodeId> booting = {}) {
    for (NodeId node = 0; node < 3; ++node) {
      relay_.kill(node);
      relay_.host(node).clock_offset = clock_offset;
    }
    relay_.run_for(outage);
    for (const NodeId node : booting) relay_.host(node).boot();
    relay_.start_all();
  }

  /// Of the commands that were tagged between those times.
  void expect_made(Time from, Time until, bool stale) {
    relay_.run_until(30s);
    expect_due(from + 12s, until + 12s, stale);
  }

  Relay relay_{R"(
federate.pilot = { type = "Pilot", pin = 0 }
federate.drive = { type = "Drive", pin = 2, deadline = "500ms" }
connect = [{ from = "pilot", to = "drive", after = "12s" }]
)",
               catalog_of<Pilot, Drive>(), GetParam()};
};
INSTANTIATE_TEST_SUITE_P(Copies, Outages, testing::Values(1U, 3U));

TEST_P(Outages, ALeadThatAllSharedCountsThoughItEndsWhileTheyAreDown) {
  restart_all({}, 3s);
  relay_.run_until(4s);
  restart_all(4s, {});
  expect_made(5s, 6500ms, true);
  expect_made(9s, 15s, false);
}

TEST_P(Outages, OneHostThatHasNotBootedIsEnoughToShowIt) {
  restart_all({}, 3s);
  relay_.run_until(4s);
  restart_all(4s, {}, {1, 2});
  expect_made(5s, 6500ms, true);
  expect_made(500ms, 900ms, false);
}

TEST_P(Outages, ClocksThatAgreedAreBelievedOnceAllHostsHaveBooted) {
  relay_.run_until(4s);
  restart_all(4s, {}, {0, 1, 2});
  expect_made(1s, 15s, false);
}

TEST_P(Outages, ButNotIfTheTimeThenGoesOnFromTheLogs) {
  relay_.run_until(4s);
  restart_all(4s, -6s, {0, 1, 2});
  expect_made(1s, 3500ms, true);
  expect_made(6s, 10s, false);
}

TEST(UnseenLead, WhatNoPeerHeardIsStaleAfterABoot) {
  Relay relay{R"(
federate.pilot = { type = "Pilot", pin = 0 }
federate.drive = { type = "Drive", pin = 2, deadline = "2s" }
connect = [{ from = "pilot", to = "drive" }]
)",
              catalog_of<Pilot, Drive>(), 1};
  journey = {.now = [&relay] { return relay.now(); }};
  relay.run_until(2s);
  for (NodeId node = 0; node < 3; ++node) relay.kill(node);
  relay.host(0).clock_offset = 4s;
  relay.start(0);
  relay.run_until(5s);
  relay.kill(0);
  relay.host(0).clock_offset = {};
  relay.host(0).boot();
  relay.start(2);
  relay.run_until(9100ms);
  journey.arrivals.clear();
  relay.start(0);
  relay.run_for(2s);
  expect_stale_through("drive", 8900ms);
  EXPECT_FALSE(journey.arrivals["drive"].back().stale);
}

TEST(LonePeer, ItsTimeIsNotFollowedWhenItsClockIsSetRight) {
  Relay relay{R"(
federate.pilot = { type = "Pilot", pin = 0 }
federate.drive = { type = "Drive", pin = 1, deadline = "500ms" }
connect = [{ from = "pilot", to = "drive" }]
)",
              catalog_of<Pilot, Drive>(), 1};
  journey = {.now = [&relay] { return relay.now(); }};
  relay.run_until(1s);
  relay.kill(0);
  relay.host(0).clock_offset = 4s;
  relay.start(0);
  relay.run_for(3s);
  relay.host(0).clock_offset = {};
  relay.run_for(15s);
  for (const char* federate : {"pilot", "drive"})
    EXPECT_LT(relay.status_of(federate).now, relay.now() + 20ms) << federate;
  EXPECT_FALSE(journey.arrivals["drive"].back().stale);
}

TEST(BookedCommands, AnOutageCountsForThoseThatWereSavedBeforeIt) {
  Relay relay{R"(
ingress.near = { tags = "client", pin = 2 }
ingress.far = { tags = "client", pin = 0 }
ingress.unsent = { tags = "client", pin = 0 }
federate.pilot = { type = "Pilot", pin = 0 }
federate.near_drive = { type = "Drive", pin = 2, deadline = "500ms" }
federate.far_drive = { type = "Drive", pin = 2, deadline = "500ms" }
federate.unsent_drive = { type = "Drive", pin = 2, deadline = "500ms" }
federate.drive = { type = "Drive", pin = 2, deadline = "500ms" }
connect = [{ from = "near", to = "near_drive" }, { from = "far", to = "far_drive" },
           { from = "unsent", to = "unsent_drive" }, { from = "pilot", to = "drive" }]
)",
              catalog_of<Pilot, Drive>(), 3};
  journey = {.now = [&relay] { return relay.now(); }};
  relay.run_until(1s);
  for (NodeId node = 0; node < 3; ++node) relay.host(node).clock_offset = -10min;
  relay.run_for(2s);
  for (const char* port : {"near", "far"}) publish(relay, port, Tag{20s});
  relay.kill(2);
  relay.run_for(500ms);
  publish(relay, "unsent", Tag{20s});
  for (NodeId node = 0; node < 2; ++node) relay.kill(node);
  relay.run_for(6s);
  relay.start_all();
  relay.run_for(8s);
  for (const char* port : {"near", "far", "unsent"}) publish(relay, port, Tag{21s});
  journey.arrivals.clear();
  relay.run_for(15s);
  for (const char* drive : {"near_drive", "far_drive", "unsent_drive"}) {
    ASSERT_EQ(journey.arrivals[drive].size(), 2U) << drive;
    EXPECT_TRUE(journey.arrivals[drive][0].stale) << drive;
    EXPECT_FALSE(journey.arrivals[drive][1].stale) << drive;
  }
  EXPECT_EQ(std::ranges::count(journey.arrivals["drive"], true, &Journey::Arrival::stale), 0);
}

}  // namespace
}  // namespace tw::recovery::ages
