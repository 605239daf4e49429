#include <gmock/gmock.h>

#include <set>
#include <tagwarden/testing.hpp>

#include "avoidance.hpp"
#include "billing.hpp"
#include "field.hpp"
#include "sensors.hpp"
#include "traffic.hpp"

namespace port {
namespace {

using testing::ElementsAre;
using tw::testing::Rig;

template <class From, class Output, class To, class Input>
void pass(const Rig<From>& from, const Output& output, Rig<To>& to, const Input& input) {
  if (const auto value = from.output(output)) to.send(input, *value);
}

/// One machine's sensors, fusion and guard, under a zone that allows top speed.
struct Machine {
  Rig<Lidar> lidar;
  Rig<Radar> radar;
  Rig<Pose> pose;
  Rig<Fusion> fusion;
  Rig<Guard> guard;
  bool lidar_works = true;
  bool radar_works = true;
  tw::Time now = -tick;

  Brake step() {
    now += tick;
    lidar.step(now);
    radar.step(now);
    pose.step(now);
    if (lidar_works) pass(lidar, lidar->scan, fusion, fusion->lidar);
    if (radar_works) pass(radar, radar->echoes, fusion, fusion->radar);
    pass(pose, pose->fix, fusion, fusion->pose);
    fusion.step(now);
    pass(fusion, fusion->track, guard, guard->own);
    guard.send(guard->zone, {.at = now, .speed_limit = top_speed});
    guard.step(now);
    return guard.output(guard->brake).value();
  }

