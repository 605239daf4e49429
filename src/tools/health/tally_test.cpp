#include "health/tally.hpp"

#include <gmock/gmock.h>

#include "health/verdict.hpp"

namespace tw::health {
namespace {

using namespace std::chrono_literals;
using protocol::Obstacle;
using protocol::Owing;
using testing::ElementsAre;
using testing::IsEmpty;

constexpr std::uint32_t timed = 0;
constexpr std::uint32_t driven = 1;
constexpr std::uint32_t billing = 2;

class TallyTest : public testing::Test {
 protected:
  TallyTest() { review(0s); }

  void review(Time now, const std::vector<Owing>& behind = {}) {
    tally_.review(now, behind, [this](std::uint32_t /*federate*/, std::uint64_t count, Time /*through*/) {
      owed_ += count;
    });
    status_ = {.role = "leader", .serving = true};
    tally_.describe(status_, 0, now);
  }

  /// Releases each tick of 10 ms in that span, with a review after each whole second.
  void release(std::uint32_t federate, Time from, Time until, const std::function<Duration(Time)>& lag) {
    for (Time tag = from; tag < until; tag += 10ms) {
      owed_ += tally_.released(federate, tag, lag(tag)).owed;
      if (tag % 1s == 990ms) review(tag + 10ms);
    }
  }
  static Duration prompt(Time /*tag*/) { return 5ms; }

  [[nodiscard]] std::vector<std::string> troubles() const {
    std::vector<std::string> texts;
    for (const Trouble& trouble : judge_own(0, shards_, {{0, status_}}).troubles)
      texts.push_back(trouble.text);
    return texts;
  }

  static Owing holds(std::uint32_t federate, Time tag, Obstacle obstacle = Obstacle::busy) {
    return {federate, obstacle, tag, true, tag};
  }

