#include "shard/worker/pressure.hpp"

#include <gtest/gtest.h>

namespace tw::shard {
namespace {

using namespace std::chrono_literals;

TEST(Pressure, LastsFromACloseCallPastTheNextTicks) {
  Pressure pressure;
  pressure.note_rest(0ms);
  EXPECT_FALSE(pressure.is_on(1ms));
  pressure.note_close_call(1ms);
  EXPECT_TRUE(pressure.is_on(1ms));
  pressure.note_rest(200ms);
  EXPECT_TRUE(pressure.is_on(201ms));
  pressure.note_rest(1s);
  EXPECT_FALSE(pressure.is_on(1001ms));
}

TEST(Pressure, IsOffWhileTheThreadGetsNoRest) {
  Pressure pressure;
  pressure.note_rest(0ms);
  pressure.note_close_call(100ms);
  EXPECT_FALSE(pressure.is_on(100ms));
  pressure.note_rest(101ms);
  EXPECT_TRUE(pressure.is_on(101ms));
}

TEST(Pressure, IsOffWhileTheThreadWorksOffABacklog) {
  Pressure pressure;
  pressure.note_close_call(0ms);
  pressure.note_backlog(0ms);
  pressure.note_rest(10ms);
  EXPECT_FALSE(pressure.is_on(10ms));
  pressure.note_rest(100ms);
  EXPECT_TRUE(pressure.is_on(100ms));
}

}  // namespace
}  // namespace tw::shard
