// What shards do when they are out of room: they stay bounded, and go on by themselves.

#include <gmock/gmock.h>

#include "protocol/client_frames.hpp"
#include "recovery/relay.hpp"

namespace tw::recovery {
namespace {

constexpr std::uint64_t fence_quota = std::uint64_t{1} << 20U;
constexpr std::uint64_t reserve = 128 * fence_quota;
constexpr std::uint64_t last_reserve = 32 * fence_quota;
const std::string fenced_retention = "retention = { replay_window = \"200ms\", quota = \"1MiB\" }\n";

/// Answers what comes in, once the gate is known.
struct Join : Federate {
  struct State {};
  Input<std::string> in{this, "in"};
  Input<std::string> gate{this, "gate"};
  Output<std::string> out{this, "out"};

  void declare(Reactions<State>& react) const {
    react.on(in).writes(out).run([](State&, Writer<std::string> said) {
      if (outside.adder_throws_at > 0) throw std::runtime_error("unlucky");
      said.set("seen");
    });
    react.on(gate).run([](State&) {});
  }
};

/// Notes what it gets on time.
struct FencedGuard : Federate {
  struct State {};
  Timer check{this, "check", {.period = 10ms}};
  Input<std::string> in{this, "in"};
  static inline Tag last_seen;

  void declare(Reactions<State>& react) const {
    react.on(check).run([](State&) {});
    react.on(in).run([](State&, const Event<std::string>& event) { last_seen = event.tag; });
  }
};

/// Writes 48 MB/s.
struct Camera : Federate {
  struct State {};
  Timer tick{this, "tick", {.period = 10ms}};
  Output<std::string> frame{this, "frame"};

