// Whatever the nodes' clocks say, an old command is stale, and a wrong clock spoils no other host's commands.

#include "base/text.hpp"
#include "change/simulated.hpp"
#include "config/load.hpp"
#include "protocol/client_frames.hpp"
#include "recovery/pilots.hpp"

namespace tw::recovery::ages {
namespace {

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

TEST_P(CommandAges, WhatItLeftWaitingStaysStaleThoughTheSinkRestarts) {
  restart(0, 3s);
  relay_.run_for(4s);
  relay_.kill(0);
  // A copy that restarts needs both others.
  if (GetParam() > 1) restart(0, {});
  for (int restarts = 0; restarts < 3; ++restarts) {
    restart(2, {});
    watch_for(900ms);
    expect_all("drive0", true);
  }
  relay_.run_for(1s);
  restart(0, {});
  relay_.run_for(1s);
  watch_for(1s);
  for (const char* drive : {"drive0", "drive1", "drive2"}) expect_all(drive, false);
}

TEST_P(CommandAges, WhatItSendsOnlyOnceItIsSetRightIsStale) {
  for (const Duration outage : {0ms, 1000ms, 3100ms}) {
    SCOPED_TRACE(to_text(outage));
    restart(0, 3s);
    relay_.run_for(1s);
    relay_.kill(2);
    relay_.run_for(1s);
    const Time last = relay_.status_of("pilot0").now;
    // A tick that the kill kept from being saved would be made anew at its true time, and rightly be fresh.
    relay_.run_for(10ms);
    relay_.kill(0);
    relay_.start(2);
    relay_.run_for(outage);
    restart(0, {});
    watch_for(4s);
    expect_stale_through("drive0", last);
    watch_for(1s);
    expect_all("drive0", false);
  }
}

TEST_P(CommandAges, ALeadWithinTheDeadlineStopsNothingAfterARestart) {
  restart(0, 300ms);
  relay_.run_for(2s);
  restart(2, {});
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

/// The pilots on nodes 1 and 2 make those hear each other, so that they do not follow node 0.
class OwnLead : public testing::Test {
 protected:
  OwnLead() {
    journey = {.now = [this] { return cluster_.now(); }};
    cluster_.start_all();
    cluster_.run_until(1s);
    cluster_.kill(0);
    cluster_.host(0).clock_offset = 4s;
    cluster_.start(0);
    cluster_.run_for(3s);
  }

  protocol::ShardStatus pilots_status() {
    return std::get<protocol::ShardStatus>(
        cluster_.ask(cluster_.find("pilot").shard, protocol::GetStatus{}).value());
  }

  abi::Catalog code_ = catalog_of<Pilot, Drive>();
  sim::Cluster cluster_{config::prepare_text(R"(
federate.pilot = { type = "Pilot", pin = 0 }
federate.pilot1 = { type = "Pilot", pin = 1 }
federate.pilot2 = { type = "Pilot", pin = 2 }
federate.near_drive = { type = "Drive", pin = 0, deadline = "500ms" }
federate.drive = { type = "Drive", pin = 3, deadline = "3s" }
connect = [{ from = "pilot", to = "drive" }, { from = "pilot", to = "near_drive" }]
)",
                                             code_, config::local_cluster(4))
                            .plan,
                        code_};
};

TEST_F(OwnLead, ALeaderThatIsSetRightWhileItRunsTellsIt) {
  cluster_.kill(3);
  cluster_.run_for(1s);
  const Time last = pilots_status().now;
  cluster_.host(0).clock_offset = {};
  cluster_.run_for(8500ms);
  const protocol::ShardStatus status = pilots_status();
  ASSERT_LT(status.now, cluster_.now() + 10ms);
  EXPECT_TRUE(std::ranges::any_of(status.earlier_leads, [last](const protocol::EarlierLead& lead) {
    return lead.after < last && lead.through >= last && lead.by > 3900ms;
  }));
  journey.arrivals.clear();
  cluster_.start(3);
  cluster_.run_for(2s);
  expect_stale_through("drive", last + 2500ms);
  for (const char* drive : {"drive", "near_drive"}) EXPECT_FALSE(journey.arrivals[drive].back().stale);
}

TEST_F(OwnLead, ItIsNoneIfThePeersWereBehind) {
  for (NodeId node = 1; node < 4; ++node) cluster_.host(node).clock_offset = 4s;
  journey.arrivals.clear();
  cluster_.run_for(3s);
  EXPECT_TRUE(pilots_status().earlier_leads.empty());
  EXPECT_EQ(std::ranges::count(journey.arrivals["near_drive"], true, &Journey::Arrival::stale), 0);
}

TEST(ChangedPlan, KeepsTheLeadsOfWaitingCommands) {
  const auto file = [](std::string_view pin) {
    return fmt::format(R"(
federate.pilot = {{ type = "Pilot", pin = 0 }}
federate.pilot1 = {{ type = "Pilot", pin = 1 }}
federate.drive = {{ type = "Drive", pin = {}, deadline = "500ms" }}
federate.drive1 = {{ type = "Drive", pin = 2, deadline = "500ms" }}
connect = [{{ from = "pilot", to = "drive", after = "15s" }},
           {{ from = "pilot1", to = "drive1", after = "15s" }}]
)",
                       pin);
  };
  const abi::Catalog code = catalog_of<Pilot, Drive>();
  const auto plan = [&](std::string_view pin) {
    return config::prepare_text(file(pin), code, config::local_cluster(3)).plan;
  };
  for (const char* pin : {"0", "1"}) {
    sim::Cluster before{plan("2"), code};
    journey = {.now = [] { return Time{}; }};
    before.host(0).clock_offset = 3s;
    before.start_all();
    before.run_until(4s);
    changes::expect_clean_stop(before, 8s);
    const Plan next = plan(pin);
    const auto after =
        changes::start_after_change(next, code, changes::carry(before, code, next, code), 14s, 14500ms);
    after->run_until(31s);
    expect_stale_through("drive", 21s);
    EXPECT_FALSE(journey.arrivals["drive"].back().stale);
    EXPECT_EQ(std::ranges::count(journey.arrivals["drive1"], true, &Journey::Arrival::stale), 0);
  }
}

/// The sender `from` and a drive in shards of their own, on three copies, with no pin.
class FailingOver : public testing::Test {
 protected:
  explicit FailingOver(const std::string& from = R"(federate.from = { type = "Pilot" })")
      : relay_{from + R"(
federate.drive = { type = "Drive", deadline = "500ms" }
connect = [{ from = "from", to = "drive" }]
apart = [{ federates = ["from", "drive"] }]
)",
               catalog_of<Pilot, Drive>(), 3} {
    journey = {.now = [this] { return relay_.now(); }};
    relay_.run_until(1s);
  }

