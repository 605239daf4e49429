// verify, history and replay, on histories that the shipped runtime wrote in the simulator.

#include <gmock/gmock.h>

#include <fstream>
#include <nlohmann/json.hpp>
#include <numeric>
#include <semaphore>

#include "audit/stored_history.hpp"
#include "base/scratch_directory.hpp"
#include "cli/command.hpp"
#include "folder/data_folder.hpp"
#include "folder/packed_file.hpp"
#include "module/load.hpp"
#include "sim/cluster.hpp"
#include "storage/sim/write_log.hpp"

namespace tw::cli {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;
using testing::StartsWith;

constexpr std::string_view federation = R"(
  federate.source = { type = "Source", count = 4 }
  federate.mixer = { type = "Mixer", count = 4, maxwait = "30ms" }
  connect = [{ from = "source.out", to = "mixer.in" }]
  apart = [{ federates = ["source[0]", "mixer[0]"] }]
)";

class Stored : public testing::Test {
 protected:
  /// Runs to a stop at `end`, with `faults` on the way, and stores each shard's history on all its copies.
  void run(std::uint32_t nodes, Time end, const std::function<void(sim::Cluster&)>& faults = {}) {
    sim::Cluster cluster{federation, module::load(MODULE), nodes, 3};
    cluster.start_all();
    if (faults) faults(cluster);
    ASSERT_TRUE(cluster.stop_at({end}, end + 5s));
    plan_ = cluster.plan();
    data_.emplace();
    const folder::Identity identity = folder::new_identity(folder::fingerprint(plan_), 0);
    for (NodeId node = 0; node < nodes; ++node)
      folder::DataFolder::create(folder_of(node), folder::Packer{plan_}.kit_for(node), identity);
    logs_.clear();
    for (const ShardSpec& shard : plan_.shards) {
      logs_.push_back(cluster.history(shard.id));
      store(shard.id);
    }
    source_ = cluster.find("source[0]");
    mixer_ = cluster.find("mixer[0]");
  }

  [[nodiscard]] std::filesystem::path folder_of(NodeId node) const {
    return data_->path() / plan_.cluster.nodes[node].name;
  }

  [[nodiscard]] std::filesystem::path log_of(ShardId shard, std::size_t copy) const {
    return folder::FolderView{folder_of(plan_.shards[shard].copies[copy].node)}.log_path(shard);
  }

  void store(ShardId shard) {
    for (std::size_t copy = 0; copy < plan_.shards[shard].copies.size(); ++copy)
      storage::write_log(log_of(shard, copy), logs_[shard]);
  }

  /// Changes one byte of what the federate emitted at `time`.
  void doctor_message(Placement writer, Time time) {
    const Channel channel = plan_.shards[writer.shard].federates[writer.federate].outputs[0].first_channel;
    for (storage::Entry& entry : logs_[writer.shard]) {
      const auto batch = std::make_shared<Bytes>(*entry.payload);
      history::scan_batch(*batch, [&](const history::Emit& emit) {
        if (emit.channel == channel && emit.tag.time == time) ++(*batch)[emit.payload.data() - batch->data()];
      });
      entry.payload = batch;
    }
  }

  int command(const std::string& name, const std::string& flags = "") {
    CLI::App app;
    add_verify(app);
    add_history(app);
    add_replay(app);
    int status = 0;
    std::string refusal;
    testing::internal::CaptureStdout();
    try {
      app.parse(fmt::format("{} '{}' {}", name, data_->path().string(), flags));
    } catch (const std::runtime_error& error) {
      status = 1;
      refusal = error.what();
    }
    out_ = testing::internal::GetCapturedStdout() + refusal;
    return status;
  }

  std::vector<nlohmann::json> listed(const std::string& flags) {
    EXPECT_EQ(command("history", flags), 0) << out_;
    std::vector<nlohmann::json> lines;
    std::istringstream in{out_};
    for (std::string line; std::getline(in, line);) lines.push_back(nlohmann::json::parse(line));
    return lines;
  }

  static void late_source(sim::Cluster& cluster) {
    cluster.run_until(95ms);
    cluster.set_lag("source[0]", 45ms);
    cluster.run_until(300ms);
    cluster.set_lag("source[0]", 0ms);
  }

  Plan plan_;
  std::optional<ScratchDirectory> data_;
  std::vector<std::vector<storage::Entry>> logs_;
  Placement source_;
  Placement mixer_;
  std::string out_;
};

TEST_F(Stored, ARunWithALateSenderAndAKilledNodeVerifiesAndReplays) {
  run(3, 2s, [](sim::Cluster& cluster) {
    late_source(cluster);
    cluster.kill(1);
    cluster.run_until(1s);
    cluster.start(1);
  });
  EXPECT_EQ(command("verify", "--stopped"), 0);
  EXPECT_EQ(out_, "0 violations in 804 messages (the whole history); 0 still pending\n");
  EXPECT_EQ(command("replay", "--module " MODULE), 0);
  EXPECT_THAT(out_,
              HasSubstr("0 of 8 federates differ (8 rerun from the start, 0 from a snapshot); 1608 steps"));
}

