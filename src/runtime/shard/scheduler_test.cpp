#include "shard/scheduler.hpp"

#include <gtest/gtest.h>

#include <map>
#include <set>

namespace tw::shard {
namespace {

using namespace std::chrono_literals;

class SharedThread : public testing::Test, private Clock {
 protected:
  /// Returns the part of that time which each kind of background work had.
  std::map<Background, double> run(Duration length, bool live_work, const std::set<Background>& waiting) {
    std::map<Background, double> parts;
    for (const Duration end = now_ + length; now_ < end;) {
      now_ += rest_of_turn;
      scheduler_.run_live(false, [&](const Quantum& quantum) {
        if (live_work) now_ += quantum.left();
      });
      scheduler_.run_background(!live_work, [&](Background kind, const Quantum& quantum) {
        if (!waiting.contains(kind)) return false;
        do {
          now_ += piece(kind);
          parts[kind] += std::chrono::duration<double>(piece(kind)) / length;
        } while (!quantum.is_over());
        return true;
      });
    }
    return parts;
  }

  Duration rest_of_turn = 1us;

 private:
  static Duration piece(Background kind) { return kind == Background::lagging_copies ? 3ms : 10us; }

  Time local() override { return now_; }
  Duration monotonic() override { return now_; }
  Duration busy() override { return now_; }

  Duration now_{};
  Scheduler scheduler_{*this};
};

TEST_F(SharedThread, BackgroundWorkHasAllOfAnIdleThread) {
  EXPECT_GT(run(1s, false, {Background::overtaken_messages})[Background::overtaken_messages], 0.99);
}

TEST_F(SharedThread, LiveWorkLeavesItAFifthHoweverLongItsPiecesAre) {
  EXPECT_NEAR(run(1s, true, {Background::link_backlog})[Background::link_backlog], 0.2, 0.01);
  EXPECT_NEAR(run(1s, true, {Background::lagging_copies})[Background::lagging_copies], 0.2, 0.01);
}

TEST_F(SharedThread, ASlowHostSpendsUnderHalfOfACatchUpOnTheRestOfItsTurns) {
  rest_of_turn = 1ms;
  EXPECT_GT(run(5s, false, {Background::overdue_steps})[Background::overdue_steps], 0.55);
}

TEST_F(SharedThread, AnHeirReplaysOnlyInTimeThatLiveWorkLeaves) {
  EXPECT_EQ(run(1s, true, {Background::replay})[Background::replay], 0);
  auto parts = run(1s, false, {Background::overdue_steps, Background::replay});
  EXPECT_GT(parts[Background::overdue_steps], 0.85);
}

TEST_F(SharedThread, LongPiecesDoNotBuyALargerShare) {
  auto parts = run(2s, false, {Background::lagging_copies, Background::incident_log});
  EXPECT_NEAR(parts[Background::lagging_copies], parts[Background::incident_log], 0.01);
}

TEST_F(SharedThread, AKindThatHadNoWorkHasSavedNothingUp) {
  run(10s, false, {Background::overdue_steps});
  auto parts = run(100ms, false, {Background::overdue_steps, Background::overtaken_messages});
  EXPECT_GT(parts[Background::overdue_steps], 0.85);
  EXPECT_GT(parts[Background::overtaken_messages], 0.05);
}

}  // namespace
}  // namespace tw::shard
