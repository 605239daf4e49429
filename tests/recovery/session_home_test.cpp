#include <gmock/gmock.h>

#include "protocol/client_frames.hpp"
#include "recovery/relay.hpp"

namespace tw::recovery {
namespace {

using protocol::OpenSession;

class SessionHome : public testing::Test {
 protected:
  SessionHome() { relay_.run_until(100ms); }

  shard::ClientId connect() {
    return relay_.connect(shard_, relay_.leader_of(shard_).value(),
                          [this](const auto& reply) { last_ = reply; });
  }

  template <class Expected>
  Expected ask(shard::ClientId client, const protocol::Request& request) {
    last_.reset();
    relay_.request(client, request);
    relay_.run_for(50ms);
    return std::get<Expected>(last_.value());
  }

  protocol::SessionOpened open(const OpenSession& request) {
    return ask<protocol::SessionOpened>(connect(), request);
  }

  void fail_over() {
    relay_.run_for(2s);
    relay_.kill(relay_.leader_of(shard_).value());
    relay_.run_for(500ms);
  }

  const protocol::Publish one_item_ = protocol::publish_of(1, {{}});
  Relay relay_{3};
  ShardId shard_ = relay_.find("adder").shard;
  std::optional<protocol::Reply> last_;
};

TEST_F(SessionHome, APublishersOwnLateOpeningOnlyMakesItOpenAgain) {
  const OpenSession request{.name = "gate", .holder = 1, .epoch = 10};
  const shard::ClientId live = connect();
  ask<protocol::SessionOpened>(live, request);
  open(request);
  EXPECT_TRUE(ask<protocol::Refused>(live, one_item_).temporary);
}

TEST_F(SessionHome, EpochsAndListsOutlastAFailover) {
  const shard::ClientId newer = connect();
  ask<protocol::SessionOpened>(newer, OpenSession{.name = "gate", .holder = 2, .epoch = 20});
  ask<protocol::ShardsListed>(newer, protocol::ListShards{{7, 5}});
  ask<protocol::ShardsListed>(newer, protocol::ListShards{{5}});
  ask<protocol::Saved>(newer, one_item_);
  fail_over();
  EXPECT_FALSE(
      ask<protocol::Refused>(connect(), OpenSession{.name = "gate", .holder = 1, .epoch = 10}).temporary);
  const protocol::SessionOpened newest = open({.name = "gate", .holder = 3, .epoch = 30});
  EXPECT_EQ(newest.birth, 20U);
  EXPECT_THAT(newest.shards, testing::ElementsAre(7, 5));
}

TEST_F(SessionHome, CountsFromBeforeTheNameWasClosedAreDiscardedAndOlderFormatsAreNot) {
  const shard::ClientId first = connect();
  ask<protocol::SessionOpened>(first, OpenSession{.name = "gate", .holder = 1});
  ask<protocol::Saved>(first, one_item_);
  EXPECT_EQ(open({.name = "gate", .holder = 2, .epoch = 20, .birth = 20}).saved, 1U);
  EXPECT_EQ(open({.name = "gate", .holder = 3, .epoch = 30, .birth = 20}).saved, 1U);
  fail_over();
  EXPECT_EQ(open({.name = "gate", .holder = 4, .epoch = 40, .birth = 40}).saved, 0U);
}

}  // namespace
}  // namespace tw::recovery
