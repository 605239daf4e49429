// Decay in entries that nobody reads is found, and costs as little as it can.

#include <gmock/gmock.h>

#include "recovery/relay.hpp"
#include "shard/worker/envelope.hpp"
#include "storage/log_reader.hpp"
#include "storage/repairs.hpp"
#include "storage/segment.hpp"

namespace tw::recovery {
namespace {

using testing::HasSubstr;

constexpr Duration a_few_passes = 100s;

class Decay : public testing::Test {
 protected:
  void start(std::uint32_t copies, const std::string& head = "retention.replay_window = \"1h\"") {
    relay.emplace(copies, head);
    shard = relay->find("counter").shard;
    relay->run_until(1s);
  }

  sim::Volume& volume(std::size_t copy) {
    return relay->host(relay->plan().shards[shard].copies[copy].node).volumes().at(shard);
  }

  enum class Part : std::uint8_t { payload, record_header, segment_header };

  void spoil(std::size_t copy, Index index, Part part = Part::payload) {
    storage::SimDisk& disk = volume(copy).disk;
    storage::SimDisk twin = disk.clone();
    storage::SimRunner runner;
    const auto log = storage::open_log(twin, runner, {.opens_damaged = true});
    log->repairs()->take_on();
    log->read(index);
    runner.run_all();
    log->poll();
    const storage::Entry entry = log->read(index).value();
    for (const std::string& name : disk.list()) {
      const Bytes bytes = read_whole(*disk.open(name, storage::Access::read, storage::Caching::cached));
      const auto found = std::ranges::search(bytes, *entry.payload);
      if (!found) continue;
      const auto at = static_cast<std::uint64_t>(found.begin() - bytes.begin());
      return disk.corrupt(name, part == Part::payload         ? at
                                : part == Part::record_header ? at - sizeof(storage::RecordHeader)
                                                              : 0);
    }
    FAIL() << "no file holds entry " << index;
  }

  /// Reads the whole log, and returns its first entry.
  Index read_back(std::size_t copy) {
    storage::LogReader reader{volume(copy).disk};
    while (reader.next()) {
    }
    return reader.first();
  }

  std::string damage_shown(std::size_t copy) {
    const NodeId node = relay->plan().shards[shard].copies[copy].node;
    return std::get<protocol::ShardStatus>(relay->ask(shard, node, protocol::GetStatus{}, 1s).value()).damage;
  }

  void expect_exact() {
    const Time end = std::chrono::ceil<std::chrono::seconds>(relay->now()) + 1s;
    relay->expect_exact(end, static_cast<std::size_t>(end / 10ms) + 1);
  }