  void declare(Reactions<State>& react) const {
    react.on(tick).writes(frame).run(
        [](State&, Writer<std::string> out) { out.set(std::string(480'000, 'x')); });
  }
};

struct FencedRelay : Federate {
  struct State {};
  Input<std::string> in{this, "in"};
  Output<std::string> out{this, "out"};

  void declare(Reactions<State>& react) const {
    react.on(in).writes(out).run(
        [](State&, const Event<std::string>& event, Writer<std::string> next) { next.set(*event); });
  }
};

std::string wire(std::string_view from, std::string_view to) {
  return fmt::format("[[connect]]\nfrom = \"{}\"\nto = \"{}\"\n", from, to);
}

std::string federate(std::string_view name, std::string_view type, int node, std::string_view more = "") {
  return fmt::format("[federate.{}]\ntype = \"{}\"\npin = {}\n{}\n", name, type, node, more);
}

std::string door(int node) { return fmt::format("[ingress.door]\ntags = \"client\"\npin = {}\n", node); }

struct FencedSite : Relay {
  explicit FencedSite(const std::string& file, std::uint32_t copies = 1)
      : Relay{fenced_retention + file, catalog_of<Counter, Join, FencedGuard, Camera, FencedRelay>(),
              copies} {}

  storage::SimDisk& disk_of(std::string_view name) {
    return host(home_of(name)).volumes().at(find(name).shard).disk;
  }

  shard::ClientId open(std::string_view port, const protocol::OpenSession& opening) {
    const shard::ClientId client = connect(find(port).shard, home_of(port), [this](const auto& reply) {
      if (const auto* told = reply ? std::get_if<protocol::Saved>(&*reply) : nullptr) saved = told->through;
    });
    request(client, opening);
    return client;
  }

  void end_door() {
    request(open("door", {"door"}),
            protocol::publish_of(1, {{.federate = find("door").federate, .progress = Tag::never()}}));
  }

  void read_as_books(std::string_view writer) {
    const ShardId shard = find(writer).shard;
    const auto client = std::make_shared<shard::ClientId>();
    *client = connect(shard, home_of(writer), [this, client](const std::optional<protocol::Reply>& reply) {
      const auto* got = reply ? std::get_if<protocol::Messages>(&*reply) : nullptr;
      if (got != nullptr && !got->messages.empty()) request(*client, protocol::Acknowledge{got->after});
    });
    request(*client, protocol::Subscribe{{plan().shards[shard].subscribers[0].channel}, "books"});
  }

  void expect_below(std::uint64_t bytes) {
    for (const ShardSpec& shard : plan().shards)
      EXPECT_LT(status_of(shard.federates[0].name).stored_bytes, bytes) << shard.id;
  }

  /// Every shard has room again, and gets to a stop in the present with no violation.
  void expect_well() {
    run_for(20s);
    expect_below(fence_quota / 2);
    ASSERT_TRUE(stop_at({now() + 100ms}));
    for (const audit::Violation& violation : verify(true).violations.first) ADD_FAILURE() << violation.text;
  }

  std::uint64_t saved = 0;
};

TEST(Fence, ALedgerWithALiveSubscriberGoesOnOnceItsSenderIsBack) {
  FencedSite site{federate("meter", "Counter", 0) + federate("crane", "Counter", 2) +
                  federate("ledger", "Join", 1) + wire("meter.chatter", "ledger.in") +
                  wire("crane.chatter", "ledger.gate") + "[subscriber.books]\nfrom = \"ledger.out\"\n"};
  site.run_until(500ms);
  site.read_as_books("ledger");
  site.run_until(1s);
  site.kill(2);
  site.run_until(60s);
  for (const char* name : {"meter", "ledger"})
    EXPECT_LT(site.status_of(name).stored_bytes, fence_quota * 3 / 2);
  site.start_all();
  site.expect_well();
}

// A new leader keeps its log until each link has been through it, though it may have no message for that
// link.
TEST(Fence, TwoFullShardsDoNotHoldLinksThatBringThemNothing) {
  std::string file = "retention = { replay_window = \"200ms\", quota = \"12KiB\" }\n";
  for (const int side : {0, 1}) {
    file += federate(fmt::format("clock{}", side), "Counter", side) +
            federate(fmt::format("silent{}", side), "Join", side, R"(optional = ["in", "gate"])") +
            federate(fmt::format("guard{}", side), "FencedGuard", 1 - side) +
            wire(fmt::format("silent{}.out", side), fmt::format("guard{}.in", side));
  }
  Relay site{file, catalog_of<Counter, Join, FencedGuard>(), 1};
  site.run_for(1s);
  for (const NodeId alone : {0, 1}) {
    site.kill(0);
    site.kill(1);
    site.start(alone);
    site.run_for(20s);
  }
  site.start_all();
  site.run_for(30s);
  for (const char* name : {"clock0", "clock1"}) {
    const storage::Log& log = *site.host(site.home_of(name)).log(site.find(name).shard);
    EXPECT_LT(log.last() - log.first(), 500) << name;
  }
}

TEST(Fence, TwoFullShardsThatSendToEachOtherWorkOffTheirBacklogs) {
  std::string file = federate("meter", "Counter", 2) + door(2);
  for (const int side : {0, 1}) {
    const auto own = [side](std::string_view name, std::string_view port = "") {
      return fmt::format("{}{}{}", name, side, port);
    };
    file += federate(own("account"), "Join", side, "count = 40") + federate(own("clock"), "Counter", side) +
            federate(own("display"), "Join", 1 - side) + wire("meter.chatter", own("account", ".in")) +
            wire("door", own("account", ".gate")) + wire(own("clock", ".chatter"), own("display", ".in")) +
            wire(own("clock", ".chatter"), own("display", ".gate"));
  }
  FencedSite site{file};
  site.run_until(10s);
  site.expect_below(4 * fence_quota);
  site.end_door();
  site.expect_well();
}

TEST(Fence, ASenderWaitsForAFullReceiverThatCannotHoldItsLinkBack) {
  FencedSite site{federate("feed", "Counter", 0) + door(0) + federate("ledger", "Join", 1) +
                  wire("feed.chatter", "ledger.in") + wire("door", "ledger.gate")};
  site.run_until(60s);
  site.expect_below(fence_quota * 5 / 4);
  EXPECT_EQ(site.status_of("feed").hold, protocol::Hold::quota);
  site.end_door();
  site.expect_well();
}

TEST(Fence, TimersWaitForAFederateOfTheirOwnShard) {
  FencedSite site{federate("feed", "Counter", 0) + door(0) + federate("ledger", "Join", 0) +
                  wire("feed.chatter", "ledger.in") + wire("door", "ledger.gate")};
  site.run_until(60s);
  site.expect_below(fence_quota * 5 / 4);
  site.end_door();
  site.expect_well();
}

TEST(Fence, AwaitedProgressBringsInWhatItsSessionSentBeforeIt) {
  FencedSite site{"[ingress.camera]\npin = 0\n" + door(0) + federate("ledger", "Join", 0) +
                  wire("camera", "ledger.in") + wire("door", "ledger.gate")};
  const std::uint32_t camera = site.find("camera").federate;
  const std::uint32_t gate = site.find("door").federate;
  const auto send = [&](std::vector<protocol::Unsaved> unsaved) {
    const shard::ClientId client = site.open("camera", {.name = "gateway", .unsaved = std::move(unsaved)});
    for (std::uint64_t number = site.saved + 1; number <= 20; ++number, site.run_for(100ms))
      site.request(client, protocol::publish_of(number, {{camera, to_bytes(std::string(100'000, 'x'))}}));
    site.request(client, protocol::publish_of(21, {{.federate = gate, .progress = Tag::never()}}));
    site.run_for(500ms);
  };
  site.run_until(500ms);
  send({});
  send({{camera, 20}});
  ASSERT_LT(site.saved, 15U);
  send({{camera, 20}, {gate, 21}});
  EXPECT_EQ(site.saved, 21U);
  site.expect_well();
}

TEST(Fence, AReaderThatIsOwedLittleDoesNotKeepAShardFromDraining) {
  FencedSite site{federate("feed", "Counter", 0) + door(0) + federate("ledger", "Join", 0) +
                  federate("nightly", "Counter", 0, "timers.tick.period = \"1h\"") +
                  wire("feed.chatter", "ledger.in") + wire("door", "ledger.gate") +
                  "[subscriber.books]\nfrom = \"nightly.count\"\n"};
  site.run_until(15s);
  ASSERT_GE(site.status_of("ledger").stored_bytes, fence_quota);
  site.end_door();
  site.run_until(20s + 5ms);
  EXPECT_EQ(site.status_of("ledger").furthest.time, 20s);
  EXPECT_LT(site.status_of("ledger").stored_bytes, fence_quota / 2);
}

TEST(Fence, ALongWaitIsNotChargedToAReaderThatIsOwedLittle) {
  FencedSite site{federate("feed", "Counter", 0) + door(0) + federate("ledger", "Join", 0) +
                  federate("nightly", "Counter", 0, "timers.tick.period = \"1h\"") +
                  wire("feed.chatter", "ledger.in") + wire("door", "ledger.gate") +
                  "[subscriber.books]\nfrom = \"nightly.count\"\n[ingress.camera]\npin = 0\n" +
                  federate("viewer", "Join", 0) + wire("camera", "viewer.in") +
                  wire("camera", "viewer.gate")};
  site.run_until(60s);
  ASSERT_GE(site.status_of("ledger").stored_bytes, fence_quota);
  site.end_door();
  site.run_until(63s);
  EXPECT_GT(site.status_of("ledger").furthest.time, 30s);
}

/// A report waits for the door with one message from `note_node`. The ledger beside it loses a sender.
void expect_drain_beside_a_waiter(int note_node) {
  FencedSite site{federate("meter", "Counter", 1) + federate("crane", "Counter", 2) +
                  federate("ledger", "Join", 1) + wire("meter.chatter", "ledger.in") +
                  wire("crane.chatter", "ledger.gate") + door(1) + federate("report", "Join", 1) +
                  federate("note", "Counter", note_node, "timers.tick.period = \"1h\"") +
                  wire("note.chatter", "report.in") + wire("door", "report.gate")};
  site.run_until(3s);
  site.kill(2);
  site.run_until(60s);
  ASSERT_GE(site.status_of("ledger").stored_bytes, fence_quota);
  EXPECT_LT(site.status_of("ledger").stored_bytes, fence_quota * 3 / 2);
  site.start_all();
  site.run_until(80s);
  site.expect_below(fence_quota / 2);
  EXPECT_GT(site.status_of("ledger").furthest.time, 79s);
  site.end_door();
  site.expect_well();
}

TEST(Fence, AFederateThatWaitsWithLittleDoesNotKeepABacklogFromDraining) { expect_drain_beside_a_waiter(1); }

TEST(Fence, AFederateThatWaitsWithLittleDoesNotHoldTheLinkThatABacklogNeeds) {
  expect_drain_beside_a_waiter(2);
}

TEST(Fence, AQuarantinedFederateDoesNotBlindAGuardBesideIt) {
  FencedSite site{federate("lidar", "Counter", 0) +
                  federate("guard", "FencedGuard", 1, "maxwait = \"20ms\"") +
                  federate("logger", "Join", 1, "maxwait = \"20ms\"") + wire("lidar.chatter", "guard.in") +
                  wire("lidar.chatter", "logger.in") + wire("lidar.chatter", "logger.gate")};
  outside.adder_throws_at = 1;
  site.run_until(400s);  // A window of 16 MiB takes 330 s.
  EXPECT_GT(FencedGuard::last_seen.time, 399s);
}

TEST(Fence, BrakesStopBeforeTheDiskIsFullAndGoOnOnceTheReaderIsBack) {
  FencedSite site{federate("lidar", "Counter", 0) +
                  federate("brake", "FencedGuard", 0, "maxwait = \"20ms\"") +
                  wire("lidar.chatter", "brake.in") + "[subscriber.books]\nfrom = \"lidar.chatter\"\n"};
  site.disk_of("brake").set_capacity(last_reserve + 3 * fence_quota);
  site.run_until(35s);
  ASSERT_GT(site.status_of("brake").stored_bytes, fence_quota * 3 / 2);
  EXPECT_GT(FencedGuard::last_seen.time, 34s);
  site.run_until(100s);
  EXPECT_GT(site.disk_of("brake").free_bytes(), last_reserve - fence_quota / 4);
  EXPECT_EQ(site.status_of("brake").hold, protocol::Hold::quota);
  site.read_as_books("lidar");
  site.expect_well();
  for (const auto& overrun : site.records<history::Overrun>(0))
    EXPECT_EQ(overrun.cause, history::OverrunCause::capped);
}

/// A source for an absent subscriber is held at the limit of its disks, and its leader is killed again and
/// again.
void expect_failovers_to_leave_room(std::uint32_t copies, std::string_view guard,
                                    bool leader_has_room = false) {
  FencedSite site{"[federate.lidar]\ntype = \"Counter\"\ntimers.tick.period = \"1ms\"\n" +
                      fmt::format("[federate.brake]\ntype = \"FencedGuard\"\n{}\n", guard) +
                      wire("lidar.chatter", "brake.in") +
                      "[subscriber.books]\nfrom = \"lidar.chatter\"\n"
                      "[[together]]\nfederates = [\"lidar\", \"brake\"]\n",
                  copies};
  site.run_until(3s);
  for (const WorkerAddress& copy : std::span{site.plan().shards[0].copies}.subspan(leader_has_room ? 1 : 0))
    site.host(copy.node).volumes().at(0).disk.set_capacity(last_reserve);
  site.run_until(8s);
  const protocol::ShardStatus held = site.status_of("brake");
  ASSERT_EQ(held.hold, protocol::Hold::quota);
  for (int round = 0; round < 4; ++round) {
    site.kill(site.leader_of(0).value());
    site.run_for(1s);
    site.start_all();
    site.run_for(4s);
  }
  site.run_for(10s);  // The lead goes home.
  EXPECT_EQ(site.status_of("brake").furthest.time, held.furthest.time);
  site.read_as_books("lidar");
  site.expect_well();
}

TEST(Fence, FailoversAtTheLimitOfADiskUseNoMoreOfIt) {
  expect_failovers_to_leave_room(3, "maxwait = \"20ms\"");
}

TEST(Fence, NorDoFailoversOfALeaderWhoseOwnDiskHasRoom) {
  expect_failovers_to_leave_room(3, "maxwait = \"20ms\"", true);
}

TEST(Fence, NorDoRestartsOfAReceiverThatHoldsItsLink) {
  FencedSite site{federate("feed", "Counter", 0, "timers.tick.period = \"1ms\"") + door(1) +
                  federate("ledger", "Join", 1) + wire("feed.chatter", "ledger.in") +
                  wire("door", "ledger.gate")};
  site.run_until(10s);
  const std::uint64_t held = site.status_of("ledger").stored_bytes;
  ASSERT_GE(held, fence_quota);
  for (int round = 0; round < 4; ++round) {
    site.kill(1);
    site.run_for(2s);
    site.start_all();
    site.run_for(2s);
  }
  EXPECT_LT(site.status_of("ledger").stored_bytes, held + fence_quota / 8);
  site.end_door();
  site.expect_well();
}

TEST(Fence, NorDoRestartsOfAnOnlyCopy) { expect_failovers_to_leave_room(1, "maxwait = \"20ms\""); }

TEST(Fence, NorDoFailoversOfABulkShard) { expect_failovers_to_leave_room(3, ""); }

TEST(Fence, ANewLeaderWithLittleDiskDrainsBesideAReaderThatIsOwedLittle) {
  FencedSite site{federate("feed", "Counter", 0) + door(0) + federate("ledger", "Join", 0) +
                  federate("nightly", "Counter", 0, "timers.tick.period = \"1h\"") +
                  wire("feed.chatter", "ledger.in") + wire("door", "ledger.gate") +
                  "[subscriber.books]\nfrom = \"nightly.count\"\n"};
  site.run_until(15s);
  ASSERT_GE(site.status_of("ledger").stored_bytes, fence_quota);
  site.disk_of("ledger").set_capacity(last_reserve);
  site.kill(0);
  site.start_all();
  site.run_until(17s);
  site.end_door();
  site.run_until(20s);
  EXPECT_GT(site.status_of("ledger").furthest.time, 10s);
}

TEST(Fence, APortIsRefusedWhenWhatItsRelayWritesPilesUp) {
  FencedSite site{"[ingress.camera]\npin = 0\n" + federate("relay", "FencedRelay", 0, "maxwait = \"20ms\"") +
                  wire("camera", "relay.in") + "[subscriber.books]\nfrom = \"relay.out\"\n"};
  site.run_until(500ms);
  const shard::ClientId client = site.open("camera", {"camera"});
  for (std::uint64_t number = 1; number <= 20; ++number, site.run_for(300ms)) {
    site.request(client, protocol::publish_of(
                             number, {{site.find("camera").federate, to_bytes(std::string(100'000, 'x'))}}));
  }
  EXPECT_GT(site.saved, 0U);
  EXPECT_LT(site.saved, 14U);
}

/// `join` stands at its fence, and so does `radar`, its sender on another node.
struct FencedJoin : FencedSite {
  FencedJoin()
      : FencedSite{federate("lidar", "Counter", 0) + federate("radar", "Counter", 1) +
                   federate("join", "Join", 0, "maxwait = \"500ms\"") + wire("lidar.chatter", "join.in") +
                   wire("radar.chatter", "join.gate") + "[subscriber.books]\nfrom = \"lidar.chatter\"\n"} {
    disk_of("join").set_capacity(last_reserve + 3 * fence_quota);
    run_until(100s);
    EXPECT_EQ(status_of("join").hold, protocol::Hold::quota);
  }
};

TEST(Fence, ASenderThatWasHeldBackTooIsNotTimedOutAfterwards) {
  FencedJoin site;
  site.read_as_books("lidar");
  site.expect_well();
  EXPECT_THAT(site.happenings.counted, testing::IsEmpty());
}

TEST(Fence, ADeadSenderIsTimedOutOneMaxwaitAfterwards) {
  FencedJoin site;
  site.kill(1);
  site.read_as_books("lidar");
  const ShardId shard = site.find("join").shard;
  const auto has_gone_on = [&] {
    const auto steps = site.records<history::Step>(shard);
    return !steps.empty() && steps.back().tag.time > 99s;
  };
  while (!has_gone_on() && site.now() < 110s) site.run_for(10ms);
  site.run_for(450ms);
  EXPECT_THAT(site.happenings.counted, testing::IsEmpty());
  site.run_for(55ms);
  EXPECT_THAT(site.happenings.counted, testing::SizeIs(1));
}

TEST(Fence, OverdueTicksLeaveRoomOnTheDisk) {
  FencedSite site{federate("lidar", "Counter", 0) +
                  federate("guard", "FencedGuard", 0, "maxwait = \"20ms\"") +
                  wire("lidar.chatter", "guard.in")};
  storage::SimDisk& disk = site.disk_of("guard");
  disk.set_capacity(reserve + fence_quota);
  site.run_until(1s);
  site.kill(0);
  site.run_until(1000s);
  site.host(0).work_per_reading = 1us;
  site.start_all();
  for (; FencedGuard::last_seen.time < site.now() - 1s && site.now() < 1100s; site.run_for(20ms))
    ASSERT_GT(disk.free_bytes(), reserve - 24 * fence_quota);
  site.expect_well();
}

void expect_ticks_to_keep_step(Time outage_until, Time watched_until, std::uint64_t quotas) {
  FencedSite site{federate("lidar", "Counter", 0) + federate("radar", "Counter", 1) +
                  federate("watch", "FencedGuard", 0, "maxwait = \"20ms\"") +
                  federate("guard", "FencedGuard", 1, "maxwait = \"20ms\"") +
                  wire("lidar.chatter", "guard.in") + wire("radar.chatter", "watch.in")};
  site.run_until(1s);
  for (const NodeId node : {0, 1}) site.kill(node);
  site.run_until(outage_until);
  site.host(0).work_per_reading = 1us;
  site.host(1).work_per_reading = 20us;
  site.start_all();
  std::uint64_t most = 0;
  for (; site.now() < watched_until; site.run_for(20ms)) {
    for (const char* name : {"watch", "guard"}) most = std::max(most, site.disk_of(name).used_bytes());
  }
  EXPECT_LT(most, quotas * fence_quota);
  EXPECT_GT(FencedGuard::last_seen.time, site.now() - 100ms);
  site.expect_well();
}

TEST(Fence, OverdueTicksKeepStepWithAReaderThatCatchesUpSlowly) {
  expect_ticks_to_keep_step(1000s, 1120s, 20);
}

TEST(Fence, OverdueTicksKeepStepAfterAShorterOutage) { expect_ticks_to_keep_step(300s, 360s, 12); }

TEST(Fence, AShardThatUsuallyWritesMoreThanThePaceCatchesUp) {
  FencedSite site{federate("camera", "Camera", 0) +
                  federate("guard", "FencedGuard", 0, "maxwait = \"20ms\"") +
                  wire("camera.frame", "guard.in")};
  storage::SimDisk& disk = site.disk_of("guard");
  disk.set_capacity(reserve + fence_quota);
  site.run_until(500ms);
  site.kill(0);
  site.run_until(2s);
  site.host(0).work_per_reading = 1us;
  site.start_all();
  for (; site.now() < 8s; site.run_for(20ms)) ASSERT_GT(disk.free_bytes(), last_reserve);
  EXPECT_GT(FencedGuard::last_seen.time, site.now() - 100ms);
}

}  // namespace
}  // namespace tw::recovery
