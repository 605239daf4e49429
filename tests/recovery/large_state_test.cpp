// A state or a backlog that no quantum could save.

#include <gmock/gmock.h>

#include <set>

#include "recovery/relay.hpp"
#include "replay/shard_replay.hpp"
#include "sim/side_jobs.hpp"

namespace tw::recovery {
namespace {

using testing::Contains;
using testing::Field;
using testing::HasSubstr;
using testing::IsEmpty;

constexpr std::size_t mebibyte = std::size_t{1} << 20U;

/// An adder that keeps each sum in another cell, and takes the next one from there.
struct Hoarder : Federate {
  static constexpr auto type_name = "Adder";
  struct State {
    std::vector<std::uint64_t> cells = std::vector<std::uint64_t>(4 * mebibyte / sizeof(std::uint64_t));
  };
  Input<std::uint64_t> count{this, "count"};
  Output<std::uint64_t> sum{this, "sum"};

  static inline bool side_differs = false;

  void declare(Reactions<State>& react) const {
    react.on(count).writes(sum).run([](State& state, Event<std::uint64_t> value, Writer<std::uint64_t> out) {
      const auto cell = [&](std::uint64_t tick) -> auto& {
        return state.cells[tick * 7919 % state.cells.size()];
      };
      out.set(cell(*value) = cell(*value - 1) + *value + (side_differs && sim::SideJobs::is_in_job ? 1 : 0));
    });
  }
};

/// Counts the saves and loads that a worker makes itself.
class Watched final : public abi::Type {
 public:
  static inline int by_workers = 0;

  explicit Watched(std::shared_ptr<const abi::Type> inner) : inner_(std::move(inner)) {}
  [[nodiscard]] const abi::TypeInfo& info() const override { return inner_->info(); }
  [[nodiscard]] std::unique_ptr<abi::Instance> create(const abi::Identity& identity) const override {
    return std::make_unique<Instance>(inner_->create(identity));
  }

 private:
  struct Instance final : abi::Instance {
    explicit Instance(std::unique_ptr<abi::Instance> made) : inner(std::move(made)) {}
    void react(const abi::Turn& turn, abi::Effects& effects) override { inner->react(turn, effects); }
    void save(Bytes& out) const override { count(), inner->save(out); }
    void load(ByteView state, std::uint32_t version) override { count(), inner->load(state, version); }
    static void count() { by_workers += sim::SideJobs::is_in_job ? 0 : 1; }

    std::unique_ptr<abi::Instance> inner;
  };

  std::shared_ptr<const abi::Type> inner_;
};

class LargeState : public testing::Test {
 protected:
  void start(const std::string& head = "") {
    Hoarder::side_differs = false;
    catalog_.types[1] = std::make_shared<Watched>(catalog_.types[1]);
    Watched::by_workers = 0;
    relay_.emplace(relay_file(head), catalog_, 3);
    shard_ = relay_->find("adder").shard;
  }

  template <class Record>
  std::size_t count() {
    return relay_->records<Record>(shard_).size();
  }

  NodeId lose_leader() {
    const NodeId leader = relay_->leader_of(shard_).value();
    relay_->lose_power(leader);
    relay_->run_for(1s);
    return leader;
  }

  replay::Outcome replay() {
    replay::ShardReplay again{relay_->plan().shards[shard_], catalog_, std::vector(3, true)};
    for (const storage::Entry& entry : relay_->history(shard_)) again.feed(entry);
    return again.finish();
  }