  NodeId leader_of(std::string_view federate) {
    return relay_.leader_of(relay_.find(federate).shard).value();
  }

  /// Returns the node.
  NodeId lead_from_ahead(std::string_view federate) {
    const NodeId node = relay_.home_of(federate);
    relay_.kill(node);
    relay_.host(node).clock_offset = 3s;
    relay_.start(node);
    while (relay_.now() < 1min && relay_.leader_of(relay_.find(federate).shard) != node) relay_.run_for(1s);
    relay_.run_for(4s);
    EXPECT_EQ(leader_of(federate), node);
    return node;
  }

  void expect_fresh_again() {
    relay_.run_for(5s);
    ASSERT_FALSE(journey.arrivals["drive"].empty());
    EXPECT_FALSE(journey.arrivals["drive"].back().stale);
  }

  Relay relay_;
};

TEST_F(FailingOver, TheSinksNextLeaderKnowsTheLeadOfTheSendersLast) {
  const NodeId ahead = lead_from_ahead("from");
  const NodeId sinks = leader_of("drive");
  ASSERT_NE(sinks, ahead);
  const Time last = relay_.status_of("from").now;
  relay_.kill(ahead);
  relay_.host(ahead).clock_offset = {};
  relay_.start(ahead);
  relay_.run_for(300ms);
  relay_.kill(sinks);
  journey.arrivals.clear();
  expect_fresh_again();
  expect_stale_through("drive", last);
}

