// Faults that users of other systems have reported, in simulated time. Each comment credits the report.
// A receiver that returns with an old disk (aeron 1533) is in recovery/retention_test.cpp.

#include "cases/simulation.hpp"

namespace tw::cases {
namespace {

using testing::Each;
using testing::ElementsAre;
using testing::IsEmpty;

class FieldFault : public Simulation {};
INSTANTIATE_TEST_SUITE_P(Simulated, FieldFault, testing::Values(1U, 3U), name_by_copies);

// lingua-franca 1168
TEST_P(FieldFault, WithNoHandlerEachLateMessageIsStillRecordedWithBothTags) {
  sim::Cluster& cluster = launch(one_link("params.last = 4", R"(type = "Monitor", maxwait = "0ms")"));
  cluster.fabric.set_weather(1, 0, {.delay = 20ms});
  finish(300ms);
  EXPECT_THAT(lines(seen()), ElementsAre("0s: ?", "100ms: ?", "200ms: ?", "300ms: ?"));
  expect_lags(seen(), 0ms, hop);
  EXPECT_THAT(tardy_at("receiver"), ElementsAre("0s", "100ms", "200ms", "300ms"));
  for (const auto& tardy : records_of<history::Tardy>("receiver")) {
    EXPECT_GE(tardy.delivered, tardy.intended);
    EXPECT_LE(tardy.delivered, tardy.intended.after(20ms + hop));
  }
}

// reactor-c 598
TEST_P(FieldFault, ADelayedPromiseOfSilenceSaysNothingAboutALaterTag) {
  sim::Cluster& cluster =
      launch(one_link(R"(timers.tick.offset = "100ms", params.every = 2)",
                      R"(type = "Monitor", timers.tick.offset = "100ms", maxwait = "50ms")"));
  cluster.set_lag("source", 110ms);
  cluster.run_until(220ms);
  EXPECT_THAT(waits_of("receiver"), ElementsAre("receiver holds 200ms, waiting for source.out"));
  cluster.set_lag("source", 30ms);
  finish(250ms);
  EXPECT_THAT(lines(seen()), ElementsAre("100ms: ?", "200ms: 2"));
  expect_lags(between(seen(), 200ms, 200ms), 30ms, 30ms + 2 * hop);
  EXPECT_THAT(tardy_at("receiver"), IsEmpty());
}

// lingua-franca 2626
TEST_P(FieldFault, TheFirstTagHasEveryValueInAnyLaunchOrder) {
  std::array<NodeId, 4> order{0, 1, 2, 3};
  do {
    SCOPED_TRACE(testing::PrintToString(order));
    sim::Cluster& cluster = create(four_sources, 4);
    for (const NodeId node : order) {
      cluster.run_until(node == order.back() ? 2s : cluster.now() + 30ms);
      cluster.start(node);
    }
    cluster.run_for(100ms);
    EXPECT_THAT(lines(seen()), ElementsAre("0s: 1 2 3 4"));
    expect_lags(seen(), 2s, 2100ms);
    finish(2200ms);
  } while (std::ranges::next_permutation(order).found);
}

// lingua-franca 2373
TEST_P(FieldFault, AStopInARequestLoopDoesNotSitOutTheLongWait) {
  sim::Cluster& cluster = launch(hub_and_workers("1000s", 3));
  cluster.run_until(400ms + 2 * hop);
  ASSERT_EQ(cluster.happenings.stop_requests.size(), 4U);
  const Tag stop{cluster.now() + 4 * hop};
  for (const ShardSpec& shard : cluster.plan().shards) cluster.ask(shard.id, protocol::StopAt{stop});
  cluster.run_until(stop.time + 4 * hop);
  for (const char* federate : {"hub", "worker[0]", "worker[3]"}) {
    EXPECT_TRUE(status_of(federate).drained) << federate;
  }
  finish(stop.time);
  EXPECT_EQ(lines(seen()), all_answers);
}

// reactor-c 473
TEST_P(FieldFault, RepliesToWorkSentAtTheStopTagAreAllHandled) {
  sim::Cluster& cluster = launch(hub_and_workers("forever"));
  for (int worker = 0; worker < 4; ++worker) cluster.set_lag(fmt::format("worker[{}]", worker), 50ms);
  finish(400ms);
  EXPECT_EQ(lines(seen()), all_answers);
  expect_lags(seen(), 50ms, 50ms + 2 * hop);
}

const std::string short_stream =
    one_link(R"(timers.tick.period = "4ms", params.last = 3)",
             R"(type = "Monitor", timers.tick = { offset = "10ms", period = "10ms" })");

// reactor-c 477
TEST_P(FieldFault, ASinkThatWaitsForeverEndsWithItsSourcesStream) {
  launch(short_stream);
  finish(10ms);
  EXPECT_THAT(lines(seen()), ElementsAre("0s: 1", "4ms: 2", "8ms: 3", "10ms: -"));
  expect_lags(seen(), 0ms, 2 * hop);
}

TEST_P(FieldFault, AnEndOfStreamOutlivesItsSource) {
  sim::Cluster& cluster = launch(short_stream);
  cluster.run_until(11ms);
  cluster.kill(1);
  cluster.run_until(35ms);
  EXPECT_THAT(lines(between(seen(), 10ms, 1s)), ElementsAre("10ms: -", "20ms: -", "30ms: -"));
  cluster.start(1);
  finish(1s);
}

TEST_P(FieldFault, AKilledSourceIsNotTakenForAnEndOfStream) {
  sim::Cluster& cluster = launch(short_stream);
  cluster.run_until(7ms);
  cluster.kill(1);
  EXPECT_FALSE(cluster.stop_at({10ms}));
  EXPECT_EQ(lines(seen()), counting(2, 4ms));
  EXPECT_THAT(waits_of("receiver"), ElementsAre("receiver holds 10ms, waiting for source.out"));
  cluster.start(1);
  finish(10ms);
  EXPECT_THAT(lines(seen()), ElementsAre("0s: 1", "4ms: 2", "8ms: 3", "10ms: -"));
}

// lingua-franca 1191
constexpr std::string_view guard_and_billing = R"(
    federate.sensor = { type = "Source", pin = 1 }
    federate.guard = { type = "Monitor", pin = 0, maxwait = "20ms" }
    federate.billing = { type = "Monitor", pin = 0, complete = true }
    federate.probe = { type = "Probe", pin = 0 }
    federate.bills = { type = "Probe", pin = 0 }
    connect = [{ from = "sensor", to = "guard" }, { from = "sensor", to = "billing" },
               { from = "guard", to = "probe" }, { from = "billing", to = "bills" }]
  )";

TEST_P(FieldFault, ADeadSensorHoldsBillingButNotTheFederateWithABound) {
  sim::Cluster& cluster = launch(guard_and_billing);
  cluster.run_until(950ms);
  cluster.kill(1);
  cluster.run_until(5950ms);
  EXPECT_EQ(lines(seen("bills")), counting(10, 100ms));
  EXPECT_THAT(waits_of("billing"), ElementsAre("billing holds 1s, waiting for sensor.out"));
  cluster.start(1);
  finish(7s);
  EXPECT_EQ(lines(seen("bills")), counting(71, 100ms));
  expect_lags(between(seen("bills"), 6100ms, 7s), 0ms, 2 * hop);
  EXPECT_EQ(seen().size(), 71U);
  expect_lags(seen(), 0ms, 20ms + 2 * hop);
  EXPECT_THAT(texts(between(seen(), 1s, 5900ms)), Each("?"));
  EXPECT_EQ(tardy_at("guard").size(), 50U);
}

TEST_P(FieldFault, ADeadSensorCostsTheGuardItsMaxwaitAndTwoCommits) {
  constexpr Duration sync = 500us;
  constexpr Duration crossing = 150us;
  sim::Cluster& cluster = create(guard_and_billing);
  cluster.fabric.weather = {.delay = crossing, .jitter = {}};
  for (NodeId node = 0; node < 3; ++node)
    cluster.host(node).fastest_sync = cluster.host(node).slowest_sync = sync;
  cluster.start_all();
  cluster.run_until(950ms);
  cluster.kill(1);
  cluster.run_until(5950ms);
  cluster.start(1);
  finish(7s);
  // The guard's shard commits, and then the probe's.
  const Duration commit = GetParam() == 1 ? sync : sync + 2 * crossing;
  expect_lags(between(seen(), 1s, 5900ms), 20ms + 2 * commit, 20ms + 2 * commit + 20us);
  expect_lags(seen(), 0ms, 20ms + 2 * commit + 20us);
}

// reactor-c 274
TEST_P(FieldFault, ALoneMessageOnAnIdleLinkIsNotHeldForABatch) {
  constexpr Duration sync = 200us;
  constexpr Duration crossing = 1ms;
  sim::Cluster& cluster = create(one_link(R"(timers.tick.period = "50ms")", R"(type = "Collector")"));
  cluster.fabric.weather = {.delay = crossing, .jitter = {}};
  for (NodeId node = 0; node < 3; ++node)
    cluster.host(node).fastest_sync = cluster.host(node).slowest_sync = sync;
  cluster.start_all();
  finish(2s);
  EXPECT_EQ(lines(seen()), counting(41, 50ms));
  const Duration commit = GetParam() == 1 ? sync : sync + 2 * crossing;
  // Each of the two commits may find its disk busy with one earlier sync.
  expect_lags(seen(), crossing + 2 * commit, crossing + 2 * (commit + sync));
}

// flink 29152
TEST_P(FieldFault, APausedReceiverReadsFirstAndBlamesItself) {
  sim::Cluster& cluster =
      launch(one_link(R"(timers.tick.period = "10ms")",
                      R"(type = "Monitor", timers.tick.period = "10ms", maxwait = "20ms")"));
  cluster.run_until(505ms);
  cluster.host(0).pause();
  cluster.run_for(300ms);
  cluster.host(0).resume();
  finish(1s);
  EXPECT_EQ(lines(seen()), counting(101, 10ms));
  expect_lags(between(seen(), 510ms, 510ms), 295ms, 295ms + 2 * hop);
  expect_lags(between(seen(), 810ms, 1s), 0ms, 2 * hop);
  EXPECT_THAT(records_of<history::Timeout>("receiver"), IsEmpty());
  const auto overruns = records_of<history::Overrun>("receiver");
  ASSERT_FALSE(overruns.empty());
  EXPECT_EQ(overruns.front().tag, Tag{510ms});
  EXPECT_THAT(overruns, Each(testing::Field(&history::Overrun::cause, history::OverrunCause::frozen)));
}

// ros_comm 1059
TEST_P(FieldFault, OnlyTheInputThatNeverSentIsNamedAsNeverHeardFrom) {
  sim::Cluster& cluster = create(lidar_and_camera(R"(type = "Collector")"));
  for (const NodeId node : {0U, 1U}) {
    for (auto& [shard, volume] : cluster.host(node).volumes()) volume.origin = replication::Origin::vouched;
    cluster.start(node);
  }
  cluster.run_until(3s);
  EXPECT_THAT(seen(), IsEmpty());
  EXPECT_THAT(waits_of("fusion"), ElementsAre("fusion holds 0s, waiting for camera.out (never heard from)"));
  cluster.start(2);
  finish(4s);
  EXPECT_EQ(seen().size(), 81U);
}

// message_filters 82
TEST_P(FieldFault, OneLateFrameIsTardyOnceAndHoldsUpNoLidarOnlyTick) {
  sim::Cluster& cluster = launch(lidar_and_camera(R"(type = "Collector", maxwait = "30ms")"));
  cluster.run_until(90ms);
  cluster.set_lag("camera", 100ms);
  cluster.run_until(201ms);
  cluster.set_lag("camera", 0ms);
  finish(300ms);
  EXPECT_THAT(texts(seen()), ElementsAre("1 1", "2 -", "3 ?", "4 -", "5 3", "6 -", "7 4"));
  expect_lags(between(seen(), 100ms, 100ms), 30ms, 30ms + hop);
  for (const Time tag : {50ms, 150ms, 250ms}) expect_lags(between(seen(), tag, tag), 0ms, 2 * hop);
  EXPECT_THAT(tardy_at("fusion"), ElementsAre("100ms"));
}

}  // namespace
}  // namespace tw::cases
