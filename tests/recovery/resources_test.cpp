#include <gmock/gmock.h>
#include <malloc.h>

#include "protocol/client_frames.hpp"
#include "recovery/relay.hpp"

namespace tw::recovery {
namespace {

using testing::Contains;
using testing::Field;
using testing::HasSubstr;

const std::string short_window = "retention.replay_window = \"200ms\"\n";

auto has_text(const std::string& part) {
  return Contains(Field(&sim::Happenings::Entry::text, HasSubstr(part)));
}

storage::SimDisk& disk_of(Relay& relay, NodeId node, std::string_view federate) {
  return relay.host(node).volumes().at(relay.find(federate).shard).disk;
}

/// With no budget, so that the shards are bulk ones.
std::string bulk_file(const std::string& head) {
  const std::string file = relay_file(head);
  return file.substr(0, file.find("[budget"));
}

struct PatientAdder : Federate {
  static constexpr auto type_name = "Adder";
  using State = Adder::State;
  Input<std::uint64_t> count{this, "count"};
  Input<std::string> aside{this, "aside"};
  Output<std::uint64_t> sum{this, "sum"};

  void declare(Reactions<State>& react) const {
    react.on(count).writes(sum).run([](State& state, Event<std::uint64_t> value, Writer<std::uint64_t> out) {
      out.set(state.sum += *value);
    });
    react.on(aside).run([](State&) {});
  }
};

TEST(Resources, AReceiverThatIsDownForTenMinutesCostsDiskAndNotMemory) {
  Relay relay{1, short_window};
  const NodeId sender = relay.home_of("counter");
  const storage::SimDisk& disk = disk_of(relay, sender, "counter");
  const auto memory = [&] {
    const struct mallinfo2 heap = ::mallinfo2();
    return static_cast<std::int64_t>(heap.uordblks + heap.hblkhd);
  };
  relay.run_until(1s);
  relay.kill(relay.home_of("adder"));
  relay.run_until(601s);
  const std::uint64_t pinned = disk.used_bytes();
  EXPECT_GT(pinned, 60'000 * sizeof(std::uint64_t));

  // What the process held is what its death frees.
  const std::int64_t alive = memory();
  relay.kill(sender);
  const std::int64_t held = alive - memory();
  RecordProperty("disk", std::to_string(pinned));
  RecordProperty("memory", std::to_string(held));
  EXPECT_LT(held, static_cast<std::int64_t>(pinned / 4));

  relay.start_all();
  relay.run_until(640s);
  EXPECT_LT(disk.used_bytes(), pinned / 20);
  relay.expect_exact(641s, 64'101);
}

TEST(Resources, AFederateThatWaitsForLongKeepsItsBacklogOnDiskThroughAFailover) {
  Relay relay{relay_file(short_window) + R"(
[ingress.door]
tags = "client"
[[connect]]
from = "door"
to = "adder.aside"
)",
              catalog_of<Counter, PatientAdder, Recorder>(), 3};
  const NodeId home = relay.home_of("adder");
  relay.run_until(120s);
  EXPECT_TRUE(outside.sums.empty());
  EXPECT_GT(relay.host(home).shelf.portions(), 1000U);
  const auto rounds = relay.records<history::RoundDone>(relay.find("adder").shard);
  ASSERT_THAT(rounds.back().stragglers,
              Contains(Field(&history::Straggler::federate, relay.find("adder").federate)));

  relay.kill(home);
  relay.host(home).wipe();
  relay.run_for(1s);
  relay.start(home);
  relay.run_until(130s);
  EXPECT_TRUE(relay.history(relay.find("adder").shard).front().thin);
  const std::uint64_t pinned = relay.status_of("adder").stored_bytes;

  const Placement door = relay.find("door");
  const shard::ClientId client =
      relay.connect(door.shard, relay.leader_of(door.shard).value(), [](const auto&) {});
  relay.request(client, protocol::OpenSession{"door"});
  relay.request(client, protocol::publish_of(1, {{.federate = door.federate, .progress = Tag::never()}}));
  relay.run_until(145s);
  EXPECT_EQ(relay.host(home).shelf.portions(), 0U);
  EXPECT_LT(relay.status_of("adder").stored_bytes, pinned / 5);
  relay.expect_exact(146s, 14'601);
}

const std::string small_quota = short_window + "retention.quota = \"1MiB\"\n";
constexpr std::uint64_t quota = std::uint64_t{1} << 20U;

TEST(Quota, ABulkShardWaitsAndThenCatchesUp) {
  Relay relay{bulk_file(small_quota), catalog_of<Counter, Adder, Recorder>(), 1};
  relay.run_until(1s);
  relay.kill(relay.home_of("adder"));
  relay.run_until(200s);
  EXPECT_THAT(relay.happenings.warnings, has_text("at its quota"));
  EXPECT_LT(relay.status_of("counter").furthest.time, 150s);
  EXPECT_LT(relay.status_of("counter").stored_bytes, quota * 5 / 4);
  relay.start_all();
  relay.run_until(240s);
  relay.expect_exact(241s, 24'101);
}

TEST(Quota, AFullReceiverTakesNoMoreAndThenItsSenderWaitsToo) {
  Relay relay{bulk_file(small_quota) + "[[connect]]\nfrom = \"counter.chatter\"\nto = \"adder.aside\"\n",
              catalog_of<Counter, PatientAdder, Recorder>(), 1};
  relay.run_until(1s);
  relay.kill(relay.home_of("recorder"));
  relay.run_until(500s);
  const std::uint64_t receiver = relay.status_of("adder").stored_bytes;
  relay.run_until(540s);
  const std::uint64_t sent_meanwhile = std::uint64_t{4000} * 500;
  EXPECT_LT(relay.status_of("adder").stored_bytes, receiver + sent_meanwhile / 10);
  EXPECT_LT(relay.status_of("adder").stored_bytes, quota * 3 / 2);
  EXPECT_LT(relay.status_of("counter").stored_bytes, quota * 5 / 4);
  EXPECT_LT(relay.status_of("counter").furthest.time, 500s);
  relay.start_all();
  relay.run_until(580s);
  relay.expect_exact(581s, 58'101);
}

TEST(Quota, ABacklogLeavesRoomOnASmallDiskSoAnOnlyCopyGoesOnByItself) {
  Relay relay{bulk_file(short_window), catalog_of<Counter, Adder, Recorder>(), 1};
  storage::SimDisk& disk = disk_of(relay, relay.home_of("counter"), "counter");
  const std::uint64_t reserved = 128 * quota;
  disk.set_capacity(reserved + 2 * quota);
  relay.run_until(1s);
  relay.kill(relay.home_of("adder"));
  relay.run_until(200s);
  EXPECT_THAT(relay.happenings.warnings, has_text("the disk is nearly full"));
  EXPECT_GT(disk.free_bytes(), reserved);
  EXPECT_LT(relay.status_of("counter").furthest.time, 150s);
  relay.start_all();
  relay.run_until(240s);
  relay.expect_exact(241s, 24'101);
}

TEST(Quota, AFederateWhoseQueueIsAlwaysLongDoesNotFillTheLog) {
  const std::string ten_seconds_of_chatter =
      "[[connect]]\nfrom = \"counter.chatter\"\nto = \"adder.aside\"\nafter = \"10s\"\n";
  const std::string head = short_window + "retention.quota = \"8MiB\"\n";
  for (const std::string& file : {bulk_file(head), relay_file(head)}) {
    Relay relay{file + ten_seconds_of_chatter, catalog_of<Counter, PatientAdder, Recorder>(), 1};
    relay.run_until(200s);
    EXPECT_THAT(relay.happenings.warnings, testing::IsEmpty());
    EXPECT_LT(relay.status_of("adder").stored_bytes, 4 * quota);
    relay.lose_power(relay.home_of("adder"));
    relay.start_all();
    relay.run_until(205s);
    relay.expect_exact(206s, 20'601);
  }
}

TEST(Quota, WhatOneReaderHasPassedIsFreedWhileAnotherIsAway) {
  const std::string file = bulk_file(short_window) + R"(
[[connect]]
from = "counter.chatter"
to = "adder.aside"
[subscriber.audit]
from = "counter.count"
)";
  for (const bool restarts : {false, true}) {
    Relay relay{file, catalog_of<Counter, PatientAdder, Recorder>(), 1};
    relay.run_until(1s);
    relay.kill(relay.home_of("adder"));
    relay.run_until(30s);
    const std::uint64_t both = relay.status_of("counter").stored_bytes;
    if (restarts) relay.lose_power(relay.home_of("counter"));
    relay.start_all();
    relay.run_until(35s);
    EXPECT_LT(relay.status_of("counter").stored_bytes, both / 2);
    relay.lose_power(relay.home_of("counter"));
    relay.start_all();
    relay.expect_exact(36s, 3601);
  }
}

/// The counter's shard has all its copies, and its chatter waits for a subscriber.
struct Unread : Relay {
  Unread()
      : Relay{short_window + R"(
[federate.counter]
type = "Counter"
[subscriber.books]
from = "counter.chatter"
)",
              catalog_of<Counter>(), 3} {}

  storage::SimDisk& disk(std::size_t copy) {
    return disk_of(*this, plan().shards[0].copies[copy].node, "counter");
  }

  void read_on() {
    const auto client = std::make_shared<shard::ClientId>();
    *client = connect(0, leader_of(0).value(), [this, client](const std::optional<protocol::Reply>& reply) {
      if (const auto* got = reply ? std::get_if<protocol::Messages>(&*reply) : nullptr)
        request(*client, protocol::Acknowledge{got->after});
    });
    request(*client,
            protocol::Subscribe{.channels = {plan().shards[0].subscribers[0].channel}, .durable = "books"});
  }
};

TEST(Quota, ABacklogLeavesRoomOnTheFollowersDisks) {
  Unread relay;
  const std::uint64_t reserved = 128 * quota;
  for (const std::size_t follower : {1, 2}) relay.disk(follower).set_capacity(reserved + quota);
  relay.run_until(40s);
  EXPECT_EQ(relay.status_of("counter").hold, protocol::Hold::quota);
  EXPECT_LT(relay.status_of("counter").stored_bytes, quota * 5 / 4);
}

TEST(Quota, OneSmallDiskHoldsNothingUpAndItsCopyComesBackOnceTheBacklogHasGone) {
  Unread relay;
  relay.disk(2).set_capacity(quota / 2);
  relay.run_until(20s + 5ms);
  EXPECT_EQ(relay.status_of("counter").furthest.time, 20s);
  EXPECT_EQ(relay.status_of("counter").current_copies, 2U);
  relay.read_on();
  relay.run_until(30s);
  EXPECT_EQ(relay.status_of("counter").current_copies, 3U);
}

const std::string waiting_bank = R"(
[federate.counter]
type = "Counter"
[federate.adder]
type = "Adder"
count = 20
[ingress.door]
tags = "client"
[[connect]]
from = "counter.count"
to = "adder.count"
[[connect]]
from = "door"
to = "adder.aside"
)";

TEST(Quota, TheShelfCounts) {
  sim::Cluster cluster{short_window + waiting_bank, catalog_of<Counter, PatientAdder>(), 1, 1};
  cluster.start_all();
  cluster.run_until(20s);
  const auto status = std::get<protocol::ShardStatus>(cluster.ask(0, protocol::GetStatus{}).value());
  const storage::SimShelf& shelf = cluster.host(0).shelf;
  ASSERT_GT(shelf.portions(), 1000U);
  EXPECT_GE(status.stored_bytes,
            cluster.host(0).log(0)->stored_bytes() + shelf.portions() * shelf.portion_bytes() * 9 / 10);
}

TEST(Resources, AReplayWaitsForTheShelf) {
  sim::Cluster cluster{small_quota + waiting_bank, catalog_of<Counter, PatientAdder>(), 1, 1};
  cluster.start_all();
  cluster.run_until(10s);
  storage::SimShelf& shelf = cluster.host(0).shelf;
  const std::size_t whole = shelf.portions();
  cluster.kill(0);
  shelf.stalled = true;
  cluster.start(0);
  cluster.run_for(200ms);
  EXPECT_LT(shelf.portions(), whole / 2);
  shelf.stalled = false;
  cluster.run_for(200ms);
  EXPECT_GE(shelf.portions(), whole);
  EXPECT_TRUE(cluster.leader_of(0));
}

TEST(Quota, OnlyTheOldestOfTheReplayWindowGivesWay) {
  for (const std::string subscriber : {"", "[subscriber.books]\nfrom = \"counter.chatter\"\n"}) {
    Relay relay{
        "retention = { replay_window = \"forever\", quota = \"1MiB\" }\n[federate.counter]\ntype = "
        "\"Counter\"\n" +
            subscriber,
        catalog_of<Counter>(), 1};
    for (relay.run_until(5s); relay.now() < 30s; relay.run_for(250ms)) {
      const std::vector<storage::Entry> entries = relay.history(0);
      ASSERT_GT(std::ranges::count(entries, false, &storage::Entry::thin), 100);
    }
    EXPECT_TRUE(relay.status_of("counter").window_cut);
  }
}

/// A client of the port "door".
struct Doorman {
  void publish(std::initializer_list<Time> tags) {
    const Placement door = relay.find("door");
    const shard::ClientId client =
        relay.connect(door.shard, relay.home_of("door"), [&](const std::optional<protocol::Reply>& reply) {
          if (const auto* told = std::get_if<protocol::Saved>(&reply.value())) saved = told->through;
          refusals += std::holds_alternative<protocol::Refused>(*reply) ? 1 : 0;
        });
    relay.request(client, protocol::OpenSession{"door"});
    std::uint64_t number = saved;
    for (const Time tag : tags) {
      const protocol::PublishItem item{
          .federate = door.federate, .payload = to_bytes(std::string{"open"}), .tag = Tag{tag}};
      relay.request(client, protocol::publish_of(++number, {item}));
    }
    relay.run_for(500ms);
    relay.disconnect(client);
  }

  Relay& relay;
  std::uint64_t saved = 0;
  std::uint64_t refusals = 0;
};

TEST(Quota, AShardThatFilledUpWaitingForAClientTakesItsMessagesButNoneFarAhead) {
  Relay relay{small_quota + R"(
[federate.counter]
type = "Counter"
[federate.adder]
type = "Adder"
[ingress.door]
tags = "client"
[[connect]]
from = "counter.count"
to = "adder.count"
[[connect]]
from = "door"
to = "adder.aside"
[[together]]
federates = ["counter", "adder", "door"]
)",
              catalog_of<Counter, PatientAdder, Recorder>(), 1};
  relay.run_until(300s);
  ASSERT_THAT(relay.happenings.warnings, has_text("at its quota"));

  Doorman door{relay};
  relay.set_lag("adder", 1h);
  door.publish({500ms, 5s, 6s});
  EXPECT_EQ(door.saved, 2U);
  EXPECT_EQ(door.refusals, 1U);

  relay.set_lag("adder", 0s);
  relay.run_for(1s);
  door.publish({400s});
  EXPECT_EQ(door.saved, 3U);
  relay.run_until(320s);
  EXPECT_LT(relay.status_of("adder").stored_bytes, quota / 4);
}

// The last federate waits for the door by way of the adder, and meanwhile leaves the chatter in the door's
// log.
TEST(Quota, AClientIsNotRefusedWhenAnotherShardHoldsBackForWantOfItsMessages) {
  const std::string file = small_quota + R"(
[federate.counter]
type = "Counter"
[federate.adder]
type = "Adder"
[federate.last]
type = "Adder"
[ingress.door]
tags = "client"
[[connect]]
from = "counter.count"
to = "adder.count"
[[connect]]
from = "door"
to = "adder.aside"
[[connect]]
from = "adder.sum"
to = "last.count"
[[connect]]
from = "counter.chatter"
to = "last.aside"
[[together]]
federates = ["counter", "door"]
[[apart]]
federates = ["counter", "adder", "last"]
)";
  Relay relay{file, catalog_of<Counter, PatientAdder, Recorder>(), 1};
  relay.run_until(500s);
  ASSERT_GT(relay.status_of("door").stored_bytes, quota);

  Doorman door{relay};
  relay.set_lag("last", 1h);
  door.publish({500ms, 5s, 6s});
  EXPECT_EQ(door.saved, 2U);
  EXPECT_EQ(door.refusals, 1U);

  relay.set_lag("last", 0s);
  relay.run_for(1s);
  door.publish({600s});
  ASSERT_EQ(door.saved, 3U);
  relay.run_until(540s);
  EXPECT_GT(relay.status_of("last").furthest.time, 539s);
  EXPECT_LT(relay.status_of("door").stored_bytes, quota / 4);
}

TEST(Quota, AShardWithDeadlinesGoesOn) {
  Relay relay{1, small_quota};
  relay.run_until(1s);
  relay.kill(relay.home_of("adder"));
  relay.run_until(200s + 5ms);
  EXPECT_THAT(relay.happenings.warnings, has_text("at its quota"));
  EXPECT_EQ(relay.status_of("counter").furthest.time, 200s);
  relay.start_all();
  relay.run_until(220s);
  EXPECT_LT(relay.status_of("counter").stored_bytes, quota / 4);
  relay.expect_exact(221s, 22'101);
}

class Disk : public testing::TestWithParam<std::uint32_t> {
 protected:
  /// Whether the sums have kept up with the clock.
  [[nodiscard]] bool live() const { return outside.sums.rbegin()->first.time > relay.now() - 100ms; }

  Relay relay{GetParam()};
  NodeId home = relay.home_of("counter");
  storage::SimDisk& disk = disk_of(relay, home, "counter");
};

TEST_P(Disk, WhenFullItLosesNothingAndResumesByItself) {
  relay.run_until(1s);
  disk.set_capacity(0);
  relay.run_until(5s);
  EXPECT_THAT(relay.happenings.warnings, has_text("disk is full"));
  EXPECT_EQ(live(), GetParam() == 3);
  disk.set_capacity(storage::SimDisk::unlimited);
  relay.run_until(12s);
  EXPECT_EQ(relay.status_of("counter").current_copies, GetParam());
  relay.expect_exact(13s, 1301);
}

TEST_P(Disk, AFailedSyncHaltsThatCopyUntilItsNodeRestarts) {
  relay.run_until(1s);
  disk.fail_syncs(true);
  relay.run_until(3s);
  ASSERT_EQ(relay.happenings.halts.size(), 1U);
  EXPECT_EQ(relay.happenings.halts[0].node, home);
  EXPECT_THAT(relay.happenings.halts[0].text, HasSubstr("sync"));
  EXPECT_EQ(live(), GetParam() == 3);
  relay.happenings.halts.clear();
  relay.lose_power(home);
  relay.start(home);
  relay.run_until(8s);
  EXPECT_EQ(relay.status_of("counter").current_copies, GetParam());
  relay.expect_exact(9s, 901);
}

INSTANTIATE_TEST_SUITE_P(Copies, Disk, testing::Values(1U, 3U), testing::PrintToStringParamName());

}  // namespace
}  // namespace tw::recovery
