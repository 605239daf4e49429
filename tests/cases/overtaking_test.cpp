// After an outage, fresh messages overtake those that are sure to be tardy.

#include "cases/simulation.hpp"
#include "link/messages.hpp"
#include "shard/worker/envelope.hpp"

namespace tw::cases {
namespace {

using testing::HasSubstr;
using testing::IsEmpty;

/// The sensor sends 1, 2, 3... every 10 ms. The actuator goes on without it, and reports what came tardy.
std::string sensor_and_actuator(std::string_view more = "", std::string_view more_connections = "") {
  return fmt::format(R"(
    federate.sensor = {{ type = "Source", pin = 1, timers.tick.period = "10ms" }}
    federate.actuator = {{ type = "Actuator", pin = 0, maxwait = "5ms", timers.tick.period = "10ms" }}
    federate.probe = {{ type = "Probe", pin = 0 }}
    federate.reports = {{ type = "Probe", pin = 0 }}
    {}
    connect = [{{ from = "sensor", to = "actuator" }}, {{ from = "actuator.view", to = "probe" }},
               {{ from = "actuator.late", to = "reports" }}, {}]
  )",
                     more, more_connections);
}

class Overtaking : public Simulation {
 protected:
  /// Both ends still reach the third node, so both go on committing.
  void cut_link() {
    cluster_->fabric.cut(0, 1);
    cluster_->fabric.cut(1, 0);
  }

  void cut_off_sensor(Duration outage) {
    cut_link();
    cluster_->run_for(outage);
    cluster_->heal();
  }

  /// Runs until the first portion of overtaken messages is on its way, and cuts the sensor off behind it.
  void interrupt_repayment() {
    bool repaying = false;
    cluster_->wiretap = [&](ByteView frame) {
      if (shard::Envelope::unpack(frame).kind == shard::Envelope::Kind::parcel)
        repaying |= link::unpack_parcel(frame).repays;
    };
    for (const Time limit = cluster_->now() + 2s; !repaying && cluster_->now() < limit;)
      cluster_->run_for(50us);
    cluster_->wiretap = nullptr;
    cluster_->run_for(300us);
    cut_link();
    EXPECT_TRUE(repaying);
  }

  /// Each of the sensor's numbers was either shown at its tag or reported as tardy, and only once.
  void expect_each_once(int last) {
    std::multiset<int> numbers;
    for (const std::string& text : texts(seen())) {
      if (std::isdigit(text.front()) != 0) numbers.insert(std::stoi(text));
    }
    std::istringstream report{seen("reports").back().text};
    for (std::string one; std::getline(report, one, ';');) numbers.insert(std::stoi(one));
    ASSERT_EQ(numbers.size(), last);
    int expected = 0;
    for (const int number : numbers) ASSERT_EQ(number, ++expected);
  }

  /// When the federate's shard logged each arrival, by its channel and the time of its tag.
  std::map<std::pair<Channel, Time>, std::size_t> arrival_order(std::string_view federate) {
    std::map<std::pair<Channel, Time>, std::size_t> order;
    for (const auto& arrive : cluster_->records<history::Arrive>(cluster_->find(federate).shard))
      order.try_emplace({arrive.channel, arrive.tag.time}, order.size());
    return order;
  }

  Channel input_of(std::string_view federate) {
    const Placement place = cluster_->find(federate);
    return cluster_->plan().shards[place.shard].federates[place.federate].inputs.front().channel;
  }

