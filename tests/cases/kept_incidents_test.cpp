#include "audit/kept_incidents.hpp"
#include "cases/lateness.hpp"

namespace tw::cases {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::Field;
using testing::HasSubstr;

/// A source on node 0 feeds a stage on node 1, and the logs are trimmed at once.
class KeptIncidents : public Lateness {
 protected:
  void start(const std::string& retention = "", const std::string& period = "20ms") {
    create(fmt::format(R"(
      retention.replay_window = "0s"
      {0}
      federate.source = {{ type = "Source", pin = 0, timers.tick.period = "{1}" }}
      federate.stage = {{ type = "Stage", pin = 1, maxwait = "15ms", timers.tick.period = "{1}" }}
      connect = [{{ from = "source", to = "stage" }}]
    )",
                       retention, period),
           3)
        .start_all();
    cluster_->run_until(1s);
  }

  /// Returns its records, while the log still has them.
  std::vector<Json> storm() {
    pause(0, 300ms);
    cluster_->run_for(100ms);
    return records({1});
  }

  std::vector<storage::Entry> entries(const ShardSpec& shard, const std::set<NodeId>& nodes) {
    std::vector<WorkerAddress> copies = shard.copies;
    std::erase_if(copies, [&](WorkerAddress copy) { return !nodes.contains(copy.node); });
    return cluster_->kept_incidents(shard.id, copies);
  }

  /// The timeouts and tardy messages on those nodes' disks.
  std::vector<Json> records(const std::set<NodeId>& nodes) {
    const audit::Graph graph{cluster_->plan()};
    const audit::Listing::Filter filter{{"timeout", "tardy"}, std::vector<bool>(graph.size(), true)};
    std::vector<Json> lines;
    audit::Listing listing{graph, stage(), filter, [&](const Json& line) { lines.push_back(line); }};
    for (const storage::Entry& entry : entries(stage(), nodes)) listing.feed(entry);
    return lines;
  }

  Lines causes(const std::set<NodeId>& nodes) {
    const audit::Graph graph{cluster_->plan()};
    std::vector<report::Tally> tallies;
    for (const ShardSpec& shard : cluster_->plan().shards) {
      report::TallyReader reader{graph, shard};
      for (const storage::Entry& entry : entries(shard, nodes)) reader.feed(entry);
      tallies.push_back(reader.take());
    }
    Lines all;
    for (const report::Incident& incident : report::find_incidents(cluster_->plan(), tallies, Time::min()))
      all.push_back(fmt::format("node{}: {}", incident.node, incident.cause));
    return all;
  }

  std::string failure() {
    return std::get<protocol::ShardStatus>(cluster_->ask(stage().id, 1, protocol::GetStatus{}, 1s).value())
        .incident_failure;
  }

  void leave_free(std::uint64_t bytes) {
    storage::SimDisk& shared = cluster_->host(1).volumes().at(stage().id).disk;
    shared.set_capacity(shared.used_bytes() + bytes);
  }

  /// Leaves less free than a few times what earlier records take.
  void crowd_the_disk() {
    cluster_->set_lag("source", 50ms);
    cluster_->run_for(30s);
    cluster_->set_lag("source", 0ms);
    cluster_->run_for(30s);
    leave_free(1U << 20U);
  }

  void expect_a_storm_to_be_kept() {
    const std::vector<Json> storm = this->storm();
    ASSERT_GT(storm.size(), 20U);
    cluster_->run_for(30s);
    ASSERT_THAT(listed("timeout"), ElementsAre());
    EXPECT_TRUE(records({1}) == storm) << "records are lost";
  }

  const ShardSpec& stage() { return cluster_->plan().shards[cluster_->find("stage").shard]; }
  storage::SimDisk& disk(NodeId node) { return cluster_->host(node).volumes().at(stage().id).incidents; }
};
INSTANTIATE_TEST_SUITE_P(Simulated, KeptIncidents, testing::Values(1U, 3U), name_by_copies);

