#include "net/mailbox.hpp"

#include <gtest/gtest.h>

#include <thread>

namespace tw::net {
namespace {

using enum Mailbox::WakesFor;

class MailboxTest : public testing::Test {
 protected:
  void leave(shard::ClientId call, ByteView frame) {
    batches_.to(&mailbox_).add(call, CallWord::frame, frame);
    batches_.hand_over();
  }
  bool was_woken() { return loop_.io().poll() > 0; }
  std::vector<shard::ClientId> empty() {
    std::vector<shard::ClientId> calls;
    mailbox_.empty([&](const CallBatch& batch) {
      for (const CallBatch::Word& word : batch.words()) calls.push_back(word.call);
    });
    return calls;
  }

  const Bytes readings_{protocol::readings_kind, 1, 0};
  const Bytes question_ = to_bytes(protocol::Request{protocol::GetProgress{}});
  EventLoop loop_;
  Mailbox mailbox_{loop_};
  OpenBatches batches_;
};

TEST_F(MailboxTest, ReadingsWaitForTheNextCycleAndAQuestionDoesNot) {
  ASSERT_TRUE(mailbox_.may_sleep(awaited));
  leave(1, readings_);
  EXPECT_FALSE(was_woken());
  EXPECT_TRUE(mailbox_.may_sleep(awaited));
  leave(2, question_);
  EXPECT_TRUE(was_woken());
  EXPECT_FALSE(mailbox_.may_sleep(awaited));
  EXPECT_EQ(empty(), (std::vector<shard::ClientId>{1, 2}));
  EXPECT_TRUE(mailbox_.may_sleep(awaited));
}

TEST_F(MailboxTest, AThreadWithNoCycleAheadIsWokenForReadings) {
  ASSERT_TRUE(mailbox_.may_sleep(anything));
  leave(1, readings_);
  EXPECT_TRUE(was_woken());
  EXPECT_FALSE(mailbox_.may_sleep(anything));
}

TEST_F(MailboxTest, NoBatchIsLostDoubledOrSleptThrough) {
  constexpr shard::ClientId last = 20'000;
  const std::jthread sender{[this] {
    for (shard::ClientId call = 1; call <= last; ++call) leave(call, question_);
  }};
  for (shard::ClientId next = 1; next <= last;) {
    if (mailbox_.may_sleep(awaited)) loop_.sleep(forever);
    loop_.receive();
    for (const shard::ClientId call : empty()) ASSERT_EQ(call, next++);
  }
}

}  // namespace
}  // namespace tw::net