TEST_F(Stored, HistoryListsEachTimeoutAndItsTardyMessage) {
  run(3, 500ms, late_source);
  const std::vector<nlohmann::json> timeouts = listed("--kind timeout");
  const std::vector<nlohmann::json> tardy = listed("--kind tardy --federate mixer[0]");
  ASSERT_EQ(tardy.size(), timeouts.size());
  ASSERT_FALSE(tardy.empty());
  EXPECT_EQ(tardy[0]["intended"]["time_ns"], 100'000'000);
  for (std::size_t position = 0; position < tardy.size(); ++position) {
    EXPECT_EQ(tardy[position]["intended"], timeouts[position]["tag"]);
    EXPECT_EQ(tardy[position]["sender"], "source[0]");
  }
  EXPECT_TRUE(listed("--kind tardy,timeout --federate mixer[1..]").empty());
  EXPECT_EQ(listed("--kind message --federate source[2]").at(7)["value"], 7);
}

TEST_F(Stored, DigestsAreTheSameOnAnyNumberOfNodesUnlessSomethingTimedOut) {
  const auto digests = [&](std::uint32_t nodes, const std::function<void(sim::Cluster&)>& faults) {
    run(nodes, 500ms, faults);
    EXPECT_EQ(command("verify", "--digest 400ms --json"), 0) << out_;
    return nlohmann::json::parse(out_).at("digests");
  };
  const nlohmann::json alone = digests(1, {});
  EXPECT_EQ(alone.back()["messages"], 8 * 41);
  EXPECT_EQ(digests(3, {}), alone);
  EXPECT_EQ(digests(8, {}), alone);
  EXPECT_NE(digests(3, late_source), alone);
}

TEST_F(Stored, AChangedMessageIsCaughtOnOneCopyAndOnAll) {
  run(3, 500ms);
  doctor_message(source_, 200ms);
  storage::write_log(log_of(source_.shard, 2), logs_[source_.shard]);
  EXPECT_EQ(command("verify"), 1);
  EXPECT_THAT(out_, testing::ContainsRegex("P5: .*differs from another"));

  store(source_.shard);
  EXPECT_EQ(command("verify"), 1);
  EXPECT_THAT(out_, testing::ContainsRegex("P2: .*messages that arrived"));
  EXPECT_EQ(command("replay", "--module " MODULE), 1);
  EXPECT_THAT(out_, StartsWith("source[0] at 200ms: out was 21, would be 20"));
  EXPECT_THAT(
      out_,
      HasSubstr("\n\nsource[0] at 200ms: it replays differently: it writes other bytes to source[0].out"));
  EXPECT_EQ(command("replay", "--federate mixer --module " MODULE), 0) << out_;
}

TEST_F(Stored, ReplayNamesTheFirstTagAtWhichChangedCodeDiffers) {
  run(3, 500ms);
  EXPECT_EQ(command("replay", "--module " CHANGED_MODULE), 1);
  EXPECT_THAT(out_, HasSubstr("mixer[0] at 220ms: out was 253, would be 250"));
  EXPECT_THAT(out_, HasSubstr("120 decisions would change\n\nmixer[0] at 210ms: "));
  EXPECT_THAT(out_, HasSubstr("4 of 8 federates differ"));
}

TEST_F(Stored, ReplayComparesTardyHandlersAndRequestsToStop) {
  ::setenv("MIXER_ALTERED", "books", 1);
  run(3, 500ms, late_source);
  ASSERT_EQ(command("replay", "--module " MODULE), 0) << out_;
  for (const auto& [how, found] :
       {std::pair{"overbooks", "at 100ms: it replays differently: its tardy handler sch"},
        {"drops", "at 100ms: it replays differently: its tardy handler sch"},
        {"throws", "at 100ms: it replays differently: its tardy handler failed"},
        {"stops", "it would request a stop"}}) {
    ::setenv("MIXER_ALTERED", how, 1);
    EXPECT_EQ(command("replay", "--module " MODULE), 1) << how;
    ::unsetenv("MIXER_ALTERED");
    EXPECT_THAT(out_, HasSubstr(found));
  }
}

TEST_F(Stored, LogsThatAreGoneFailTheCheck) {
  run(3, 500ms);
  for (const std::size_t copy : {0, 1}) {
    std::filesystem::remove_all(log_of(mixer_.shard, copy));
    EXPECT_EQ(command("verify", "--stopped"), 1);
    EXPECT_THAT(out_, HasSubstr("is gone"));
  }
  EXPECT_THAT(out_, HasSubstr("saved entries may be lost"));
}

TEST_F(Stored, AReplacementThatHasNotRunIsNamedAndPasses) {
  run(3, 500ms);
  const folder::Identity identity = folder::FolderView{folder_of(1)}.identity();
  std::filesystem::remove_all(folder_of(1));
  folder::DataFolder::create_replacement(folder_of(1), folder::Packer{plan_}.kit_for(1), identity);
  EXPECT_EQ(command("verify", "--stopped"), 0) << out_;
  EXPECT_THAT(out_, HasSubstr("there is no log of it on " + plan_.cluster.nodes[1].name));
}

