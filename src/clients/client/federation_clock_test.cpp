#include "client/federation_clock.hpp"

#include <gtest/gtest.h>

#include <random>

namespace tw::client {
namespace {

using namespace std::chrono_literals;

class Clocks : public testing::Test {
 protected:
  [[nodiscard]] Time truth() const { return boot_ + federation_ahead_of_boot_; }

  void ping(Duration there, Duration back) {
    const Duration asked = std::exchange(boot_, boot_ + there);
    const Time told = truth();
    clock_.take({asked, boot_ += back, told});
  }

  Duration boot_ = 1h;
  Duration federation_ahead_of_boot_ = 5h;
  Duration host_ahead_{};
  FederationClock clock_{
      {.wall = [this] { return truth() + host_ahead_; }, .boot = [this] { return boot_; }}};
};

TEST_F(Clocks, AHostThatIsRightIsBelieved) {
  ping(20ms, 10ms);
  EXPECT_EQ(clock_.now(), truth());
  EXPECT_FALSE(clock_.check().wrong);
}

TEST_F(Clocks, TheNextGenerationsClockDoesNotFallAndKnowsOfEarlierFalls) {
  host_ahead_ = -8s;
  ping(1ms, 1ms);
  const Time tagged = truth() - 4s;
  federation_ahead_of_boot_ -= 3s;
  ping(1ms, 1ms);
  boot_ += 20s;
  const Time given = clock_.now();
  FederationClock next{{.wall = [this] { return truth() + host_ahead_; }, .boot = [this] { return boot_; }}};
  next.take({boot_, boot_, truth()});
  next.succeed(clock_);
  EXPECT_GT(next.now(), given);
  EXPECT_GE(next.latest(tagged), truth() + 3s);
}

TEST_F(Clocks, ADelayOnTheWayBackHidesNoAge) {
  host_ahead_ = -3s;
  ping(1ms, 3s);
  EXPECT_GE(clock_.latest(), truth());
  EXPECT_LT(clock_.latest(), truth() + 3ms);
  host_ahead_ = -60s;
  EXPECT_EQ(clock_.now(), clock_.latest());
}

TEST_F(Clocks, ALeaderThatIsAheadHidesNoAgeForAsLongAsItIsHeard) {
  clock_.take({.asked = boot_, .heard = boot_, .told = truth(), .lead = 4ms});
  ping(100us, 100us);
  EXPECT_GE(clock_.latest(), truth() + 4ms);
  EXPECT_EQ(clock_.now(), truth());
  boot_ += 2s;
  ping(100us, 100us);
  EXPECT_LT(clock_.latest(), truth() + 1ms);
}

TEST_F(Clocks, TheTagsOfALeaderThatWasAheadKeepTheirAge) {
  for (const Duration lead : {100ms, 1200ms, 3000ms}) {
    for (const Duration outage : {0ms, 1500ms, 20'000ms}) {
      for (int sample = 0; sample < 4; ++sample) {
        boot_ += 250ms;
        clock_.take({.asked = boot_, .heard = boot_, .told = truth(), .lead = lead - sample * 1us});
      }
      boot_ += 200ms;
      const Time last = truth() + lead;
      const Duration made = std::exchange(boot_, boot_ + outage);
      for (int sample = 0; sample < 20; ++sample) {
        boot_ += 250ms;
        ping(100us, 100us);
        ASSERT_GE(clock_.latest(last) - last, boot_ - made - 1ms) << lead.count() << " " << outage.count();
        ASSERT_LT(clock_.latest(last) - last, boot_ - made + 20ms);
      }
      EXPECT_LT(clock_.latest(truth()) - truth(), 2ms);
    }
  }
}

TEST_F(Clocks, SoDoThoseOfOneThatItHasNeverHeard) {
  const Time last = truth() + 2s;
  clock_.take({.asked = boot_,
               .heard = boot_,
               .told = truth(),
               .earlier_leads = {{last - 10s, last, 3s}, {last, last + 1h, 1h}}});
  boot_ += 3s;
  ping(100us, 100us);
  EXPECT_GE(clock_.latest(last) - last, 4s);
  EXPECT_LT(clock_.latest(last) - last, 4010ms);
  EXPECT_LT(clock_.latest(truth()) - truth(), 2ms);
  EXPECT_LT(clock_.latest(last - 10s) - truth(), 2ms);
}

TEST_F(Clocks, ALeadOverALeaderThatIsBehindIsNone) {
  const Time last = truth();
  clock_.take({.asked = boot_, .heard = boot_, .told = last, .lead = -3s, .earlier_leads = {{0s, last, 3s}}});
  EXPECT_LT(clock_.latest(last) - last, 2ms);
}

TEST_F(Clocks, TagsWhoseLeadIsNotKnownHaveNoBoundUntilItIs) {
  const Time last = truth() - 1s;
  clock_.take({.asked = boot_, .heard = boot_, .told = truth(), .earlier_leads = {{0s, last, forever}}});
  EXPECT_EQ(clock_.latest(last), forever);
  EXPECT_LT(clock_.latest(truth()) - truth(), 2ms);
  clock_.take({.asked = boot_, .heard = boot_, .told = truth(), .earlier_leads = {{0s, last, 2s}}});
  EXPECT_EQ(clock_.latest(last) - last, 3s);
}

TEST_F(Clocks, ALeaderThatWasFarAheadAgesNewTagsOnlyForAFewSeconds) {
  clock_.take({.asked = boot_, .heard = boot_, .told = truth(), .lead = 1h});
  boot_ += 2s;
  ping(1ms, 1ms);
  boot_ += 6s;
  EXPECT_LT(clock_.latest(truth()) - truth(), 10ms);
}

TEST_F(Clocks, AnEndedLeadOrOutageDoesNotReturnAtALaterStep) {
  clock_.take({.asked = boot_, .heard = boot_, .told = truth(), .lead = 3s});
  boot_ += 2s;
  ping(1ms, 1ms);
  boot_ += 6s;
  federation_ahead_of_boot_ -= 6s + 3s;
  ping(1ms, 1ms);
  boot_ += 13s;
  ping(1ms, 1ms);
  federation_ahead_of_boot_ += 50ms;
  ping(1ms, 1ms);
  EXPECT_LT(clock_.latest(truth()) - truth(), 10ms);
}

TEST_F(Clocks, AStepOfTheHostShowsWithoutAnotherSample) {
  ping(1ms, 1ms);
  for (const Duration step : {Duration{-60s}, Duration{10ms}, Duration{1h}}) {
    host_ahead_ = step;
    EXPECT_TRUE(clock_.check().wrong);
    EXPECT_LE(abs(clock_.check().ahead - step), clock_.check().doubt);
    EXPECT_LT(abs(clock_.now() - truth()), 2ms);
  }
}

TEST_F(Clocks, AStepOfTheFederationIsFollowed) {
  ping(1ms, 1ms);
  for (const Duration step : {1h, -2h}) {
    federation_ahead_of_boot_ += step;
    ping(1ms, 1ms);
    EXPECT_GE(clock_.latest(), truth());
    EXPECT_LT(clock_.latest(), truth() + 2ms);
    EXPECT_EQ(clock_.now(), truth());
  }
}

TEST_F(Clocks, AnOutageThatTheTimeLeavesOutCountsForTheTagsBeforeIt) {
  for (const Duration detour : {0s, 600s}) {
    ping(1ms, 1ms);
    const Time before = truth();
    boot_ += 6s;
    federation_ahead_of_boot_ -= 6s + detour;
    ping(1ms, 1ms);
    federation_ahead_of_boot_ += detour;
    ping(1ms, 1ms);
    boot_ += 10ms;
    EXPECT_GE(clock_.latest(before) - before, 6s);
    EXPECT_LT(clock_.latest(before) - before, 6100ms);
    EXPECT_LT(clock_.latest(truth()) - truth(), 2ms);
  }
}

TEST_F(Clocks, AnOutageCountsThoughTheTimeGoesOnFromAnEarlierLog) {
  for (const Duration detour : {0s, 600s}) {
    ping(1ms, 1ms);
    boot_ += 200ms;
    const Time last = truth();
    boot_ += 6s;
    federation_ahead_of_boot_ -= 6s + 3s + detour;
    ping(1ms, 1ms);
    federation_ahead_of_boot_ += detour;
    ping(1ms, 1ms);
    EXPECT_GE(clock_.latest(last) - last, 6s);
    boot_ += 4s;
    ping(1ms, 1ms);
    EXPECT_LT(clock_.latest(truth()) - truth(), 10ms);
  }
}

TEST_F(Clocks, ALongStepBackAgesNewTagsOnlyForAFewSeconds) {
  ping(1ms, 1ms);
  federation_ahead_of_boot_ -= 2h;
  ping(1ms, 1ms);
  boot_ += 6s;
  EXPECT_LT(clock_.latest(truth()) - truth(), 10ms);
}

TEST_F(Clocks, ATagOutlivesAnyNumberOfFalls) {
  ping(1ms, 1ms);
  const Time first = truth();
  for (int outage = 0; outage < 200; ++outage) {
    boot_ += 2s;
    federation_ahead_of_boot_ -= 1s;
    ping(1ms, 1ms);
  }
  EXPECT_GE(clock_.latest(first) - first, 400s);
}

TEST_F(Clocks, ThroughDriftAndJitterTheBoundHoldsAndTagsRise) {
  std::mt19937 random(1);
  host_ahead_ = -60s;
  Time last = Time::min();
  for (int round = 0; round < 10'000; ++round) {
    ping(random() % 50 * 1ms, random() % 3000 * 1ms);
    const Time first = clock_.now();
    ASSERT_GT(first, last);
    boot_ += 250ms;
    federation_ahead_of_boot_ += 100us;
    ASSERT_GE(clock_.latest(), truth());
    ASSERT_LT(clock_.latest(), truth() + 52ms);
    ASSERT_GT(last = clock_.now(), first);
  }
}

}  // namespace
}  // namespace tw::client