  Brake run_for(tw::Duration span) {
    for (; span > tick; span -= tick) step();
    return step();
  }
};

TEST(Avoidance, FollowsTheTrueGapAndBrakesOnlyWhenItIsShort) {
  Machine machine;
  const View truth{Shuttle::of(0, 0), Shuttle::of(0, 1)};
  std::set<Reason> reasons;
  while (machine.now < 120s) {
    const Brake brake = machine.step();
    const Motion gap = truth.gap_at(machine.now);
    ASSERT_NEAR(brake.gap, gap.offset, 100);
    ASSERT_NEAR(gap.speed, (gap.offset - truth.gap_at(machine.now + 100ms).offset) * 10, 150);
    if (gap.offset > 14'000) {
      ASSERT_NE(brake.reason, Reason::too_close);
    }
    reasons.insert(brake.reason);
  }
  EXPECT_THAT(reasons, testing::IsSupersetOf({Reason::clear, Reason::too_close}));
  EXPECT_FALSE(reasons.contains(Reason::blind));
}

TEST(Avoidance, GoesOnByRadarWithMoreRoomAndBrakesWhenBlind) {
  Machine machine;
  EXPECT_LT(machine.run_for(100ms).needed, 2 * Guard::Params{}.clearance);
  machine.lidar_works = false;
  const Brake by_radar = machine.run_for(100ms);
  EXPECT_NE(by_radar.reason, Reason::blind);
  EXPECT_GE(by_radar.needed, 2 * Guard::Params{}.clearance);
  machine.radar_works = false;
  const Brake blind = machine.run_for(100ms);
  EXPECT_EQ(blind.reason, Reason::blind);
  EXPECT_EQ(blind.force_permille, 1'000);
}

TEST(Avoidance, ADriveBrakesFullyOnAStaleCommand) {
  tw::testing::SinkRig<Drive> drive;
  drive.deliver(drive->brake, {});
  EXPECT_EQ(drive->force_permille, 0);
  drive.deliver(drive->brake, {}, {.stale = true});
  EXPECT_EQ(drive->force_permille, 1'000);
}

TEST(Field, AReadingStraysByUpToTheJitterAndAShipMultipliesThem) {
  Rig<FieldPose> pose{{.params = {.jitter = 1ms, .surge = 3}}};
  pose.step(14s - 1ns);
  std::vector<int> each_second(14);
  std::set<tw::Duration> strays;
  for (const auto& [fix, tag, slot] : pose.written(pose->fix)) {
    ++each_second.at(tag.time / 1s);
    if (tag.time < 4s) strays.insert(tag.time % tick);
  }
  EXPECT_THAT(each_second, ElementsAre(100, 100, 100, 100, 300, 300, 300, 100, 100, 100, 100, 100, 100, 100));
  EXPECT_GT(strays.size(), 390);
  EXPECT_THAT(strays, testing::Each(testing::Lt(1ms)));
  EXPECT_EQ(pose.written(pose->move).size(), 7);
}

TEST(Field, AFreeFusionAnswersEachPoseAndNothingElse) {
  const View view{Shuttle::of(0, 0), Shuttle::of(0, 1)};
  Rig<FreeSurgeFusion> fusion;
  const LayeredScan scan = SurgeLidar::measure(view, {.surge = 3}, 4s, 0);
  EXPECT_EQ(tw::to_bytes(scan).size(), 4 * sizeof(Scan) + 1);
  fusion.send(fusion->lidar, scan);
  fusion.step(4s);
  fusion.send(fusion->pose, {.taken = 4'027ms});
  fusion.step(4'027ms);
  ASSERT_EQ(fusion.written(fusion->track).size(), 1);
  EXPECT_EQ(fusion.output(fusion->track)->scanned_at, 4s);
  EXPECT_NEAR(fusion.output(fusion->track)->gap, view.gap_at(4s).offset, 100);
}

TEST(Traffic, CrowdingLowersAZonesSpeedLimit) {
  Rig<Zone> zone{{.widths = {{"tracks", 4}}}};
  for (std::uint32_t slot = 0; slot < 4; ++slot) {
    zone.send(zone->tracks, {.machine = slot, .gap = slot == 2 ? 5'000 : 15'000}, slot);
  }
  zone.step(0ms);
  EXPECT_EQ(zone.output(zone->picture)->tightest_machine, 2);

  Rig<Yard> first;
  Rig<Yard> second{{.index = 1}};
  pass(zone, zone->summary, first, first->summaries);
  first.step(0ms);
  pass(first, first->plan, second, second->previous);
  second.step(0ms);
  EXPECT_EQ(second.output(second->plan)->stages, 2);
  pass(second, second->plan, zone, zone->plan);
  zone.step(200ms);
  EXPECT_EQ(zone.output(zone->picture)->speed_limit, top_speed - 5 * 250);
}

TEST(Billing, APoseMovesOnceInTwoHundredTicks) {
  Rig<Pose> pose{{.params = {.seed = 9}, .index = 3}};
  pose.step(20s - tick);
  EXPECT_EQ(pose.written(pose->move).size(), 10);
}

TEST(Billing, MovesAndGateEventsReachTheRightBalances) {
  Rig<Tally> tally{{.params = {.last_bookings = {99}}, .widths = {{"moves", 3}, {"charges", 2}}}};
  tally.send(tally->moves, {.booking = 100, .weight_kg = 2'000, .feet = 20}, 0);
  tally.send(tally->moves, {.booking = 99, .feet = 20}, 1);
  tally.send(tally->moves, {.booking = 500, .feet = 40, .plugs = 1}, 2);
  tally.step(10ms);
  EXPECT_EQ(tally.output(tally->charges, 0)->lines.size(), 1);

  Rig<Account> account;
  account.send(account->tallies, tally.output(tally->charges, 1).value());
  account.step(10ms);

  Rig<Ledger> ledger{{.widths = {{"accounts", 2}}}};
  ledger.send(ledger->accounts, account.output(account->charges).value(), 1);
  ledger.send(ledger->gate, {.account = 2, .cents = 5});
  ledger.step(10ms);
  ledger.send(ledger->gate, {.account = 0, .cents = 7});
  ledger.step(1s);
  const Statement statement = ledger.output(ledger->statement).value();
  EXPECT_THAT(statement.balances, ElementsAre(7, 3'100 + 8'500));
  EXPECT_EQ(statement.moves, 2);
  EXPECT_EQ(statement.unassigned_cents, 5);
}

}  // namespace
}  // namespace port
