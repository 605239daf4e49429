#include "net/allowance.hpp"

#include <gtest/gtest.h>

namespace tw::net {
namespace {

using namespace std::chrono_literals;

TEST(Allowance, AFloodGetsHalfTheTimeInShortStretches) {
  Allowance allowance;
  const Allowance::Instant start{1h};
  Allowance::Instant now = start;
  Duration taken{};
  while (now < start + 1s) {
    const Allowance::Instant resumed = now;
    for (; !allowance.is_spent(now); now += 10us) allowance.charge(now, now + 10us);
    EXPECT_LE(now - resumed, 1010us);
    taken += now - resumed;
    now = allowance.renewed_at();
  }
  EXPECT_NEAR(taken / 1ms, 500, 2);
}

TEST(Allowance, ALongRequestIsPaidForAfterwards) {
  Allowance allowance;
  const Allowance::Instant start{1h};
  allowance.charge(start, start + 10ms);
  EXPECT_TRUE(allowance.is_spent(start + 18ms));
  EXPECT_FALSE(allowance.is_spent(start + 20ms));
}

}  // namespace
}  // namespace tw::net
