#include "recovery/relay.hpp"

namespace tw::recovery {
namespace {

TEST(Stop, AShardsActivityChangesWithItsWorkAndNotWithItsLeader) {
  Relay relay{3};
  ASSERT_TRUE(relay.stop_at({500ms}));
  const protocol::ShardStatus first = relay.status_of("adder");
  relay.kill(relay.home_of("adder"));
  relay.run_for(2s);
  const protocol::ShardStatus second = relay.status_of("adder");
  EXPECT_GT(second.term, first.term);
  EXPECT_TRUE(second.drained);
  EXPECT_EQ(second.activity, first.activity);

  ASSERT_TRUE(relay.stop_at({3s}));
  EXPECT_NE(relay.status_of("adder").activity, first.activity);
}

}  // namespace
}  // namespace tw::recovery
