#include <gmock/gmock.h>

#include "recovery/relay.hpp"
#include "shard/retain/trimmer.hpp"
#include "storage/log_reader.hpp"
#include "storage/sim/log_rig.hpp"

namespace tw::recovery {
namespace {

using testing::HasSubstr;

const std::string brief_window = "retention.replay_window = \"200ms\"\n";

std::uint64_t stored(Relay& relay, std::string_view federate) {
  return relay.status_of(federate).stored_bytes;
}

TEST(Retention, TheLogStaysFlat) {
  Relay relay{3, brief_window};
  relay.run_until(3s);
  const std::uint64_t early = stored(relay, "counter");
  relay.run_until(20s);
  EXPECT_LT(stored(relay, "counter"), 2 * early);
  relay.expect_exact(21s, 2101);
}

/// Of the counter's log after 50 s on a disk that has 10 MB, where it logs about 70 kB a second.
Duration history_on_a_small_disk(const std::string& retention) {
  Relay relay{1, retention};
  sim::Host& host = relay.host(relay.home_of("counter"));
  const ShardId shard = relay.find("counter").shard;
  host.volumes().at(shard).disk.set_capacity(10'000'000);
  relay.run_until(50s);
  EXPECT_FALSE(relay.status_of("counter").window_cut);
  storage::LogReader reader{host.volumes().at(shard).disk};
  const storage::Entry oldest = reader.next().value();
  ByteView batch = *oldest.payload;
  return relay.now() - history::take_header(batch).sealed;
}

TEST(Retention, TheDefaultWindowShrinksToFitTheDiskButNotBelowTenSeconds) {
  EXPECT_THAT(history_on_a_small_disk(""), testing::AllOf(testing::Ge(10s), testing::Lt(12s)));
}

TEST(Retention, AWindowThatTheFileAsksForIsKeptWhole) {
  EXPECT_GT(history_on_a_small_disk("retention.replay_window = \"60s\"\n"), 49s);
}

TEST(Retention, AStalledReceiverPinsOnlyItsOwnMessages) {
  Relay relay{1, brief_window};
  relay.run_until(1s);
  relay.kill(relay.home_of("adder"));
  relay.run_until(21s);
  const std::uint64_t whole_stream = std::uint64_t{2000} * 500;
  const std::uint64_t pinned = stored(relay, "counter");
  EXPECT_LT(pinned, whole_stream / 2);

  relay.kill(relay.home_of("counter"));
  relay.start_all();
  relay.run_until(25s);
  EXPECT_LT(stored(relay, "counter"), pinned / 2);
  relay.expect_exact(26s, 2601);
}

TEST(Retention, ABacklogAtAnInputWaitsOnTheShelf) {
  Relay relay{1};
  const storage::SimShelf& shelf = relay.host(relay.home_of("adder")).shelf;
  outside.adder_throws_at = 5;
  relay.run_until(5s);
  EXPECT_GT(shelf.portions(), 50U);
  outside.adder_throws_at = 0;
  relay.ask(relay.find("adder").shard, protocol::Release{relay.find("adder").federate});
  relay.expect_exact(6s, 601);
  EXPECT_EQ(shelf.portions(), 0U);
}

TEST(Retention, AStoppedShardDoesNotSnapshotItsBacklogForEachMessageThatStillArrives) {
  Relay relay{1};
  const ShardId shard = relay.find("adder").shard;
  relay.run_until(5ms);
  relay.set_lag("counter", 10s);
  relay.ask(shard, protocol::StopAt{Tag{10s}});
  relay.run_until(20s);
  const std::size_t messages = 1000;
  const std::size_t rounds = relay.records<history::RoundDone>(shard).size();
  EXPECT_GT(rounds, 0U);
  EXPECT_LT(rounds, messages / 4);
  relay.expect_exact(10s, 1001);
}

TEST(Retention, ALogAtItsQuotaWaitsForASlowIncidentKeeperButNotForAStuckOne) {
  ShardSpec spec;
  spec.retention.replay_window = forever;
  spec.retention.quota_bytes = 1024;
  storage::LogRig rig;
  rig.commit_through(500);
  storage::SimShelf shelf;
  const shard::CountedShelf counted{shelf};
  const auto consensus = replication::make_consensus({}, *rig.log, {}, {});
  shard::Room room{spec.retention, *rig.log, counted, *consensus};
  shard::Trimmer trimmer{spec, *rig.log, room};
  const Index unkept = 100;
  const auto trim = [&](Index checkpoint, int times) {
    shard::Round round{.index = checkpoint, .done = {.checkpoint = checkpoint}};
    round.checkpoint.sinks_done = checkpoint;
    for (; times > 0; --times) trimmer.trim(round, unkept, {}), rig.settle();
  };
  trim(unkept, 100);  // The keeper has nothing to do.
  trim(400, 8);
  EXPECT_LE(rig.log->first(), unkept);
  trim(400, 30);
  EXPECT_GT(rig.log->first(), unkept);
}

TEST(Retention, ASoleCopyWithAnOldDiskStopsOnceAndNamesWhatIsMissing) {
  Relay relay{1, brief_window};
  const NodeId adder = relay.home_of("adder");
  relay.run_until(1s);
  const sim::Volumes old = relay.host(adder).back_up();
  relay.run_until(5s);
  relay.kill(adder);
  relay.host(adder).put_back(old);
  relay.start(adder);
  relay.run_until(8s);
  ASSERT_EQ(relay.happenings.halts.size(), 1U);
  EXPECT_EQ(relay.happenings.halts[0].node, adder);
  EXPECT_THAT(relay.happenings.halts[0].text, testing::ContainsRegex("entries [0-9]+ to [0-9]+"));
  EXPECT_THAT(relay.happenings.halts[0].text, HasSubstr("out of date"));
  EXPECT_EQ(outside.contradictions, 0U);
}

TEST(Retention, NothingIsTrimmedOnTheWordOfAnEntryThatIsStuckOnAFullDisk) {
  Relay relay{1, "retention.replay_window = \"0s\"\n"};
  const NodeId node = relay.home_of("counter");
  const ShardId shard = relay.find("counter").shard;
  sim::Host& host = relay.host(node);
  relay.kill(node);
  host.log_options.min_segment_bytes = host.log_options.max_segment_bytes =
      64;  // Every entry needs new room.
  relay.start(node);
  const auto round_of = [&](Index index) {
    ByteView batch = *host.log(shard)->read(index).value().payload;
    return history::take_header(batch).round;
  };
  for (int crashes = 0; crashes < 5; ++crashes) {
    relay.run_for(500ms);
    while (round_of(host.log(shard)->last()) == round_of(host.log(shard)->synced())) relay.run_for(20us);
    host.volumes().at(shard).disk.set_capacity(0);
    relay.run_for(600ms);
    relay.lose_power(node);
    host.volumes().at(shard).disk.set_capacity(storage::SimDisk::unlimited);
    relay.start(node);
    relay.run_for(100ms);
    ASSERT_TRUE(relay.happenings.halts.empty()) << relay.happenings.halts[0].text;
  }
  relay.expect_exact(10s, 1001);
}

}  // namespace
}  // namespace tw::recovery
