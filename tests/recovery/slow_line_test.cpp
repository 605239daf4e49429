#include "recovery/relay.hpp"

namespace tw::recovery {
namespace {

// To its receiver, a large parcel on a slow line is such a silence.
TEST(SlowLine, ParcelsThatComeAfterALongSilenceAreTaken) {
  Relay relay{1};
  ASSERT_NE(relay.home_of("counter"), relay.home_of("adder"));
  relay.run_until(1s);
  relay.fabric.set_weather(relay.home_of("counter"), relay.home_of("adder"), {.delay = 900ms});
  relay.run_until(2200ms);
  EXPECT_GT(outside.sums.size(), 120U);
  relay.fabric.clear_local_weather();
  relay.run_until(4s);
  relay.expect_exact(4100ms, 411);
}

}  // namespace
}  // namespace tw::recovery
