// The patterns of patterns_test.cpp, on real nodes.

#include "cases/processes.hpp"

namespace tw::cases {
namespace {

using testing::Each;
using testing::IsEmpty;

class ProcessPattern : public Processes {};

TEST_F(ProcessPattern, ADoorNeverOpensBeforeTheSlowCamerasVerdict) {
  prepare(door);
  run_nodes({0, 1});
  await_status("door holds 0s, waiting for camera");
  EXPECT_THAT(seen(), IsEmpty());
  run_node(2);
  first(door_lines.size());
  finish();
  EXPECT_EQ(lines(seen()), door_lines);
}

TEST_F(ProcessPattern, ReplicasOfSporadicTellersAgreeAtEveryTag) {
  copies_ = 3;
  prepare(replicas);
  run_all();
  first(replica_lines.size(), "probe[0]");
  finish();
  EXPECT_EQ(lines(seen("probe[0]")), replica_lines);
  EXPECT_EQ(lines(seen("probe[1]")), replica_lines);
}

TEST_F(ProcessPattern, ADelayedMessageIsProcessedAtItsDelayedTag) {
  prepare(delayed_actuator("1s"), 2);
  run_nodes({1, 0});
  const Sightings ticks = first(5);
  finish();
  const auto tardy = tardy_from("sensor", "actuator");
  for (int n = 0; n < 5; ++n) {
    EXPECT_EQ(ticks[n].tag, Tag{1s + n * 100ms});
    expect_present_or_tardy(ticks[n], 0, n + 1, tardy);
  }
}

TEST_F(ProcessPattern, EachLateMessageIsReportedWhenTheDelayIsTooShort) {
  prepare(delayed_actuator("5ms"), 2);
  run_node(0);
  EXPECT_THAT(texts(first(5)), Each("?"));
  run_node(1);
  first(1, "reports");
  await("five reports", [&] { return std::ranges::count(seen("reports").back().text, ';') >= 5; });
  finish();
  EXPECT_EQ(seen("reports").back().text, missed_with_5ms);
}

TEST_F(ProcessPattern, AMessageASecondLateIsNotTardyAtAReceiverWithNoEvents) {
  prepare(one_link("params.last = 5", R"(type = "Collector", maxwait = "0ms")"), 2);
  run_node(0);
  nodes_[0]->await_text("leads shard");
  std::this_thread::sleep_for(1s);
  run_node(1);
  EXPECT_GE(first(5).front().lag, 1s);
  finish();
  EXPECT_EQ(lines(seen()), counting(5, 100ms));
  EXPECT_THAT(records_of("receiver", "tardy"), IsEmpty());
}

TEST_F(ProcessPattern, AMissingHeartbeatIsNoticed) {
  prepare(one_link("params.unit = 1", R"(type = "Monitor", maxwait = "30ms")"), 2);
  run_all();
  await("a heartbeat", [&] { return !seen().empty() && seen().back().text != "?"; });
  kill_node(1);
  const std::size_t before = seen().size();
  await("a missing heartbeat", [&] { return seen().size() > before && seen().back().text == "?"; });
  run_node(1);
  finish();
  const auto tardy = tardy_from("source", "receiver");
  int beat = 0;
  for (const Sighting& tick : seen()) {
    EXPECT_EQ(tick.tag, Tag{beat * 100ms});
    expect_present_or_tardy(tick, 0, ++beat, tardy);
  }
}

TEST_F(ProcessPattern, EachTagUsesTheMaxwaitThenInForceAlsoInReplay) {
  // Against a camera that is down, a wait of an hour holds a tag and a wait of nothing does not.
  prepare(lidar_and_camera(
      R"(type = "Fusion", params.frame_wait = "1h", maxwait = "0ms", maxwait_range = ["0ms", "1h"])"));
  run_nodes({0, 1});
  EXPECT_EQ(lines(first(2)), (Lines{"0s: 1 ?", "50ms: 2 -"}));
  await_status("fusion holds 100ms, waiting for camera");
  kill_node(0);
  run_node(0);
  await_status("fusion holds 100ms, waiting for camera");
  run_node(2);
  EXPECT_EQ(lines(first(3)).back(), "100ms: 3 2");
  finish();
  EXPECT_EQ(tardy_from("camera", "fusion")(0ms), 1);
  test::Program& replay = start({"replay", "tagwarden-data", "--module", module_});
  EXPECT_EQ(replay.exit_code(), 0) << replay.out();
}

TEST_F(ProcessPattern, ADeadWorkerIsAbsentAfterItsWait) {
  prepare(hub_and_workers("100ms"));
  run_nodes({0, 1});
  EXPECT_THAT(texts(first(3)), Each(testing::EndsWith(" ?")));
  run_node(2);
  await("every answer", [&] { return seen().back().text.find('?') == std::string::npos; });
  finish();
  for (int worker = 0; worker < 4; ++worker) {
    const auto tardy = tardy_from(fmt::format("worker[{}]", worker), "hub");
    int request = 0;
    for (const Sighting& round : seen())
      expect_present_or_tardy(round, worker, ++request + 10 * (worker + 1), tardy);
  }
}

TEST_F(ProcessPattern, AHubThatWaitsForeverWaitsForADeadWorker) {
  prepare(hub_and_workers("forever"));
  run_nodes({0, 1});
  await_status("hub holds 0s, waiting for worker[3]");
  EXPECT_EQ(lines(first(1, "requests")), counting(1, 200ms));
  EXPECT_THAT(seen(), IsEmpty());
  run_node(2);
  EXPECT_EQ(lines(first(3)), all_answers);
  finish();
}

TEST_F(ProcessPattern, AnEstimateAnswersWithoutATellerAndTheBalanceIsExact) {
  prepare(estimate_and_balance("1s"));
  run_nodes({0, 1});
  for (const Sighting& estimate : first(3))
    EXPECT_LE(std::stoi(estimate.text), 6) << "the near teller's at most";
  EXPECT_THAT(seen("balances"), IsEmpty());
  run_node(2);
  EXPECT_EQ(lines(first(3, "balances")), exact_balances);
  const Sighting corrected = first(13).back();
  finish();
  EXPECT_EQ(corrected.tag, Tag{1200ms});
  EXPECT_EQ(corrected.text == "606", tardy_from("account", "estimate")(1200ms) == 0) << corrected.text;
}

}  // namespace
}  // namespace tw::cases
