// The coordination patterns of Paladino, Li and Lee (arXiv 2601.21146), in simulated time.

#include "cases/simulation.hpp"

namespace tw::cases {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class Pattern : public Simulation {};
INSTANTIATE_TEST_SUITE_P(Simulated, Pattern, testing::Values(1U, 3U), name_by_copies);

// Chandy-Misra.
TEST_P(Pattern, ADoorNeverOpensBeforeTheSlowCamerasVerdict) {
  launch(door).set_lag("camera", 70ms);
  finish(500ms);
  EXPECT_EQ(lines(seen()), door_lines);
  expect_lags(seen(), 70ms, 70ms + 2 * hop);
}

// Null messages.
TEST_P(Pattern, ReplicasOfSporadicTellersAgreeAtEveryTag) {
  launch(replicas).set_lag("deposits", 20ms);
  finish(1s);
  for (const std::string probe : {"probe[0]", "probe[1]"}) {
    EXPECT_EQ(lines(seen(probe)), replica_lines);
    expect_lags(seen(probe), 20ms, 20ms + 2 * hop);
  }
}

class DelayedActuator : public Simulation {
 protected:
  /// The sensor's lag, the link and the skew come to 19 ms.
  void run_with(std::string_view after, Time end) {
    sim::Cluster& cluster = create(delayed_actuator(after));
    cluster.host(1).clock_offset = -4ms;
    cluster.fabric.set_weather(1, 0, {.delay = 5ms});
    cluster.start_all();
    cluster.set_lag("sensor", 10ms);
    finish(end);
  }
};
INSTANTIATE_TEST_SUITE_P(Simulated, DelayedActuator, testing::Values(1U, 3U), name_by_copies);

// PTIDES, and logical execution time.
TEST_P(DelayedActuator, NothingIsTardyWhenTheDelayCoversLatencySkewAndLag) {
  run_with("21ms", 500ms);
  EXPECT_EQ(lines(seen()), counting(5, 100ms, 21ms));
  expect_lags(seen(), 0ms, hop);
  EXPECT_THAT(tardy_at("actuator"), IsEmpty());
}

TEST_P(DelayedActuator, EachLateMessageIsReportedWhenTheDelayIsTooShort) {
  run_with("5ms", 500ms);
  EXPECT_THAT(lines(seen()), ElementsAre("5ms: ?", "105ms: ?", "205ms: ?", "305ms: ?", "405ms: ?"));
  expect_lags(seen(), 0ms, hop);
  ASSERT_EQ(seen("reports").size(), 5U);
  EXPECT_EQ(seen("reports").back().text, missed_with_5ms);
}

TEST_P(Pattern, AMessageASecondLateIsNotTardyAtAReceiverWithNoEvents) {
  launch(one_link("params.last = 5", R"(type = "Collector", maxwait = "0ms")")).set_lag("source", 1s);
  finish(2s);
  EXPECT_EQ(lines(seen()), counting(5, 100ms));
  expect_lags(seen(), 1s, 1s + 2 * hop);
  EXPECT_THAT(tardy_at("receiver"), IsEmpty());
}

// Fault detection.
TEST_P(Pattern, AMissingHeartbeatIsNoticedAtItsMaxwait) {
  sim::Cluster& cluster = launch(one_link("params.last = 4", R"(type = "Monitor", maxwait = "30ms")"));
  cluster.run_until(150ms);
  cluster.lose_power(1);
  cluster.run_until(350ms);
  EXPECT_THAT(lines(seen()), ElementsAre("0s: 1", "100ms: 2", "200ms: ?", "300ms: ?"));
  expect_lags(between(seen(), 0ms, 100ms), 0ms, 2 * hop);
  expect_lags(between(seen(), 200ms, 300ms), 30ms, 30ms + hop);
  cluster.start(1);
  finish(1s);
  EXPECT_THAT(tardy_at("receiver"), ElementsAre("200ms", "300ms"));
}

// Multirate fusion.
TEST_P(Pattern, EachTagUsesTheMaxwaitThenInForceAlsoInReplay) {
  sim::Cluster& cluster = launch(lidar_and_camera(switching_fusion));
  cluster.set_lag("camera", 30ms);
  cluster.run_until(190ms);
  cluster.set_lag("camera", 70ms);
  cluster.run_until(290ms);
  cluster.set_lag("camera", 30ms);
  cluster.run_until(370ms);
  // The maxwait of 50 ms that the last tag chose has to come back from the log.
  cluster.kill(0);
  cluster.start(0);
  finish(450ms);
  EXPECT_THAT(texts(seen()),
              ElementsAre("1 1", "2 -", "3 2", "4 -", "5 ?", "6 -", "7 4", "8 -", "9 5", "10 -"));
  for (const Time tag : {0ms, 100ms, 300ms, 400ms})
    expect_lags(between(seen(), tag, tag), 30ms, 30ms + 2 * hop);
  for (const Time tag : {50ms, 150ms, 250ms, 350ms, 450ms})
    expect_lags(between(seen(), tag, tag), 0ms, 2 * hop);
  expect_lags(between(seen(), 200ms, 200ms), 50ms, 50ms + hop);
  EXPECT_THAT(tardy_at("fusion"), ElementsAre("200ms"));
  std::vector<Duration> chosen;
  for (const auto& change : records_of<history::MaxwaitChange>("fusion")) chosen.push_back(change.maxwait);
  EXPECT_THAT(chosen, ElementsAre(0ms, 50ms, 0ms, 50ms, 0ms, 50ms, 0ms, 50ms, 0ms, 50ms));
  EXPECT_THAT(status_of("fusion").quarantined, IsEmpty());
}

// Request and reply.
TEST_P(Pattern, ARequestGoesAtOnceAndADeadWorkerIsAbsentAfterItsWait) {
  sim::Cluster& cluster = launch(hub_and_workers("100ms"));
  cluster.run_until(150ms);
  cluster.kill(2);
  cluster.run_until(350ms);
  cluster.start(2);
  cluster.run_until(390ms);
  finish(400ms);
  EXPECT_THAT(lines(seen()), ElementsAre(all_answers[0], "200ms: 12 22 32 ?", all_answers[2]));
  expect_lags(between(seen(), 0ms, 0ms), 0ms, 3 * hop);
  expect_lags(between(seen(), 200ms, 200ms), 100ms, 100ms + hop);
  EXPECT_EQ(lines(seen("requests")), counting(3, 200ms));
  expect_lags(seen("requests"), 0ms, 2 * hop);
  EXPECT_THAT(tardy_at("hub"), ElementsAre("200ms"));
}

TEST_P(Pattern, AHubThatWaitsForeverWaitsForADeadWorker) {
  sim::Cluster& cluster = launch(hub_and_workers("forever"));
  cluster.run_until(150ms);
  cluster.kill(2);
  cluster.run_until(5s);
  EXPECT_THAT(lines(seen()), ElementsAre(all_answers[0]));
  EXPECT_EQ(lines(seen("requests")), counting(2, 200ms));
  expect_lags(seen("requests"), 0ms, 2 * hop);
  EXPECT_THAT(waits_of("hub"), ElementsAre("hub holds 200ms, waiting for worker[3].out"));
  cluster.start(2);
  finish(6s);
  EXPECT_EQ(lines(between(seen(), 0ms, 400ms)), all_answers);
  EXPECT_EQ(lines(seen()).back(), "6s: 41 51 61 71");
}

// Optimistic, with correction.
TEST_P(Pattern, AnEstimateAnswersIn30msAndIsCorrectedByTheExactBalance) {
  sim::Cluster& cluster = launch(estimate_and_balance("10s"));
  cluster.run_until(50ms);
  cluster.set_lag("far", 2s);
  finish(11s);
  EXPECT_EQ(lines(seen("balances")), exact_balances);
  EXPECT_THAT(texts(between(seen(), 0ms, 300ms)), ElementsAre("101", "103", "106", "106"));
  EXPECT_THAT(texts(between(seen(), 9900ms, 10300ms)), ElementsAre("106", "106", "306", "606", "606"));
  EXPECT_EQ(seen().size(), 111U);
  expect_lags(seen(), 0ms, 30ms + hop);
  EXPECT_THAT(tardy_at("estimate"), ElementsAre("100ms", "200ms"));
}

}  // namespace
}  // namespace tw::cases
