#include "shard/lead/waiting_frames.hpp"

#include <gtest/gtest.h>

#include <string>

namespace tw::shard {
namespace {

using namespace std::chrono_literals;

TEST(WaitingFrames, OpensTheEarliestTagButKeepsEachSendersOrder) {
  WaitingFrames frames;
  std::string opened;
  const auto add = [&](WaitingFrames::Sender sender, Time tag, char name) {
    frames.add(sender, tag, 100, [&opened, name] { opened += name; });
  };
  add(1, 30ms, 'a');
  add(1, 10ms, 'b');
  add(2, 20ms, 'c');
  add(2, 40ms, 'd');
  add(3, 5ms, 'e');
  frames.forget(3);
  EXPECT_FALSE(frames.has_due(19ms));
  while (frames.has_due(30ms)) frames.open_next();
  EXPECT_EQ(opened, "cab");
  EXPECT_FALSE(frames.holds(1));
  frames.open_next();
  EXPECT_EQ(opened, "cabd");
  EXPECT_EQ(frames.bytes(), 0U);
}

}  // namespace
}  // namespace tw::shard
