#include "shard/lead/anteroom.hpp"

#include <gtest/gtest.h>

#include <string>

namespace tw::shard {
namespace {

using namespace std::chrono_literals;

TEST(Anteroom, OpensTheEarliestTagButKeepsEachSendersOrder) {
  Anteroom room;
  std::string opened;
  const auto add = [&](Anteroom::Sender sender, Time tag, char name) {
    room.add(sender, tag, 100, [&opened, name] { opened += name; });
  };
  add(1, 30ms, 'a');
  add(1, 10ms, 'b');
  add(2, 20ms, 'c');
  add(2, 40ms, 'd');
  add(3, 5ms, 'e');
  room.forget(3);
  EXPECT_FALSE(room.has_due(19ms));
  while (room.has_due(30ms)) room.open_next();
  EXPECT_EQ(opened, "cab");
  EXPECT_FALSE(room.holds(1));
  room.open_next();
  EXPECT_EQ(opened, "cabd");
  EXPECT_EQ(room.bytes(), 0U);
}

}  // namespace
}  // namespace tw::shard
