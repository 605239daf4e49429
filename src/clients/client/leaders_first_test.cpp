#include "client/leaders_first.hpp"

#include <gtest/gtest.h>

namespace tw::client {
namespace {

using namespace std::chrono_literals;

TEST(LeadersFirst, AClientThatIsAnsweredQuicklySoonDialsTheFollowers) {
  LeadersFirst order;
  order.on_dial(Instant{1s});
  EXPECT_LE(order.wait_before_followers(Instant{1s + 30ms}), 240ms);
}

TEST(LeadersFirst, OneOfACrowdWaitsAtItsFirstShardButNotAtALaterOne) {
  LeadersFirst order;
  order.on_dial(Instant{1s});
  EXPECT_GE(order.wait_before_followers(Instant{3s}), 2s);
  order.on_dial(Instant{7s});
  EXPECT_EQ(order.wait_before_followers(Instant{8s}), 0s);
}

}  // namespace
}  // namespace tw::client
