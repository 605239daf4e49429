#include "shard/lead/request_queue.hpp"

#include <gtest/gtest.h>

#include <string>

namespace tw::shard {
namespace {

using namespace std::chrono_literals;

TEST(RequestQueue, OpensTheEarliestTagButKeepsEachSendersOrder) {
  RequestQueue queue;
  std::string opened;
  const auto add = [&](RequestQueue::Sender sender, Time tag, char name) {
    queue.add(sender, tag, 100, [&opened, name] { opened += name; });
  };
  add(1, 30ms, 'a');
  add(1, 10ms, 'b');
  add(2, 20ms, 'c');
  add(2, 40ms, 'd');
  add(3, 5ms, 'e');
  queue.forget(3);
  EXPECT_FALSE(queue.has_due(19ms));
  while (queue.has_due(30ms)) queue.open_next();
  EXPECT_EQ(opened, "cab");
  EXPECT_FALSE(queue.holds(1));
  queue.open_next();
  EXPECT_EQ(opened, "cabd");
  EXPECT_EQ(queue.bytes(), 0U);
}

}  // namespace
}  // namespace tw::shard