  std::vector<history::Overtaken> changes() {
    return cluster_->records<history::Overtaken>(cluster_->find("actuator").shard);
  }
};
INSTANTIATE_TEST_SUITE_P(Simulated, Overtaking, testing::Values(1U, 3U), name_by_copies);

TEST_P(Overtaking, FreshMessagesComeFirstAndEachOldOneIsTardyOnce) {
  launch(sensor_and_actuator()).run_until(505ms);
  cut_off_sensor(3s);
  // The handler's actions must not contradict what the actuator has promised since.
  finish(5s);
  const auto order = arrival_order("actuator");
  const Channel input = input_of("actuator");
  std::vector<std::size_t> fresh;
  for (Time tag = 3400ms; tag <= 4s; tag += 10ms) fresh.push_back(order.at({input, tag}));
  EXPECT_LT(std::ranges::min(fresh), order.at({input, 1s}));
  EXPECT_THAT(records_of<history::Quarantine>("actuator"), IsEmpty());
  expect_each_once(501);
}

TEST_P(Overtaking, ASenderThatCatchesUpLeavesItsStaleTicksForLater) {
  launch(sensor_and_actuator(R"(
    federate.others = { type = "Source", count = 100, pin = 1, maxwait = "5ms", timers.tick.period = "1ms" })"))
      .run_until(505ms);
  cluster_->host(1).pause();
  cluster_->run_for(3s);
  cluster_->host(1).resume();
  finish(4s);
  EXPECT_FALSE(changes().empty());
  expect_each_once(401);
}

// A batch can be overtaken only if all of it is stale, so no source may run ahead of the others.
TEST_P(Overtaking, ANewLeaderRunsTheTicksOfAnOutageInOrder) {
  launch(sensor_and_actuator(R"(
    federate.slow = { type = "Source", pin = 1, maxwait = "5ms", timers.tick.period = "40ms" })"))
      .run_until(505ms);
  cluster_->host(1).kill();
  cluster_->run_for(2s);
  cluster_->start(1);
  finish(4s);
  ASSERT_EQ(cluster_->find("slow").shard, cluster_->find("sensor").shard);
  const auto steps = cluster_->records<history::Step>(cluster_->find("sensor").shard);
  EXPECT_TRUE(std::ranges::is_sorted(steps, {}, &history::Step::tag));
  expect_each_once(401);
}

TEST_P(Overtaking, AShortOutageKeepsTheOrder) {
  launch(sensor_and_actuator()).run_until(505ms);
  cluster_->host(1).pause();
  cluster_->run_for(30ms);
  cluster_->host(1).resume();
  finish(1s);
  EXPECT_THAT(changes(), IsEmpty());
  expect_each_once(101);
}

TEST_P(Overtaking, AReaderThatWaitsForeverGetsItsPartOfTheLinkInOrder) {
  launch(sensor_and_actuator(R"(
    federate.meter = { type = "Source", pin = 1, timers.tick.period = "10ms" }
    federate.bills = { type = "Collector", pin = 0 }
    federate.ledger = { type = "Probe", pin = 0 }
    budget.billed = { federates = "ledger", within = "100ms" })",
                             R"({ from = "meter", to = "bills" }, { from = "bills", to = "ledger" })"))
      .run_until(505ms);
  ASSERT_EQ(cluster_->find("meter").shard, cluster_->find("sensor").shard);
  ASSERT_EQ(cluster_->find("bills").shard, cluster_->find("actuator").shard);
  cut_off_sensor(3s);
  finish(5s);
  EXPECT_FALSE(changes().empty());
  EXPECT_EQ(lines(seen("ledger")), counting(501, 10ms));
  expect_each_once(501);
}

TEST_P(Overtaking, ItsRangesOutliveSnapshotsTrimmingAndALossOfPowerAtBothEnds) {
  sim::Cluster& cluster = create(sensor_and_actuator(R"(retention.replay_window = "0ms")"));
  cluster.options.snapshot_interval = 50ms;
  cluster.start_all();
  cluster.run_until(505ms);
  cut_off_sensor(5s);
  interrupt_repayment();
  cluster.run_for(4s);
  const ShardId shard = cluster.find("actuator").shard;
  EXPECT_THAT(changes(), IsEmpty()) << "only checkpoints should be left to tell of the range";
  EXPECT_EQ(cluster.records<history::Checkpoint>(shard).back().overtaken.size(), 1U);
  for (NodeId node = 0; node < 3; ++node) cluster.lose_power(node);
  cluster.heal();
  cluster.start_all();
  finish(12s);
  expect_each_once(1201);
}

TEST_P(Overtaking, ASecondOutageAddsARangeOfItsOwn) {
  launch(sensor_and_actuator()).run_until(505ms);
  cut_off_sensor(5s);
  interrupt_repayment();
  cut_off_sensor(1s);
  finish(8s);
  expect_each_once(801);
  EXPECT_TRUE(std::ranges::any_of(changes(), [](const auto& change) { return change.ranges.size() == 2; }));
}

class OvertakingOnOneDisk : public Overtaking {};
INSTANTIATE_TEST_SUITE_P(Simulated, OvertakingOnOneDisk, testing::Values(1U), name_by_copies);

TEST_P(OvertakingOnOneDisk, AReceiverThatHasForgottenARepaymentStopsAndNamesIt) {
  sim::Cluster& cluster = launch(sensor_and_actuator("params.last = 300"));
  cluster.run_until(505ms);
  cut_off_sensor(4s);
  interrupt_repayment();
  cluster.run_for(100ms);
  cluster.kill(0);
  const sim::Volumes old = cluster.host(0).back_up();
  cluster.heal();
  cluster.start(0);
  cluster.run_for(2s);
  cluster.kill(0);
  cluster.host(0).put_back(old);
  cluster.start(0);
  cluster.run_for(2s);
  ASSERT_EQ(cluster.happenings.halts.size(), 1U);
  EXPECT_THAT(cluster.happenings.halts.front().text, HasSubstr("no longer has their messages"));
}

}  // namespace
}  // namespace tw::cases
