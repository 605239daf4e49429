#include "base/pace.hpp"

#include <gmock/gmock.h>

namespace tw {
namespace {

using namespace std::chrono_literals;

/// When each happens, if it is wanted at those times.
std::vector<Time> paced(const std::vector<Time>& wanted) {
  Pace pace{1ms};
  std::vector<Time> times;
  for (const Time time : wanted) {
    times.push_back(std::max(time, pace.next()));
    pace.count(times.back());
  }
  return times;
}

TEST(Pace, OnceInEachSpanIsNeverDelayed) {
  const std::vector<Time> wanted{-1500us, -100us, 900us, 1000us, 2999us, 3000us, 4000us, 5500us};
  EXPECT_EQ(paced(wanted), wanted);
}

TEST(Pace, ACrowdGoesOnTheGridUntilThereHasBeenARest) {
  EXPECT_THAT(paced({10us, 20us, 30us, 40us, 50us, 60us, 9100us, 9200us}),
              testing::ElementsAre(10us, 20us, 30us, 40us, 1ms, 2ms, 9100us, 9200us));
}

}  // namespace
}  // namespace tw
