#include "net/allowance.hpp"

#include <gtest/gtest.h>

namespace tw::net {
namespace {

using namespace std::chrono_literals;

constexpr Duration start = 1h;

TEST(Allowance, AFloodGetsItsShareInShortStretches) {
  for (const int parts : {2, 4, 12}) {
    Allowance allowance{parts};
    Duration taken{};
    for (Duration now = start; now < start + 1s; now = allowance.renewed_at()) {
      const Duration resumed = now;
      for (; !allowance.is_spent(now); now += 10us) allowance.charge(now, now + 10us);
      EXPECT_LE(now - resumed, resumed == start ? 1010us : 260us);
      taken += now - resumed;
    }
    EXPECT_NEAR(taken / 1ms, 1000.0 / parts, 2);
  }
}

TEST(Allowance, ALongRequestIsPaidForAfterwards) {
  Allowance allowance{2};
  allowance.charge(start, start + 10ms);
  EXPECT_TRUE(allowance.is_spent(start + 18ms));
  EXPECT_FALSE(allowance.is_spent(start + 20ms));
}

TEST(Ration, AStallInOneRequestPutsNobodyOffButLongRequestsDo) {
  Ration ration = Ration::for_client();
  ration.charge_request(start, start + 10ms);
  EXPECT_FALSE(ration.requests.is_spent(start + 10ms));
  ration.charge_request(start + 10ms, start + 20ms);
  EXPECT_TRUE(ration.requests.is_spent(start + 40ms));
}

}  // namespace
}  // namespace tw::net