TEST_P(KeptIncidents, AStormOutlastsTheLogAndAPowerLoss) {
  start();
  const std::vector<Json> storm = this->storm();
  ASSERT_GT(storm.size(), 20U);
  cluster_->run_for(30s);
  ASSERT_THAT(listed("timeout"), ElementsAre());
  for (NodeId node = 0; node < 3; ++node) cluster_->lose_power(node);
  EXPECT_EQ(records({1}), storm);
  EXPECT_THAT(causes({0, 1}), ElementsAre("node0: stalled"));
}

TEST_P(KeptIncidents, AreKeptOnADiskThatIsFarSmallerThanTheirQuota) {
  start("retention.incident_quota = '64GiB'");
  leave_free(4U << 20U);
  expect_a_storm_to_be_kept();
}

TEST_P(KeptIncidents, AreKeptOnADiskWithNextToNoRoom) {
  start("retention.incident_quota = '64GiB'");
  crowd_the_disk();
  expect_a_storm_to_be_kept();
}

// Node 0 has room, and so has every record.
TEST_P(KeptIncidents, OnAFullDiskTheNewestAreKeptAndTheRestAreCounted) {
  start("", "2ms");
  leave_free(1U << 20U);
  disk(1).set_capacity(disk(1).used_bytes());
  cluster_->set_lag("source", 50ms);
  for (int restarts = 0; restarts < 3; ++restarts) {
    cluster_->run_for(15s);
    cluster_->lose_power(1);
    cluster_->start(1);
  }
  cluster_->run_for(5s);
  cluster_->set_lag("source", 0ms);
  cluster_->run_for(5s);
  EXPECT_EQ(failure(), "");

  audit::KeptIncidents kept;
  kept.add(storage::LogReader{disk(1)});
  ASSERT_EQ(kept.evicted().counts.size(), 1U);
  std::uint64_t tardy = kept.evicted().counts[0].tardy;
  EXPECT_GT(tardy, 1000U);
  EXPECT_THAT(kept.holes(), ElementsAre());
  std::optional<Tag> newest;
  kept.finish([&](const storage::Entry& entry) {
    ByteView records = *entry.payload;
    if (history::take_header(records).sealed <= kept.evicted().until) return;
    history::scan_records(records, [&](const history::Tardy& note) { ++tardy, newest = note.intended; });
  });
  ASSERT_GT(newest, Tag{50s});
  const auto has_kept = [&](const Json& line) { return line["kind"] == "tardy"; };
  if (GetParam() == 3) {
    EXPECT_EQ(tardy, std::ranges::count_if(records({0}), has_kept));
  }
}

TEST_P(KeptIncidents, ADiskThatIsTooFullForThemIsInTheStatusUntilThereIsRoom) {
  start();
  disk(1).set_capacity(0);
  cluster_->set_lag("source", 50ms);
  cluster_->run_for(200s);
  EXPECT_THAT(failure(), HasSubstr("until there is room"));
  disk(1).set_capacity(disk(1).used_bytes() + (4U << 20U));
  cluster_->run_for(2s);
  EXPECT_EQ(failure(), "");
}

TEST_P(KeptIncidents, NothingIsWrittenInCalm) {
  start();
  const std::uint64_t syncs = disk(1).syncs();
  cluster_->run_for(20s);
  EXPECT_EQ(disk(1).syncs(), syncs);
}

TEST_P(KeptIncidents, RecordsExpire) {
  start("retention.incidents = '20s'");
  const Json first = storm().at(0);
  for (int more = 0; more < 20; ++more) storm();
  EXPECT_EQ(records({1}).at(0), first);
  cluster_->run_for(20s);
  EXPECT_NE(records({1}).at(0), first);
}

TEST_P(KeptIncidents, AHostThatStartsWithAWrongDateDeletesNothing) {
  start();
  const Json first = storm().at(0);
  for (int more = 0; more < 20; ++more) storm();
  cluster_->run_for(3s);
  cluster_->kill(1);
  cluster_->isolate(1);
  cluster_->host(1).clock_offset = 30 * 24h;
  cluster_->start(1);
  cluster_->run_for(4s);
  EXPECT_EQ(records({1}).at(0), first);
}