  Legend legend_{.budgets = {{"avoid", 40ms}},
                 .classes = {"billing", "driven", "timed"},
                 .ancestries = {{}, {forever, false}, {}}};
  std::vector<ShardSpec> shards_{{.types = {{}},
                                  .federates = {{.name = "timed", .timers = {{.period = 10ms}}, .budget = 0},
                                                {.name = "driven", .budget = 0},
                                                {.name = "billing"}},
                                  .inbound = {{.imports = {{"lidar.scan"}}}}}};
  Tally tally_{legend_, shards_[0]};
  protocol::ShardStatus status_;
  std::uint64_t owed_ = 0;
};

TEST_F(TallyTest, WorkThatIsNotReleasedIsMissedOnce) {
  release(timed, 0s, 1s, prompt);
  review(2s, {holds(timed, 1s)});
  EXPECT_EQ(owed_, 197U);
  EXPECT_THAT(troubles(), IsEmpty());
  review(4s, {holds(timed, 1s)});
  EXPECT_EQ(status_.standing.budgets.at(0).owed, 397U);
  EXPECT_EQ(status_.standing.budgets.at(0).on_time, 100U);
  EXPECT_THAT(troubles(), ElementsAre("OVERDUE: timed is 3s behind, although it waits for no input"));

  for (Time tag = 1s; tag < 4s; tag += 10ms) owed_ += tally_.released(timed, tag, 4s - tag).owed;
  release(timed, 4s, 5s, prompt);
  EXPECT_EQ(owed_, 500U);
  EXPECT_EQ(status_.standing.budgets.at(0).on_time, 203U);
  EXPECT_THAT(troubles(), IsEmpty());
}

TEST_F(TallyTest, SilenceIsAMissOnlyForAFederateThatHasKeptABeat) {
  for (const Time tag : {1ms, 30ms, 37ms}) tally_.released(driven, tag, 1ms);
  review(20s, {{driven, Obstacle::input, 38ms}});
  EXPECT_EQ(owed_, 0U);
  EXPECT_THAT(troubles(), IsEmpty());

  release(driven, 20s, 21s, prompt);
  review(24s, {{.federate = driven, .obstacle = Obstacle::input, .since = 20991ms, .awaited = 0}});
  EXPECT_EQ(owed_, 397U);
  EXPECT_THAT(troubles(), ElementsAre("OVERDUE: driven is 3s behind, waiting for lidar.scan"));
}

TEST_F(TallyTest, AFederateWithNoBeatOwesAtItsUsualPace) {
  for (const Time tag : {0ms, 30ms, 370ms, 380ms}) tally_.released(driven, tag, 1ms);
  review(1450ms, {holds(driven, 400ms)});
  EXPECT_EQ(owed_, 11U);
}

TEST_F(TallyTest, SilenceThatNoClientCanCauseIsAMiss) {
  tally_.take({.planned_waits = {0s, 1s, 0s}});
  tally_.begin();
  review(0s);
  for (const Time tag : {0ms, 30ms, 370ms, 380ms}) tally_.released(driven, tag, 1ms);
  const Owing silent{.federate = driven, .obstacle = Obstacle::input, .since = 400ms, .awaited = 0};
  review(3400ms, {silent});
  EXPECT_EQ(owed_, 0U);
  review(4400ms, {silent});
  EXPECT_EQ(owed_, 40U);
  EXPECT_THAT(troubles(), ElementsAre("OVERDUE: driven is 4s behind, waiting for lidar.scan"));
}

TEST_F(TallyTest, ANewLeaderDoesNotBlameASenderForWhatCameBeforeIt) {
  tally_.begin();
  review(100s, {{timed, Obstacle::input, 1s, true}});
  review(100s + 30ms, {{timed, Obstacle::input, 1s, true}});
  EXPECT_EQ(owed_, 0U);
  EXPECT_THAT(troubles(), IsEmpty());
}

TEST_F(TallyTest, ANewLeaderFindsADeadSensorAtOnceAndCountsNoMissTwice) {
  Owing silent{.federate = driven, .obstacle = Obstacle::input, .since = 991ms, .awaited = 0, .heard = true};
  for (Time tag = 0s; tag < 1s; tag += 10ms) silent.beat.add(tag);
  tally_.begin();
  review(100s, {silent});
  EXPECT_THAT(troubles(), ElementsAre(testing::StartsWith("OVERDUE: driven is ")));
  EXPECT_EQ(owed_, 0U);
  review(101s, {silent});
  EXPECT_EQ(owed_, 97U);
}

TEST_F(TallyTest, MissesAreTroubleOnlyWhileTheyDoNotLetUp) {
  const auto now_and_then = [](Time tag) { return tag % 100ms == 0ms ? 50ms : 5ms; };
  release(timed, 0s, 4s, now_and_then);
  release(timed, 4s, 5s, prompt);
  release(timed, 5s, 9s, now_and_then);
  EXPECT_THAT(troubles(), IsEmpty());
  release(timed, 9s, 10s, now_and_then);
  EXPECT_THAT(troubles(),
              ElementsAre("BUDGET MISSED: avoid of 40ms had 910 of 1000 on time in the last 10s"));
  release(timed, 10s, 11s, prompt);
  EXPECT_THAT(troubles(), IsEmpty());
}

TEST_F(TallyTest, MissesThatKeepComingBackAreTroubleUntilTheyStayAway) {
  const auto three_in_five = [](Time tag) { return tag % 5s < 3s ? 1500ms : 5ms; };
  release(timed, 0s, 10s, three_in_five);
  EXPECT_THAT(troubles(), IsEmpty());
  for (Time second = 10s; second < 30s; second += 1s) {
    release(timed, second, second + 1s, three_in_five);
    EXPECT_THAT(troubles(),
                ElementsAre("BUDGET MISSED: avoid of 40ms had 400 of 1000 on time in the last 10s"));
  }
  release(timed, 30s, 33s, prompt);
  EXPECT_THAT(troubles(), IsEmpty());
}

TEST_F(TallyTest, BoutsThatAreSlightOrFarApartAreNoTrouble) {
  for (Time second = 0s; second < 100s; second += 1s) {
    release(timed, second, second + 1s,
            [](Time tag) { return (tag < 20s ? tag % 2s < 100ms : tag % 20s >= 17s) ? 50ms : 5ms; });
    EXPECT_THAT(troubles(), IsEmpty());
  }
}

TEST_F(TallyTest, OneFederateThatIsLateInBoutsIsNotHiddenByTheOthers) {
  for (Time second = 0s; second < 12s; second += 1s) {
    tally_.released(driven, second, second % 4s < 2s ? 50ms : 5ms);
    release(timed, second, second + 1s, prompt);
  }
  EXPECT_EQ(status_.standing.budgets.at(0).keeps_missing, "driven");
}

TEST_F(TallyTest, OneFederateThatIsAlwaysLateIsNotHiddenByTheOthers) {
  for (Time second = 0s; second < 7s; second += 1s) {
    tally_.released(driven, second, 50ms);
    release(timed, second, second + 1s, prompt);
  }
  EXPECT_EQ(status_.standing.budgets.at(0).keeps_missing, "driven");
  release(timed, 7s, 10s, prompt);
  EXPECT_THAT(troubles(), IsEmpty());
}

TEST_F(TallyTest, AHoldIsJudgedByTheMaxwaitOrElseByWhatIsPlannedUpstream) {
  Owing held{billing, Obstacle::lease, 1s, true, 1s, 20ms, 0};
  review(3s, {held});
  EXPECT_THAT(troubles(), IsEmpty());
  review(4s, {held});
  EXPECT_THAT(troubles(),
              ElementsAre(testing::HasSubstr("3s behind, waiting for lidar.scan, which a lease")));

  held.maxwait = forever;
  tally_.take({.planned_waits = {30s}});
  review(41s, {held});
  EXPECT_THAT(troubles(), IsEmpty());
  review(42s, {held});
  EXPECT_THAT(troubles(), testing::SizeIs(1));
}

TEST_F(TallyTest, AWaitThatIsNotOverdueYetIsToldAndIsNoTrouble) {
  review(8s, {{billing, Obstacle::input, 1s, true, 1s, forever, 0}});
  EXPECT_THAT(troubles(), IsEmpty());
  EXPECT_THAT(status_.standing.starving,
              ElementsAre(testing::Field(&protocol::Overdue::source, "lidar.scan")));
}

TEST_F(TallyTest, NothingIsOwedPastAStopThatComesOff) {
  review(3s, {holds(timed, 1s, Obstacle::stop)});
  EXPECT_EQ(owed_, 0U);
  review(4s, {holds(timed, 1s, Obstacle::stop)});
  EXPECT_EQ(owed_, 297U);
}

TEST_F(TallyTest, AShardWithNoLeaderOwesWhatItsTimersCallFor) {
  for (const Time now : {1s, 4s}) {
    status_ = {.role = "follower"};
    tally_.describe(status_, 0, now);
  }
  EXPECT_EQ(status_.standing.budgets.at(0).owed, 300U);
  EXPECT_EQ(status_.standing.budgets.at(0).on_time, 0U);
}

}  // namespace
}  // namespace tw::health
