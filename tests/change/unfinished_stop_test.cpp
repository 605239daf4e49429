#include "change/simulated.hpp"
#include "recovery/relay.hpp"

namespace tw::changes {
namespace {

TEST(UnfinishedStop, IsNotTakenForOneThatTookPlace) {
  recovery::Relay relay{3};
  ASSERT_TRUE(relay.stop_at({500ms}));
  for (NodeId node = 0; node < 3; ++node) relay.kill(node);
  const abi::Catalog code = catalog_of<recovery::Counter, recovery::Adder, recovery::Recorder>();
  const sim::Cluster other{recovery::relay_file(), code, 3, 1};
  EXPECT_THAT(carry(relay, code, other.plan(), code).review.unclean,
              testing::Contains(testing::HasSubstr("was begun and never finished")));
}

}  // namespace
}  // namespace tw::changes
