// Every copy keeps the replay window. A leader that lacks its start borrows that from the others.

#include <gmock/gmock.h>

#include <numeric>

#include "recovery/relay.hpp"

namespace tw::recovery {
namespace {

class Window : public testing::Test {
 protected:
  struct Heard {
    std::vector<std::uint64_t> counts;
    std::vector<history::Cursor> cursors;
    std::string refusal;
  };

  Window() {
    relay.run_until(1s);
    early = read({.start = protocol::Start::earliest}, 100ms);
  }

  Heard read(protocol::Subscribe request, Duration time) {
    Heard heard;
    const shard::ClientId client =
        relay.connect(shard, home, [&](const std::optional<protocol::Reply>& reply) {
          if (const auto* refused = std::get_if<protocol::Refused>(&reply.value()))
            heard.refusal = refused->reason;
          if (const auto* update = std::get_if<protocol::Messages>(&*reply)) {
            for (const protocol::Message& message : update->messages) {
              heard.counts.push_back(from_bytes<std::uint64_t>(message.payload));
              heard.cursors.push_back(message.after);
            }
          }
        });
    request.channels = {0};
    relay.request(client, request);
    relay.run_for(time);
    relay.disconnect(client);
    return heard;
  }

  static void expect_all_from(std::uint64_t first, const Heard& heard) {
    EXPECT_EQ(heard.refusal, "");
    std::vector<std::uint64_t> expected(heard.counts.size());
    std::iota(expected.begin(), expected.end(), first);
    ASSERT_EQ(heard.counts, expected);
    ASSERT_THAT(heard.counts, testing::Contains(1001));
  }

  NodeId follower(std::size_t copy) { return relay.plan().shards[shard].copies[copy].node; }

  Relay relay{3, "retention.replay_window = \"20s\"\n"};
  NodeId home = relay.home_of("counter");
  ShardId shard = relay.find("counter").shard;
  Heard early;
};

TEST_F(Window, OutlastsALongOutageOfEachNodeInTurn) {
  for (NodeId node = 0; node < 3; ++node) {
    relay.kill(node);
    relay.run_for(3500ms);
    relay.start(node);
    relay.run_for(1500ms);
  }
  for (NodeId node = 0; node < 3; ++node) EXPECT_EQ(relay.host(node).log(shard)->first(), 1U);
  expect_all_from(1, read({.start = protocol::Start::earliest}, 1s));
}

TEST_F(Window, OutlastsANewDiskInEachNodeInTurn) {
  relay.run_until(5s);
  for (NodeId node = 0; node < 3; ++node) {
    relay.kill(node);
    relay.host(node).wipe();
    relay.start(node);
    relay.run_for(2s);
  }
  expect_all_from(1, read({.start = protocol::Start::earliest}, 1s));
}

TEST_F(Window, IsServedWithACopyAwayByARestartedLeaderThatHoldsAllOfIt) {
  relay.run_until(25s);
  relay.kill(home);
  relay.start(home);
  relay.run_for(2s);
  relay.kill(follower(1));
  const Heard heard = read({.start = protocol::Start::earliest}, 1s);
  ASSERT_THAT(heard.counts, testing::Not(testing::IsEmpty()));
  EXPECT_LE(heard.counts.front(), 701U);
}

/// It has trimmed its log, as it would past damage.
class ShortLeader : public Window {
 protected:
  void SetUp() override {
    relay.run_until(8s);
    cut_short(home, 50);
    relay.run_until(10s);
    ASSERT_EQ(relay.leader_of(shard), home);
    ASSERT_GT(relay.host(home).log(shard)->first(), early.cursors.back().index);
  }

  void cut_short(NodeId node, Index kept) {
    storage::Log& log = *relay.host(node).log(shard);
    log.trim_before(log.last() - kept);
    relay.run_for(10ms);
  }
};

TEST_F(ShortLeader, BorrowsFromTheCopyWithTheOldestMessage) {
  cut_short(follower(1), 700);
  ASSERT_GT(relay.host(follower(1)).log(shard)->first(), 1U);
  expect_all_from(1, read({.start = protocol::Start::earliest}, 1s));
}

TEST_F(ShortLeader, WaitsForASilentCopyThatMayHaveMore) {
  cut_short(follower(1), 700);
  relay.isolate(follower(2));
  for (const protocol::Subscribe& request :
       {protocol::Subscribe{.start = protocol::Start::earliest}, {.cursor = early.cursors.at(49)}}) {
    const Heard heard = read(request, 4500ms);
    EXPECT_EQ(heard.refusal, "");
    EXPECT_THAT(heard.counts, testing::IsEmpty());
  }
}

TEST_F(ShortLeader, ServesACursorFromBeforeItsLog) {
  expect_all_from(51, read({.cursor = early.cursors.at(49)}, 1s));
}

TEST_F(ShortLeader, StartsWithTheOldestMessageOfAnyCopy) {
  expect_all_from(1, read({.start = protocol::Start::earliest}, 1s));
  expect_all_from(1, read({.cursor = protocol::earliest_cursor}, 1s));
}

TEST_F(ShortLeader, TurnsToTheThirdCopyWhenTheSecondIsSilent) {
  relay.isolate(follower(1));
  expect_all_from(51, read({.cursor = early.cursors.at(49)}, 3s));
}

TEST_F(ShortLeader, RefusesACursorThatHasLeftTheWindow) {
  relay.run_until(26s);
  const Heard heard = read({.cursor = early.cursors.at(49)}, 100ms);
  EXPECT_THAT(heard.refusal, testing::HasSubstr("older than the replay window"));
  EXPECT_THAT(heard.counts, testing::IsEmpty());
}

}  // namespace
}  // namespace tw::recovery