class FailingOverPort : public FailingOver {
 protected:
  FailingOverPort() : FailingOver(R"(ingress.from = { tags = "node" })") {}
};

TEST_F(FailingOverPort, StampsThatGoOnFromALeaderThatWasAheadAreStale) {
  relay_.kill(lead_from_ahead("from"));
  relay_.run_for(1s);
  publish(relay_, "from", {});
  relay_.run_for(4s);
  expect_stale_through("drive", forever);
  publish(relay_, "from", {});
  expect_fresh_again();
}

TEST_F(FailingOverPort, ClientsAreToldHowFarAheadThoseStampsAre) {
  relay_.kill(lead_from_ahead("from"));
  relay_.run_for(1s);
  const Time saved = relay_.now();
  publish(relay_, "from", {});
  const protocol::ShardStatus status = relay_.status_of("from");
  relay_.run_for(4s);
  const Time stamp = journey.arrivals["drive"].at(0).tag.time;
  EXPECT_TRUE(std::ranges::any_of(status.earlier_leads, [&](const protocol::EarlierLead& lead) {
    return lead.after < stamp && lead.through >= stamp && lead.by >= stamp - saved && lead.by < 3100ms;
  }));
}

/// Node 0 is ahead. It has the port `from`, whose commands wait for their drive.
class WaitingCommands : public testing::Test {
 protected:
  WaitingCommands(NodeId drive, Duration after, Duration lead = 4s)
      : relay_{fmt::format(R"(
ingress.from = {{ tags = "node", pin = 0 }}
federate.drive = {{ type = "Drive", pin = {}, deadline = "500ms" }}
connect = [{{ from = "from", to = "drive", after = "{}s" }}]
apart = [{{ federates = ["from", "drive"] }}]
)",
                           drive, after / 1s),
               catalog_of<Pilot, Drive>(), 3} {
    journey = {.now = [this] { return relay_.now(); }};
    relay_.run_until(1s);
    restart(0, lead);
  }

  void restart(NodeId node, Duration clock_offset) {
    relay_.kill(node);
    relay_.host(node).clock_offset = clock_offset;
    relay_.start(node);
    relay_.run_for(3s);
  }

  void set_clocks(Duration offset) {
    for (NodeId node = 0; node < 3; ++node) relay_.host(node).clock_offset = offset;
  }

  /// Leaves a command of the wrong time waiting, and one of the right time.
  void publish_around_the_setting() {
    publish(relay_, "from", {});
    set_clocks({});
    relay_.run_for(10s);
    publish(relay_, "from", {});
  }

  void expect_only_the_first_stale() {
    relay_.run_for(40s);
    ASSERT_EQ(journey.arrivals["drive"].size(), 2U);
    EXPECT_TRUE(journey.arrivals["drive"][0].stale);
    EXPECT_FALSE(journey.arrivals["drive"][1].stale);
  }

  Relay relay_;
};

struct OnOneHost : WaitingCommands {
  OnOneHost() : WaitingCommands(0, 5s) {}
};

TEST_F(OnOneHost, WhatItsTimeLosesWhileTheyWaitCounts) {
  publish_around_the_setting();
  expect_only_the_first_stale();
}

TEST_F(OnOneHost, ALeadThatLastsDelaysNothing) {
  publish(relay_, "from", {});
  relay_.run_for(2s);
  set_clocks(4s);
  relay_.run_for(4s);
  ASSERT_EQ(journey.arrivals["drive"].size(), 1U);
  EXPECT_FALSE(journey.arrivals["drive"][0].stale);
}

/// The slew in that wait would leave too little of the lead for the deadline.
struct MinutesLater : WaitingCommands {
  MinutesLater() : WaitingCommands(2, 2min, 700ms) {}
};

TEST_F(MinutesLater, TheSinksNextLeaderKnowsTheWholeLead) {
  publish_around_the_setting();
  relay_.run_for(90s);
  restart(2, {});
  expect_only_the_first_stale();
}

}  // namespace
}  // namespace tw::recovery::ages
