#include "net/shared_turns.hpp"

#include <gtest/gtest.h>

#include <thread>

namespace tw::net {
namespace {

using namespace std::chrono_literals;

/// The test takes each one's turns and makes up the times. Threads are only there to sleep.
struct CountedTurns {
  explicit CountedTurns(CountedTurns* next)
      : turns(
            [this] {
              return ++taken, SharedTurns::Outcome{has_work, due};
            },
            next != nullptr ? &next->turns : nullptr) {}

  void work(int percent, Duration length = 10ms) {
    for (; length > Duration{}; length -= 1ms) {
      turns.take();
      turns.account(percent * 10us, (100 - percent) * 10us);
    }
  }

  void leave_to(CountedTurns& other) {
    sleeper = std::jthread{[this] { EXPECT_TRUE(turns.sleep_if_relieved()); }};
    const bool had_work = std::exchange(other.has_work, false);
    for (taken = 0; taken == 0; std::this_thread::yield()) other.turns.take();
    other.has_work = had_work;
    taken = 0;
  }

  int taken = 0;
  bool has_work = true;
  Duration due = forever;
  SharedTurns turns;
  std::jthread sleeper;
};

class RowOfThreads : public testing::Test {
 protected:
  void leave_all_to_first() {
    first.work(20);
    ASSERT_TRUE(first.turns.stands_in());
    second.leave_to(first);
    first.work(40);
    second.has_work = false;
    third.leave_to(first);
    third.has_work = false;
    second.taken = 0;
  }

  void TearDown() override {
    first.turns.give_all_back();
    second.turns.give_all_back();
  }

  CountedTurns third{nullptr};
  CountedTurns second{&third};
  CountedTurns first{&second};
};

TEST_F(RowOfThreads, OneWithRoomTakesTheTurnsOfAll) {
  ASSERT_NO_FATAL_FAILURE(leave_all_to_first());
  first.work(70, 50ms);
  EXPECT_EQ(second.taken, 50);
  EXPECT_EQ(third.taken, 50);
  third.due = 5s;
  EXPECT_EQ(first.turns.take().due, 5s);
}

TEST_F(RowOfThreads, OneThatGetsBusyGivesThemBackOneByOneAndWaitsBeforeItOffersAgain) {
  ASSERT_NO_FATAL_FAILURE(leave_all_to_first());
  first.work(100, 50ms);
  EXPECT_EQ(third.taken, 10);
  EXPECT_EQ(second.taken, 20);
  first.work(20, 100ms);
  EXPECT_FALSE(first.turns.stands_in());
  first.work(20, 300ms);
  EXPECT_TRUE(first.turns.stands_in());
}

TEST_F(RowOfThreads, NoneGoesOnLookingOnceTheWorkHasEnded) {
  ASSERT_NO_FATAL_FAILURE(leave_all_to_first());
  first.has_work = false;
  first.work(1);
  EXPECT_FALSE(first.turns.stands_in());
  second.work(1, 50ms);
  EXPECT_FALSE(second.turns.stands_in());
  EXPECT_EQ(third.taken, 20);
}

TEST_F(RowOfThreads, OneThatIsKeptWaitingForAProcessorKeepsThem) {
  ASSERT_NO_FATAL_FAILURE(leave_all_to_first());
  first.work(20);
  for (int turn = 0; turn < 20; ++turn) {
    first.turns.take();
    first.turns.account(1ms, 5ms);
  }
  EXPECT_EQ(third.taken, 30);
}

TEST_F(RowOfThreads, TwoThatWouldNotFitOnOneStayApart) {
  second.work(40);
  first.work(40);
  EXPECT_FALSE(first.turns.stands_in());
}

}  // namespace
}  // namespace tw::net