  std::optional<Relay> relay;
  ShardId shard = 0;
};

TEST_F(Decay, InEveryCopyAtOnceIsMendedInPlace) {
  start(3);
  ASSERT_TRUE(relay->stop_at({2s}));
  const std::size_t takeovers = relay->happenings.takeovers.size();
  for (const std::size_t copy : {0, 1, 2}) {
    spoil(copy, 20 + 30 * copy);
    EXPECT_THROW(read_back(copy), storage::Damaged);
  }
  relay->run_for(a_few_passes);
  for (const std::size_t copy : {0, 1, 2}) {
    EXPECT_EQ(read_back(copy), 1U);
    EXPECT_EQ(volume(copy).repairs, 0U);
    EXPECT_EQ(damage_shown(copy), "");
  }
  EXPECT_EQ(relay->happenings.takeovers.size(), takeovers);
  relay->expect_exact(2s, 201);
}

TEST_F(Decay, InEveryCopysNewestSegmentIsMendedAtAStart) {
  start(3);
  for (NodeId node = 0; node < 3; ++node) {
    relay->kill(node);
    relay->host(node).log_options = {};
  }
  relay->start_all();
  relay->run_until(1305ms);
  const Index last = relay->host(0).log(shard)->synced();
  for (NodeId node = 0; node < 3; ++node) relay->kill(node);
  // Each entry is sound on one copy alone.
  for (const std::size_t copy : {0, 1, 2}) spoil(copy, last - 5 - copy);
  for (const std::size_t copy : {0, 1, 2}) spoil(copy, last - 5 - (copy + 1) % 3);
  relay->start_all();
  relay->run_for(2s);
  for (const std::size_t copy : {0, 1, 2}) {
    EXPECT_EQ(volume(copy).repairs, 0U);
    EXPECT_EQ(read_back(copy), 1U);
  }
  expect_exact();
}

TEST_F(Decay, ThatTakesTermsWithItIsMendedToo) {
  start(3);
  for (NodeId node = 0; node < 3; ++node) {
    relay->kill(node);
    relay->host(node).log_options = {};
  }
  relay->start_all();
  relay->run_for(100ms);
  const storage::Log& log = *relay->host(0).log(shard);
  const Index first = log.last();
  // Leaders that leave in good order cut no log, so all their terms are in one segment.
  for (const bool drained : {true, false}) {
    relay->host(relay->home_of("counter")).post_to_all([=](shard::Worker& worker) {
      worker.set_drained(drained);
    });
    relay->run_for(700ms);
  }
  const Index last = log.synced() - 2;
  ASSERT_EQ(log.term_at(last), log.term_at(first) + 2);
  for (NodeId node = 0; node < 3; ++node) relay->kill(node);
  for (const std::size_t copy : {0, 1, 2}) {
    for (Index index = first; index <= last; ++index) {
      if (index % 3 != copy) spoil(copy, index, Part::record_header);
    }
  }
  relay->start_all();
  for (NodeId node = 0; node < 3; ++node) EXPECT_TRUE(relay->host(node).log(shard)->repairs()->is_in_doubt());
  relay->run_for(20s);
  for (const std::size_t copy : {0, 1, 2}) {
    EXPECT_EQ(volume(copy).repairs, 0U);
    EXPECT_EQ(read_back(copy), 1U);
  }
  expect_exact();
}

TEST_F(Decay, ThatKeepsALogFromOpeningEmptiesItOnlyOnceBothOthersCanRefillIt) {
  start(3);
  const std::vector<WorkerAddress>& copies = relay->plan().shards[shard].copies;
  for (NodeId node = 0; node < 3; ++node) relay->kill(node);
  spoil(1, 20, Part::segment_header);
  relay->start(copies[0].node);
  relay->start(copies[1].node);
  relay->run_for(5s);
  EXPECT_EQ(volume(1).repairs, 0U);
  EXPECT_THAT(damage_shown(1), HasSubstr("its header cannot be read"));
  relay->start(copies[2].node);
  relay->run_for(5s);
  EXPECT_EQ(volume(1).repairs, 1U);
  EXPECT_EQ(read_back(1), 1U);
  ASSERT_EQ(std::exchange(relay->happenings.halts, {}).size(), 1U);
  expect_exact();
}

TEST_F(Decay, ThatKeepsALogFromOpeningBesideAnEmptyOneEndsWithAVouchForTheThird) {
  start(3);
  const std::vector<WorkerAddress>& copies = relay->plan().shards[shard].copies;
  for (NodeId node = 0; node < 3; ++node) relay->kill(node);
  spoil(0, 20, Part::segment_header);
  relay->host(copies[1].node).wipe();
  relay->start_all();
  relay->run_for(3s);
  EXPECT_EQ(volume(0).repairs, 0U);
  relay->kill(copies[2].node);
  volume(2).origin = replication::Origin::vouched;
  relay->start(copies[2].node);
  relay->run_for(5s);
  ASSERT_EQ(std::exchange(relay->happenings.halts, {}).size(), 1U);
  expect_exact();
}

TEST_F(Decay, IsAskedForOnlyOnceWhileAnAnswerMayBeOnItsWay) {
  start(3);
  ASSERT_TRUE(relay->stop_at({2s}));
  spoil(1, 20);
  std::size_t questions = 0;
  relay->wiretap = [&](ByteView frame) {
    questions += shard::Envelope::unpack(frame).kind == shard::Envelope::Kind::entries_wanted ? 1 : 0;
  };
  relay->isolate(relay->plan().shards[shard].copies[1].node);
  relay->run_for(a_few_passes);
  EXPECT_THAT(questions, testing::AllOf(testing::Gt(0U), testing::Le(1000U)));
}

TEST_F(Decay, ThatAReaderComesUponCostsItOnlyTime) {
  start(3);
  spoil(0, 20);
  std::vector<std::uint64_t> counts;
  const shard::ClientId reader =
      relay->connect(shard, relay->home_of("counter"), [&](const std::optional<protocol::Reply>& reply) {
        if (const auto* update = std::get_if<protocol::Messages>(&reply.value())) {
          for (const protocol::Message& each : update->messages)
            counts.push_back(from_bytes<std::uint64_t>(each.payload));
        }
      });
  relay->request(reader, protocol::Subscribe{.channels = {0}, .start = protocol::Start::earliest});
  relay->run_for(500ms);
  ASSERT_GT(counts.size(), 140U);
  for (std::size_t place = 0; place < counts.size(); ++place) ASSERT_EQ(counts[place], place + 1);
  EXPECT_EQ(volume(0).repairs, 0U);
  expect_exact();
}

TEST_F(Decay, IsShownForAsLongAsNoOtherCopyAnswers) {
  start(3);
  ASSERT_TRUE(relay->stop_at({2s}));
  spoil(1, 20);
  relay->isolate(relay->plan().shards[shard].copies[1].node);
  relay->run_for(a_few_passes);
  EXPECT_THAT(damage_shown(1), HasSubstr("entry 20 "));
  EXPECT_EQ(volume(1).repairs, 0U);
  relay->heal();
  relay->run_for(1s);
  EXPECT_EQ(damage_shown(1), "");
  EXPECT_EQ(read_back(1), 1U);
}

TEST_F(Decay, OfAnOnlyCopysHistoryCostsOnlyThatHistory) {
  start(1);
  ASSERT_TRUE(relay->stop_at({2s}));
  spoil(0, 20);
  relay->run_for(a_few_passes);
  EXPECT_THAT(read_back(0), testing::AllOf(testing::Gt(20U), testing::Lt(40U)));
  EXPECT_THAT(relay->happenings.warnings.at(0).text, HasSubstr("entry 20 "));
  relay->expect_exact(2s, 201);
}

constexpr const char* with_a_backlog = R"(subscriber.away = { from = "counter.count" }
retention.replay_window = "1h")";

TEST_F(Decay, ThatCannotBeMendedHasItsCopyRefilled) {
  start(3, with_a_backlog);
  ASSERT_TRUE(relay->stop_at({2s}));
  spoil(1, 20, Part::segment_header);
  relay->run_for(a_few_passes);
  EXPECT_EQ(volume(1).repairs, 1U);
  EXPECT_EQ(read_back(1), 1U);
  EXPECT_EQ(relay->status_of("counter").current_copies, 3U);
}

TEST_F(Decay, ThatKeepsALeaderFromRefillingACopyMakesItHandOver) {
  start(3, with_a_backlog);
  const NodeId replaced = relay->plan().shards[shard].copies[1].node;
  relay->kill(replaced);
  relay->host(replaced).wipe();
  storage::SimDisk& disk = volume(0).disk;
  disk.remove(disk.list().at(3));
  relay->start(replaced);
  relay->run_for(10s);
  EXPECT_EQ(relay->status_of("counter").current_copies, 3U);
  for (const std::size_t copy : {0, 1}) EXPECT_EQ(read_back(copy), 1U);
}

TEST_F(Decay, InTheOnlyLogThatHasAnEntryDoesNotKeepTheOthersFromRecovering) {
  start(3);
  const std::vector<WorkerAddress>& copies = relay->plan().shards[shard].copies;
  for (const WorkerAddress copy : copies) relay->isolate(copy.node);  // Or the heir would write a later log.
  const Index shared = relay->host(copies[0].node).log(shard)->last();
  relay->run_for(40ms);
  for (const WorkerAddress copy : copies) relay->kill(copy.node);
  relay->start(copies[0].node);
  ASSERT_GT(relay->host(copies[0].node).log(shard)->synced(), shared);
  spoil(0, shared + 1);
  relay->heal();
  for (const std::size_t copy : {1, 2}) relay->start(copies[copy].node);
  relay->run_for(5s);
  EXPECT_EQ(volume(0).repairs, 1U);
  ASSERT_EQ(std::exchange(relay->happenings.halts, {}).size(), 1U);
  expect_exact();
}

TEST_F(Decay, ThatCannotBeMendedNeverEmptiesTwoCopies) {
  start(3, with_a_backlog);
  ASSERT_TRUE(relay->stop_at({2s}));
  for (const std::size_t copy : {0, 1}) spoil(copy, 20, Part::segment_header);
  // Both must have found it before either hears from the other, or they are rightly refilled in turn.
  const std::vector<WorkerAddress>& copies = relay->plan().shards[shard].copies;
  for (const std::size_t copy : {0, 1}) relay->fabric.cut(copies[copy].node, copies[1 - copy].node);
  relay->run_for(a_few_passes);
  relay->heal();
  relay->run_for(a_few_passes);
  for (const std::size_t copy : {0, 1}) {
    EXPECT_EQ(volume(copy).repairs, 0U);
    EXPECT_THAT(damage_shown(copy), HasSubstr("damaged"));
  }
  EXPECT_EQ(relay->status_of("counter").current_copies, 3U);
}

}  // namespace
}  // namespace tw::recovery