  abi::Catalog catalog_ = catalog_of<Counter, Hoarder, Recorder>();
  std::optional<Relay> relay_;
  ShardId shard_ = 0;
};

TEST_F(LargeState, IsSavedAndLoadedOffTheWorkerAndLoggedInPieces) {
  start();
  relay_->run_until(25s);
  EXPECT_EQ(count<history::SnapshotEnd>(), 3U);
  relay_->start(lose_leader());
  relay_->run_until(30s);
  relay_->expect_exact(31s, 3101);
  EXPECT_EQ(Watched::by_workers, 0);
  for (const storage::Entry& entry : relay_->history(shard_)) {
    if (shard::header_of(entry).sealed < 31s) {
      ASSERT_LT(entry.payload->size(), mebibyte / 8);
    }
  }
  EXPECT_THAT(replay().differences, IsEmpty());
}

TEST_F(LargeState, ALeaderThatDiesAmongThePiecesLeavesTheEarlierSnapshotInForce) {
  start();
  relay_->run_until(1s);
  ASSERT_EQ(count<history::SnapshotEnd>(), 1U);
  const std::size_t whole = count<history::SnapshotPiece>();
  relay_->run_for(9s);
  while (count<history::SnapshotPiece>() == whole) relay_->run_for(10ms);
  const NodeId dead = lose_leader();
  ASSERT_GT(count<history::SnapshotPiece>(), whole);
  ASSERT_EQ(count<history::SnapshotEnd>(), 1U);
  relay_->start(dead);
  relay_->expect_exact(30s, 3001);
}

TEST_F(LargeState, LetsTheLogBeTrimmedAndIsCheckedFromItsPieces) {
  start("retention.replay_window = \"15s\"\n");
  relay_->run_until(49s);
  relay_->expect_exact(50s, 5001);
  ASSERT_GT(relay_->history(shard_).front().index, 1U);
  const replay::Outcome outcome = replay();
  EXPECT_EQ(outcome.from_snapshot, 1U);
  EXPECT_GT(outcome.steps, 500U);
  EXPECT_THAT(outcome.differences, IsEmpty());
  EXPECT_GT(relay_->verify(true).shards[shard_].messages_checked, 500U);
}

TEST_F(LargeState, ComesBackFromThinnedEntriesAfterABlackout) {
  start("retention.replay_window = \"200ms\"\n");
  relay_->run_until(18s);
  ASSERT_TRUE(relay_->history(shard_).front().thin);
  for (NodeId node = 0; node < 3; ++node) relay_->lose_power(node);
  relay_->start_all();
  relay_->run_until(35s);
  relay_->expect_exact(36s, 3601);
}

TEST_F(LargeState, AStopLeavesNoStepToRunAgain) {
  start();
  relay_->expect_exact(2s, 201);
  const std::vector<history::Straggler> named = relay_->records<history::RoundDone>(shard_).back().stragglers;
  ASSERT_EQ(named.size(), 1U);
  EXPECT_EQ(named[0].snapshot, relay_->records<history::SnapshotEnd>(shard_).back().mark);
  for (const storage::Entry& entry : relay_->history(shard_))
    history::scan_batch(*entry.payload,
                        [&](const history::Step&) { EXPECT_LE(entry.index, named[0].snapshot); });
}

TEST_F(LargeState, AStopWaitsForFewCommitsHoweverManyPiecesThereAre) {
  Hoarder::side_differs = false;
  outside = {};
  sim::Cluster cluster{relay_file(), catalog_, 3, 3};
  cluster.options.long_work.from_bytes = 256;
  cluster.start_all();
  cluster.run_until(50ms);
  ASSERT_TRUE(cluster.stop_at({60ms}));
  std::size_t pieces = 0;
  std::set<Index> entries;
  for (const storage::Entry& entry : cluster.history(cluster.find("adder").shard)) {
    history::scan_batch(*entry.payload, [&](const history::SnapshotPiece&) {
      ++pieces;
      entries.insert(entry.index);
    });
  }
  EXPECT_GE(pieces, 4 * mebibyte / cluster.options.long_work.piece_bytes());
  EXPECT_LT(entries.size(), 1'000U);
}

TEST_F(LargeState, OneThatComesOutDifferentlyIsSavedAsItRuns) {
  start();
  relay_->run_until(1s);
  Hoarder::side_differs = true;
  relay_->run_until(15s);
  Hoarder::side_differs = false;
  EXPECT_THAT(relay_->happenings.warnings, Contains(Field(&sim::Happenings::Entry::text,
                                                          HasSubstr("it writes other bytes to adder.sum"))));
  EXPECT_GT(count<history::Snapshot>(), 0U);
  relay_->start(lose_leader());
  relay_->expect_exact(20s, 2001);
}

}  // namespace
}  // namespace tw::recovery
