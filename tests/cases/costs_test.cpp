// Reported faults in which the answers were right, but traffic or memory grew without bound.

#include <malloc.h>

#include "cases/simulation.hpp"
#include "link/messages.hpp"

namespace tw::cases {
namespace {

using testing::HasSubstr;

class Cost : public Simulation {
 protected:
  std::uint64_t control_bytes() {
    std::uint64_t total = 0;
    for (NodeId node = 0; node < 3; ++node) total += cluster_->host(node).counters().progress_bytes;
    return total;
  }

  /// For 20 rallies, each of three returns.
  std::uint64_t control_bytes_of_rallies(Duration period) {
    launch(fmt::format(R"(
      federate.player = {{ type = "Player", pin = 0, timers.tick.period = "{}" }}
      federate.wall = {{ type = "Worker", pin = 1, params.add = 1 }}
      federate.probe = {{ type = "Probe", pin = 0 }}
      connect = [{{ from = "player.out", to = "wall" }}, {{ from = "wall", to = "player", microstep = true }},
                 {{ from = "player.view", to = "probe" }}]
    )",
                       to_text(period)));
    finish(20 * period);
    Lines expected;
    for (int rally = 0; rally < 20; ++rally) {
      for (std::uint32_t step = 1; step <= 3; ++step) {
        expected.push_back(line({rally * period, step}, std::to_string(step + 1)));
      }
    }
    EXPECT_EQ(lines(seen()), expected);
    for (const Sighting& step : seen()) expect_lags({step}, 0ms, step.tag.microstep * 4 * hop);
    return control_bytes();
  }

  /// For 200 ticks, at each of which one source in a hundred sends to every receiver.
  std::uint64_t control_bytes_of_mesh(int sources, int receivers) {
    launch(fmt::format(R"(
      federate.source = {{ type = "Source", count = {}, pin = 1, timers.tick.period = "10ms", params.every = 100 }}
      federate.receiver = {{ type = "Account", count = {}, pin = 0 }}
      federate.probe = {{ type = "Probe", pin = 0 }}
      connect = [{{ from = "source", to = "receiver", all_pairs = true }}, {{ from = "receiver.view", to = "probe" }}]
    )",
                       sources, receivers));
    finish(1990ms);
    Lines expected;
    for (int tick = 1, balance = 0; tick <= 200; ++tick) {
      const int before = balance;
      for (int source = 0; source < sources; ++source) balance += (tick + source) % 100 == 0 ? tick : 0;
      if (balance == before) continue;
      expected.insert(expected.end(), receivers, line({(tick - 1) * 10ms}, std::to_string(balance)));
    }
    EXPECT_EQ(lines(seen()), expected);
    expect_lags(seen(), 0ms, 2 * hop);
    return control_bytes();
  }
};
INSTANTIATE_TEST_SUITE_P(Simulated, Cost, testing::Values(1U, 3U), name_by_copies);

// HELICS 2574
TEST_P(Cost, ALoopWithAMicrostepDoesNotCreepTowardsItsNextTick) {
  constexpr std::uint64_t steps = 60;
  const std::uint64_t busy = control_bytes_of_rallies(100ms);
  EXPECT_LT(busy / steps, 400U) << "a handful of frames for a step";
  // Ten times as long between the same steps adds only the links' keepalives, and the clocks' beacons of that
  // time.
  constexpr std::uint64_t more_keepalives = 20 * (1s - 100ms) / link::keepalive;
  EXPECT_LT(control_bytes_of_rallies(1s), busy + more_keepalives * 210);
}

// timely-dataflow 190
TEST_P(Cost, ControlTrafficGrowsWithLinksAndNotWithEdges) {
  const std::uint64_t one_edge = control_bytes_of_mesh(1, 1);
  EXPECT_LT(control_bytes_of_mesh(200, 100), 2 * one_edge);
}

/// A source that sends 100 messages a second to a receiver that is down.
class Backlog : public Simulation {
 protected:
  sim::Cluster& begin_outage() {
    sim::Cluster& cluster = create("retention.replay_window = '1s'\n" +
                                   one_link(R"(timers.tick.period = "10ms")", R"(type = "Collector")"));
    // A log takes memory for each segment, so they grow as they do on a real node.
    cluster.host(1).log_options.max_segment_bytes = storage::LogOptions{}.max_segment_bytes;
    cluster.start_all();
    cluster.run_until(1s);
    cluster.kill(0);
    return cluster;
  }

  /// What the heap gets back when the source's process ends. Its simulated disk stays.
  std::int64_t memory_freed_by_killing_the_source() {
    const auto in_use = [] {
      return static_cast<std::int64_t>(::mallinfo2().uordblks + ::mallinfo2().hblkhd);
    };
    const std::int64_t before = in_use();
    cluster_->kill(1);
    return before - in_use();
  }
};
INSTANTIATE_TEST_SUITE_P(Simulated, Backlog, testing::Values(1U), name_by_copies);

// HELICS 2794
TEST_P(Backlog, TenMinutesOfItWaitOnDiskAndAreReclaimed) {
  begin_outage().run_until(1min);
  const std::int64_t after_a_minute = memory_freed_by_killing_the_source();

  sim::Cluster& cluster = begin_outage();
  cluster.run_until(10min);
  const std::uint64_t backlog = status_of("source").stored_bytes;
  const std::int64_t after_ten = memory_freed_by_killing_the_source();
  EXPECT_LE(after_ten, 2 * after_a_minute);
  EXPECT_GT(backlog, 60'000 * sizeof(std::int64_t));

  cluster.start_all();
  cluster.run_for(20s);
  EXPECT_LT(status_of("source").stored_bytes, backlog / 20);
  finish(621s);
  EXPECT_EQ(lines(seen()), counting(62'101, 10ms));
  expect_lags(between(seen(), 620s, 621s), 0ms, 2 * hop);
}

TEST_P(Backlog, AFullDiskIsReportedAndLosesNothing) {
  sim::Cluster& cluster = begin_outage();
  storage::SimDisk& disk = cluster.host(1).volumes().at(cluster.find("source").shard).disk;
  disk.set_capacity(disk.used_bytes() + 20'000);
  cluster.run_until(30s);
  ASSERT_FALSE(cluster.happenings.warnings.empty());
  EXPECT_THAT(cluster.happenings.warnings.back().text, HasSubstr("full"));
  EXPECT_EQ(cluster.happenings.warnings.back().node, 1U);

  cluster.start(0);
  cluster.run_until(35s);
  const auto saved = static_cast<int>(seen().size());
  EXPECT_GT(saved, 200) << "what was saved during the outage is delivered while the disk is still full";
  EXPECT_EQ(lines(seen()), counting(saved, 10ms));
  disk.set_capacity(storage::SimDisk::unlimited);
  finish(40s);
  EXPECT_EQ(lines(seen()), counting(4001, 10ms));
}

}  // namespace
}  // namespace tw::cases
