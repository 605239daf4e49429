#include "os/queueing.hpp"

#include <gtest/gtest.h>

namespace tw::os {
namespace {

using namespace std::chrono_literals;

class QueueingThread : public testing::Test {
 protected:
  /// Takes a turn in each millisecond, and waits that long for each. Returns the last figure, in
  /// microseconds.
  double run(Duration span, Duration wait) {
    Duration usual{};
    for (const Duration end = now_ + span; now_ < end; now_ += 1ms, waited_ += wait)
      usual = queueing_.usual_wait(now_);
    return std::chrono::duration<double, std::micro>{usual}.count();
  }

  Duration now_ = 1h;
  Duration waited_ = 1min;
  Queueing queueing_{[this] { return waited_; }};
};

TEST_F(QueueingThread, FollowsALastingChangeWithinASecond) {
  EXPECT_NEAR(run(1s, 5us), 5, 1);
  EXPECT_GT(run(150ms, 200us), 100);
  EXPECT_NEAR(run(1s, 200us), 200, 1);
  EXPECT_NEAR(run(1s, 5us), 5, 1);
}

TEST_F(QueueingThread, MakesLittleOfOneStall) {
  run(1s, 0us);
  run(1ms, 1s);
  EXPECT_LT(run(25ms, 0us), 35);
}

}  // namespace
}  // namespace tw::os
