#include "os/crowding.hpp"

#include <gtest/gtest.h>

namespace tw::os {
namespace {

using namespace std::chrono_literals;

class CrowdedThread : public testing::Test {
 protected:
  /// Waits for that much of each millisecond. Returns the last verdict.
  bool run(Duration span, Duration wait) {
    bool crowded = false;
    for (const Duration end = now_ + span; now_ < end; now_ += 1ms, waited_ += wait)
      crowded = crowding_.is_crowded(now_);
    return crowded;
  }

  Duration now_ = 1h;
  Duration waited_ = 1min;
  Crowding crowding_{[this] { return waited_; }};
};

TEST_F(CrowdedThread, IsNoticedQuicklyAndForgivenSoonAfter) {
  EXPECT_FALSE(run(10s, 100us));
  EXPECT_TRUE(run(45ms, 400us));
  EXPECT_TRUE(run(10s, 400us));
  EXPECT_TRUE(run(300ms, 0us));
  EXPECT_FALSE(run(200ms, 0us));
}

TEST_F(CrowdedThread, IsNotOneThatWaitedOnce) {
  run(1s, 0us);
  run(10ms, 1ms);
  EXPECT_FALSE(run(70ms, 0us));
}

}  // namespace
}  // namespace tw::os
