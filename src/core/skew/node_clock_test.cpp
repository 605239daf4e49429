#include "skew/node_clock.hpp"

#include <gtest/gtest.h>

namespace tw::skew {
namespace {

using namespace std::chrono_literals;

/// The steady clock starts at zero, and so does the wall clock's setting.
class Alone : public testing::Test {
 protected:
  Alone() { clock.steer(0s, 0s, true); }

  void see(NodeId node, Duration wall, Duration correction, Duration now) {
    clock.hear(std::array{Sighting{node, {wall, 0s}, correction, now}});
  }

  NodeClock clock;
};
using WithPeers = Alone;

TEST_F(Alone, ItRunsOnAcrossAStepBackAndSlewsUntilItMeetsTheWallClock) {
  EXPECT_EQ(clock.steer(0s, -1s, true), 1s);
  EXPECT_EQ(clock.steer(100s, -1s, true), 500ms);
  EXPECT_EQ(clock.steer(201s, -1s, true), 0s);
}

TEST_F(Alone, ItFollowsAStepAheadAtOnce) { EXPECT_EQ(clock.steer(1s, 1h, true), 0s); }

TEST_F(Alone, ItGoesOnFromALogHoweverFarAheadThatIs) {
  clock.keep_up_with(1000h, 1s);
  EXPECT_GT(1s + clock.steer(1s, 0s, true), 1000h);
  EXPECT_GT(clock.started(), 1000h);
}

TEST_F(WithPeers, WhileTheyAreSilentItLeapsOnlyIfItsHostBearsThatOut) {
  bool borne_out = false;
  clock.declare(5ms, true);
  clock.set_witness([&](Duration /*wall*/) { return borne_out; });
  EXPECT_FALSE(clock.is_trusted(1h, 1h, 1s));
  EXPECT_EQ(clock.steer(1s, 1h, true), -1h);
  borne_out = true;
  EXPECT_TRUE(clock.is_trusted(1h, 1h, 1s));
  EXPECT_EQ(clock.steer(2s, 1h, true), 0s);
}

TEST_F(WithPeers, APauseMakesItBelieveNoLeap) {
  clock.declare(5ms, true);
  clock.set_witness([](Duration /*wall*/) { return false; });
  see(1, 0s, 0s, 0s);
  EXPECT_EQ(clock.steer(5s, 10min, false), -10min);
  EXPECT_EQ(clock.steer(5s, 10min, true), -10min);
}

TEST_F(WithPeers, ItTakesMostOfThemToShowThatItIsBehind) {
  see(1, 3s, 0s, 0s);
  EXPECT_LT(clock.setting_ahead(), 0s);
  see(2, 0s, 0s, 0s);
  EXPECT_LT(clock.setting_ahead(), 0s);
  see(2, 2s, 0s, 1s);
  EXPECT_EQ(clock.setting_ahead(), 2s);
  see(1, 3s, 0s, 10s);
  EXPECT_EQ(clock.setting_ahead(), 2s) << "the other has fallen silent";
  see(1, 0s, 0s, 11s);
  EXPECT_LT(clock.setting_ahead(), 0s);
}

TEST_F(WithPeers, TheirLeadLapsesWhileAllAreGone) {
  see(1, 4s, 0s, 0s);
  see(2, 4s, 0s, 0s);
  clock.steer(4s, 0s, true);
  EXPECT_EQ(clock.setting_ahead(), 4s) << "what they sent may still be waiting";
  clock.steer(8s, 0s, true);
  EXPECT_LT(clock.setting_ahead(), 0s);
  see(1, 4s, 0s, 20s);
  EXPECT_EQ(clock.setting_ahead(), 4s) << "one upholds what both have said";
}

TEST_F(WithPeers, ItIsOutvotedByMostOfThemIfTheyRefuseItsClockAlike) {
  const auto outvoted = [this](Duration now, Duration wall = 0s) {
    return clock.dissent(now, wall).value().outvoted;
  };
  clock.hear_of_far_clock({1, {7s, 1ms}, 0s, 1s});
  EXPECT_EQ(clock.dissent(1s, 0s).value().peers.size(), 1U);
  EXPECT_FALSE(outvoted(1s));
  clock.hear_of_far_clock({2, {-7s, 1ms}, 0s, 1s});
  EXPECT_FALSE(outvoted(1s));
  clock.hear_of_far_clock({2, {8s, 1ms}, 0s, 2s});
  EXPECT_TRUE(outvoted(2s));
  EXPECT_FALSE(outvoted(2s, 7s)) << "its own clock has been set";
  see(3, 0s, 0s, 2s);
  EXPECT_TRUE(outvoted(2s));
  see(2, 0s, 0s, 3s);
  EXPECT_FALSE(outvoted(3s));
  EXPECT_EQ(clock.dissent(3s, 0s).value().peers.size(), 1U);
}

TEST_F(WithPeers, ItKnowsItsLeadOverTheMiddleOfThem) {
  clock.hear_of_far_clock({1, {-2min, 1ms}, 0s, 1s});
  EXPECT_EQ(clock.standing(1s, 0s).lead, 0s) << "one peer's word is no better than its own";
  clock.hear_of_far_clock({2, {-2min, 1ms}, 0s, 1s});
  EXPECT_EQ(clock.standing(1s, 0s).lead, 2min - 1ms);
  EXPECT_EQ(clock.standing(1s, -2min).lead, 0s) << "its own clock has been set";
  see(1, 2s, 0s, 2s);
  EXPECT_EQ(clock.standing(2s, 0s).lead, 0s);
  see(2, 3s, 0s, 2s);
  EXPECT_EQ(clock.standing(2s, 0s).lead, -2s);
  EXPECT_EQ(clock.standing(1min, 0s).lead, 0s) << "nobody has been heard of late";
}

TEST_F(WithPeers, ItCountsTheClocksThatBearTheMiddleTimeOut) {
  EXPECT_EQ(clock.standing(1s, 0s).agreeing, 1U);
  clock.hear_of_far_clock({1, {-2min, 1ms}, 0s, 1s});
  EXPECT_EQ(clock.standing(1s, 0s).agreeing, 1U);
  clock.hear_of_far_clock({2, {-2min - 9ms, 10ms}, 0s, 1s});
  EXPECT_EQ(clock.standing(1s, 0s).agreeing, 2U);
  see(1, 0s, 0s, 2s);
  EXPECT_EQ(clock.standing(2s, 0s).agreeing, 2U);
  see(1, 3s, 0s, 2s);
  EXPECT_EQ(clock.standing(2s, 0s).agreeing, 1U) << "the middle one of three that all differ";
}

TEST_F(WithPeers, ItHasNoLeadOverThoseWhoseClocksAloneAreBehind) {
  for (const NodeId peer : {1U, 2U}) clock.hear_of_far_clock({peer, {-1h, 1ms}, 1h, 1s});
  EXPECT_EQ(clock.standing(1s, 0s).lead, 0s);
}

TEST_F(WithPeers, TheyGetASecondToSpeakUpBeforeItGoesOnFromALog) {
  EXPECT_FALSE(clock.is_trusted(-3s, 900ms, 1min));
  EXPECT_TRUE(clock.is_trusted(-3s, 1s, 1min));
  EXPECT_TRUE(clock.is_trusted(-1h, 0s, 1min));
  see(1, 0s, 0s, 1min);
  EXPECT_TRUE(clock.is_trusted(-3s, 0s, 1min));
}

TEST_F(WithPeers, NeitherALogNorAPeerTakesItDaysAhead) {
  clock.declare(5ms, true);
  clock.keep_up_with(1000h, 1s);
  see(1, 0s, 1000h, 1s);
  EXPECT_EQ(clock.steer(1s, 0s, true), 0s);
  see(1, 0s, 1h, 1s);
  EXPECT_EQ(clock.steer(1s, 0s, true), 1h);
}

TEST_F(WithPeers, ItFollowsAStepOnlyOnceMostHaveMadeIt) {
  see(1, 0s, 0s, 0s);
  see(2, 0s, 0s, 0s);
  EXPECT_EQ(clock.steer(0s, 2s, true), -2s);
  see(1, 2s, -2s, 1s);
  EXPECT_EQ(clock.steer(1s, 2s, true), 0s);
}

TEST_F(WithPeers, OfTwoClocksFarApartTheLaterIsNotTrustedAfterALeap) {
  clock.hear_of_far_clock({2, {-1h, 0s}, 0s, 1min});
  EXPECT_FALSE(clock.is_trusted(1h, 1min, 1min));
  EXPECT_TRUE(clock.is_trusted(1s, 0s, 1min));
  see(1, 1h, 0s, 2min);
  EXPECT_TRUE(clock.is_trusted(1h, 0s, 2min));
}

}  // namespace
}  // namespace tw::skew
