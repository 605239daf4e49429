#include "replication/backlog.hpp"
#include "replication/sim/scenario.hpp"
#include "tagwarden/codec.hpp"

namespace tw::replication {
namespace {

using namespace std::chrono_literals;

struct Streams : sim::Scenario {
  /// Counts the entries sent to `copy` from now on.
  void count_entries_to(CopyId copy) {
    group.filter = [this, copy](CopyId, CopyId to, const Message& message) {
      const auto* append = std::get_if<Append>(&message);
      if (to == copy && append != nullptr && append->entry) ++entries;
      return true;
    };
  }
  std::size_t unsynced_bytes(CopyId copy) {
    return (log(copy).last() - std::max(log(copy).synced(), log(copy).first() - 1)) * group.payload_bytes;
  }

  std::size_t entries = 0;
};

TEST_F(Streams, AnyTwoDisksCommitAndOneDoesNot) {
  found();
  for (CopyId copy = 0; copy < 3; ++copy) {
    group.member(copy).disk_stuck = true;
    EXPECT_TRUE(commits_within(10ms));
    group.member((copy + 1) % 3).disk_stuck = true;
    EXPECT_FALSE(commits_within(200ms));
    group.member(copy).disk_stuck = group.member((copy + 1) % 3).disk_stuck = false;
  }
  EXPECT_EQ(group[0].term(), 1);
}

TEST_F(Streams, ABusyShardSendsOnlyEntriesAndOneAckForEachSync) {
  group.member(1).sync_time = 5ms;
  found();
  std::array<int, 3> sent_by{};
  group.filter = [&](CopyId from, CopyId to, const Message&) {
    if (from == 1 || to == 1) ++sent_by[from];
    return true;
  };
  group.run(1s);
  EXPECT_THAT(sent_by, testing::ElementsAre(1000, 200, 0));
}

TEST_F(Streams, ReorderingCausesNoResending) {
  group.weather = {.most_delay = 2ms, .doubling = 0.1};
  found();
  group.proposals_per_step = 10;
  count_entries_to(1);
  group.run(1s);
  EXPECT_EQ(entries, 10'000);
  EXPECT_TRUE(commits_within(10ms));
}

TEST_F(Streams, ALostLastEntryIsSentAgain) {
  found();
  group.isolate(0);
  group.step();
  group.proposals_per_step = 0;
  group.heal();
  EXPECT_TRUE(group.run_until([&] { return group.committed() == log(0).last(); }, 25ms));
}

TEST_F(Streams, ADeposedLeaderIsSentOnlyWhatDiffers) {
  found();
  group.run(2s);
  const Index shared = group.committed();
  group.isolate(0);
  group.run(200ms);
  group.proposals_per_step = 0;
  group.restart(0);
  group.heal();
  count_entries_to(0);
  ASSERT_TRUE(group.run_until([&] { return role(0) == Role::follower; }));
  EXPECT_LE(entries, log(1).last() - shared);
}

TEST_F(Streams, ACopyFarBehindSkipsNothingThatItsLeaderHolds) {
  group.needed_entries = 100;
  group.trims = false;
  found();
  group.isolate(2);
  group.run(2s);
  group.heal();
  ASSERT_TRUE(becomes_healthy());
  EXPECT_EQ(log(0).first(), 1);
  EXPECT_EQ(log(2).first(), 1);
  EXPECT_TRUE(holds_all_needed(log(2)));
}

TEST_F(Streams, ACopyThatHoldsOnlyPartOfWhatIsNeededDoesNotStand) {
  group.needed_entries = 300;
  found();
  group.isolate(1);
  group.run(1s);
  group.heal();
  ASSERT_TRUE(group.run_until([&] { return log(1).first() > 100; }));
  ASSERT_FALSE(holds_all_needed(log(1)));
  group.isolate(1);
  group.run(200ms);
  EXPECT_EQ(role(1), Role::follower);

  kill(0);
  group.heal();
  ASSERT_TRUE(commits());
  EXPECT_EQ(group.leader(), 2);
  EXPECT_TRUE(log(1).contents().entries.front().thin);
}

TEST_F(Streams, CatchUpIsPacedButGains) {
  group.payload_bytes = 32 << 10U;
  found();
  group.isolate(2);
  group.run(1s);
  group.heal();
  ASSERT_TRUE(group.run_until([&] { return log(2).last() > 200; }));
  count_entries_to(2);
  group.run(100ms);
  EXPECT_THAT(entries, testing::AllOf(testing::Gt(200), testing::Lt(500)));
  EXPECT_TRUE(becomes_healthy());
}

TEST_F(Streams, AHurriedCopyCatchesUpSlowlyUnlessCommitsWaitForIt) {
  group.payload_bytes = 32 << 10U;
  found();
  group.isolate(2);
  group.run(1s);
  group[2].set_hurried(true);
  group.heal();
  ASSERT_TRUE(group.run_until([&] { return log(2).last() > 200; }));
  count_entries_to(2);
  group.run(100ms);
  EXPECT_THAT(entries, testing::AllOf(testing::Gt(100), testing::Lt(130)));
  kill(1);
  const Index last = log(0).last();
  EXPECT_TRUE(group.run_until([&] { return group.committed() > last; }, 400ms));
}

TEST_F(Streams, AHurriedLeaderFeedsOneFollowerFirstAndTheOtherIfThatFails) {
  group.payload_bytes = 32 << 10U;
  found();
  group[0].set_hurried(true);
  group.proposals_per_step = 200;
  group.step();
  group.proposals_per_step = 0;
  const Index last = log(0).last();
  ASSERT_TRUE(group.run_until([&] { return group.committed() == last; }, 10ms));
  EXPECT_LT(log(2).last(), last - 100);
  kill(1);
  group.proposals_per_step = 1;
  EXPECT_TRUE(commits());
}

TEST_F(Streams, AFollowerWithAStuckDiskIsNotFlooded) {
  group.payload_bytes = 128 << 10U;
  group.needed_entries = 10;
  found();
  group.member(2).disk_stuck = true;
  group.run(500ms);
  count_entries_to(2);
  group.run(500ms);
  EXPECT_LE(unsynced_bytes(2), 17 * mebibyte);
  EXPECT_EQ(entries, 0);
  EXPECT_EQ(group[0].status().current_copies, 2);
  group.member(2).disk_stuck = false;
  EXPECT_TRUE(becomes_healthy());
}

TEST_F(Streams, ALeaderWithAFullDiskHandsOver) {
  found();
  log(0).set_full(true);
  EXPECT_TRUE(becomes_leader(1));
  group.run(2s);
  EXPECT_EQ(group.leader(), 1);
  EXPECT_EQ(detail(0), "its disk is full");
  log(0).set_full(false);
  EXPECT_TRUE(becomes_healthy());
}

TEST_F(Streams, ALeaderWithAStuckDiskHandsOverBeforeItsMemoryGrows) {
  group.payload_bytes = 128 << 10U;
  group.needed_entries = 10;
  found();
  group.member(0).disk_stuck = true;
  EXPECT_TRUE(becomes_leader(1));
  EXPECT_TRUE(commits());
  EXPECT_LE(unsynced_bytes(0), 17 * mebibyte);
}

TEST_F(Streams, MalformedMessagesAreRefusedAndChangeNothing) {
  found();
  const auto refused = [&](CopyId from, const Bytes& bytes) {
    EXPECT_THROW(group[0].receive(from, bytes, group.now()), DecodeError);
  };
  const Bytes good = to_bytes(Message{Append{.term = 9}});
  refused(0, good);
  refused(3, good);
  for (std::size_t size = 0; size < good.size(); ++size) refused(1, copy_of(ByteView(good).first(size)));
  Bytes longer = good;
  longer.push_back(0);
  refused(1, longer);
  refused(1, to_bytes(Message{Append{.term = 9, .previous = {9, 5}, .end = {9, 4}}}));
  refused(1, to_bytes(Message{Ack{.term = ~Term{0}}}));
  EXPECT_TRUE(commits());
  EXPECT_EQ(group[0].term(), 1);
}

}  // namespace
}  // namespace tw::replication