TEST_F(Stored, ASenderThatMayHaveGoneOnIsNotBlamedForWhatItsReceiverHas) {
  run(3, 500ms);
  logs_[source_.shard].resize(20);
  store(source_.shard);
  EXPECT_EQ(command("verify"), 1);
  EXPECT_THAT(out_, HasSubstr("whose history ends at 20"));
  {
    const folder::DataFolder running{folder_of(0)};
    EXPECT_EQ(command("verify"), 0) << out_;
    EXPECT_THAT(out_, HasSubstr("nodes are running"));
  }
  for (const NodeId node : {1, 2}) std::filesystem::remove_all(folder_of(node));
  EXPECT_EQ(command("verify"), 0) << out_;
  EXPECT_THAT(out_, HasSubstr("only 1 of its 3 copies"));
}

TEST_F(Stored, ATrimmedHistoryIsCheckedFromItsSnapshots) {
  run(3, 12s, late_source);
  for (ShardId shard = 0; shard < logs_.size(); ++shard) {
    logs_[shard].erase(logs_[shard].begin(), logs_[shard].begin() + 20 + 10 * std::ptrdiff_t{shard});
    store(shard);
  }
  EXPECT_EQ(command("verify", "--stopped"), 0) << out_;
  EXPECT_THAT(out_, HasSubstr("(part of the history)"));
  EXPECT_EQ(command("replay", "--module " MODULE), 0);
  EXPECT_THAT(out_, HasSubstr("0 of 8 federates differ (0 rerun from the start, 8 from a snapshot)"));
  EXPECT_EQ(command("verify", "--digest 1s"), 1);
  EXPECT_THAT(out_, HasSubstr("a digest needs the whole history"));
}

TEST_F(Stored, AFollowerGetsEachEntryOnceThroughATrimAndAWipe) {
  run(3, 500ms);
  const ShardId shard = mixer_.shard;
  const std::vector<storage::Entry> all = logs_[shard];
  constexpr Index early = 20;
  logs_[shard].resize(early);
  store(shard);

  std::vector<Index> seen;
  std::binary_semaphore caught_up{0};
  const auto consume = [&](ShardId from, const storage::Entry& entry) {
    if (from != shard) return;
    seen.push_back(entry.index);
    if (entry.index == early) caught_up.release();
  };
  audit::StoredHistory history{{data_->path()}, true};
  history.follow(consume);
  caught_up.acquire();
  std::filesystem::remove_all(log_of(shard, 0));
  for (const std::size_t copy : {1, 2})
    storage::write_log(log_of(shard, copy), std::span{all}.subspan(early), all[early - 1].term);

  EXPECT_EQ(history.finish(consume).count, 0U);
  std::vector<Index> expected(all.size());
  std::iota(expected.begin(), expected.end(), 1);
  EXPECT_EQ(seen, expected);
}

TEST_F(Stored, ADamagedCopyFailsTheCheck) {
  run(3, 500ms);
  for (const auto& file : std::filesystem::directory_iterator{log_of(mixer_.shard, 1)})
    std::fstream{file.path()} << std::string(file.file_size(), 'x');
  EXPECT_EQ(command("verify"), 1);
  EXPECT_THAT(out_, HasSubstr("cannot be read"));
}

TEST_F(Stored, IsReadWholeWhileAnyCopyOfEachEntryIsSound) {
  run(3, 3s);
  ASSERT_EQ(command("history", "--kind step"), 0);
  const std::string whole = out_;
  const auto spoil = [&](std::size_t copy, std::size_t entry) {
    const Bytes& payload = *logs_[mixer_.shard].at(entry).payload;
    for (const auto& file : std::filesystem::directory_iterator{log_of(mixer_.shard, copy)}) {
      Bytes content = folder::read_file(file.path());
      const auto found = std::ranges::search(content, payload);
      if (found.empty()) continue;
      ++found.front();
      folder::write_file(file.path(), content);
    }
  };
  spoil(0, 20);
  EXPECT_EQ(command("history", "--kind step"), 0);
  EXPECT_TRUE(out_ == whole);
  EXPECT_EQ(command("replay", fmt::format("--module '{}'", MODULE)), 0) << out_;
  EXPECT_EQ(command("verify"), 1);

  spoil(1, 20);
  spoil(2, 20);
  EXPECT_EQ(command("history", "--kind step"), 1);
  EXPECT_THAT(out_, HasSubstr("cannot be read"));
}

TEST_F(Stored, AMisspeltFederateIsRefused) {
  run(1, 100ms);
  EXPECT_EQ(command("history", "--federate mixr"), 1);
  EXPECT_THAT(out_, HasSubstr("mixer"));
}

}  // namespace
}  // namespace tw::cli