TEST_P(KeptIncidents, EndlessLatenessStaysWithinTheQuota) {
  start("retention.incident_quota = '1MiB'", "2ms");
  const auto crowded_out_before = [&] {
    audit::KeptIncidents kept;
    kept.add(storage::LogReader{disk(1)});
    return kept.crowded_out_before(1U << 20U);
  };
  cluster_->set_lag("source", 50ms);
  cluster_->run_for(1s);
  EXPECT_EQ(crowded_out_before(), std::nullopt);
  for (int seconds = 0; seconds < 20; ++seconds) {
    cluster_->run_for(1s);
    ASSERT_LE(disk(1).used_bytes(), 1U << 20U);
  }
  EXPECT_GT(crowded_out_before(), 2s);
  EXPECT_THAT(cluster_->happenings.warnings,
              Contains(Field(&sim::Happenings::Entry::text, HasSubstr("retention.incident_quota"))));
  EXPECT_GT(disk(1).used_bytes(), 1U << 19U);
}

TEST_P(KeptIncidents, AFailingIncidentLogDoesNotStopTheShardOrItsTrimming) {
  start();
  disk(1).fail_syncs(true);
  storm();
  cluster_->run_for(10s);
  EXPECT_THAT(cluster_->happenings.warnings,
              Contains(Field(&sim::Happenings::Entry::text, HasSubstr("only for the replay window"))));
  EXPECT_THAT(listed("timeout"), ElementsAre());
  EXPECT_GT(storm().size(), 20U);
}

TEST_P(KeptIncidents, AFailedIncidentLogIsInTheStatusUntilARestart) {
  start();
  EXPECT_EQ(failure(), "");
  disk(1).fail_syncs(true);
  storm();
  cluster_->run_for(2s);
  disk(1).fail_syncs(false);
  cluster_->run_for(2s);
  EXPECT_NE(failure(), "");
  cluster_->kill(1);
  cluster_->start(1);
  cluster_->run_for(2s);
  EXPECT_EQ(failure(), "");
}

class CopiedIncidents : public KeptIncidents {};
INSTANTIATE_TEST_SUITE_P(Simulated, CopiedIncidents, testing::Values(3U), name_by_copies);

TEST_P(CopiedIncidents, TheKeeperKeepsUpWithAStormThatFillsSeveralPagesInOneSync) {
  start("retention.incident_quota = '1MiB'", "2ms");
  cluster_->kill(1);
  cluster_->host(1).log_options.max_segment_bytes = 1U << 18U;  // Tiny segments would each take a sync.
  cluster_->start(1);
  cluster_->run_for(1s);
  cluster_->set_lag("source", 50ms);
  cluster_->host(1).fastest_sync = cluster_->host(1).slowest_sync = 200ms;
  cluster_->run_for(20s);
  // Of 10,000 and more. The log cannot be trimmed past what the keeper has yet to write. It grows from one
  // trim to the next, so one reading says little.
  for (int reading = 0; reading < 20; ++reading, cluster_->run_for(250ms))
    EXPECT_LT(listed("timeout").size(), 2'000U);
}

TEST_P(CopiedIncidents, AStormOutlastsEveryDiskThatSawIt) {
  start();
  const std::vector<Json> storm = this->storm();
  for (const NodeId node : {2U, 1U, 0U}) {
    cluster_->run_for(10s);
    cluster_->lose_power(node);
    cluster_->host(node).wipe();
    cluster_->start(node);
  }
  cluster_->run_for(10s);
  for (NodeId node = 0; node < 3; ++node) {
    std::vector<Json> kept = records({node});
    kept.resize(storm.size());
    EXPECT_EQ(kept, storm);
    EXPECT_THAT(causes({node}), Contains("node0: stalled"));
  }
}

}  // namespace
}  // namespace tw::cases
