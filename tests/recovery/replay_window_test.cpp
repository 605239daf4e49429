// A leader that was refilled lacks the start of the replay window, and the other copies have it.

#include <gmock/gmock.h>

#include <numeric>

#include "recovery/relay.hpp"

namespace tw::recovery {
namespace {

class RefilledLeader : public testing::Test {
 protected:
  struct Heard {
    std::vector<std::uint64_t> counts;
    std::vector<history::Cursor> cursors;
    std::string refusal;
  };

  RefilledLeader() {
    relay.run_until(1s);
    early = read({.start = protocol::Start::earliest}, 100ms);
    relay.run_until(8s);
    relay.kill(home);
    relay.host(home).wipe();
    relay.start(home);
    relay.run_until(10s);
  }

  void SetUp() override {
    ASSERT_EQ(relay.leader_of(shard), home);
    ASSERT_GT(relay.host(home).log(shard)->first(), early.cursors.back().index);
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

TEST_F(RefilledLeader, ServesACursorFromBeforeItsLog) {
  expect_all_from(51, read({.cursor = early.cursors.at(49)}, 1s));
}

TEST_F(RefilledLeader, StartsWithTheOldestMessageOfAnyCopy) {
  expect_all_from(1, read({.start = protocol::Start::earliest}, 1s));
  expect_all_from(1, read({.cursor = protocol::earliest_cursor}, 1s));
}

TEST_F(RefilledLeader, TurnsToTheThirdCopyWhenTheSecondIsSilent) {
  relay.isolate(follower(1));
  expect_all_from(51, read({.cursor = early.cursors.at(49)}, 3s));
}

TEST_F(RefilledLeader, RefusesACursorThatHasLeftTheWindow) {
  relay.run_until(26s);
  const Heard heard = read({.cursor = early.cursors.at(49)}, 100ms);
  EXPECT_THAT(heard.refusal, testing::HasSubstr("older than the replay window"));
  EXPECT_THAT(heard.counts, testing::IsEmpty());
}

}  // namespace
}  // namespace tw::recovery
