// Two chains that share their shards: what goes wrong on one must not make the other wait for the disks.

#include <gmock/gmock.h>

#include "recovery/relay.hpp"

namespace tw::recovery {
namespace {

using testing::IsEmpty;

struct Seen {
  std::map<Tag, std::uint64_t> sums;
  std::uint64_t repeats = 0;
  std::uint64_t out_of_order = 0;
  bool throws = false;

  [[nodiscard]] Time last() const { return sums.rbegin()->first.time; }
};
std::map<std::string, Seen> seen;

/// It adds tardy counts too, by an action.
struct Summer : Federate {
  struct State {
    std::uint64_t sum = 0;
  };
  Timer tick{this, "tick", {.period = 10ms}};
  Input<std::uint64_t> count{this, "count"};
  Action<std::uint64_t> late{this, "late"};
  Output<std::uint64_t> sum{this, "sum"};

  void declare(Reactions<State>& react) const {
    react.on(count).run([](State& state, Event<std::uint64_t> value) { state.sum += *value; });
    react.on_tardy(count).writes(late).run(
        [](Tardy<std::uint64_t> value, Writer<std::uint64_t> out) { out.set(*value); });
    react.on(late).run([](State& state, Event<std::uint64_t> value) { state.sum += *value; });
    react.on(tick).writes(sum).run([](State& state, Writer<std::uint64_t> out) { out.set(state.sum); });
  }
};

struct Watcher : Sink {
  struct Params {
    std::string name;
  };
  Input<std::uint64_t> sum{this, "sum"};
  std::string name;

  void open(const Params& params) { name = params.name; }
  void declare(Deliveries& deliver) {
    deliver.on(sum, [this](const Delivery<std::uint64_t>& value) {
      Seen& own = seen[name];
      if (own.throws) throw std::runtime_error("the printer is jammed");
      const auto [kept, is_new] = own.sums.try_emplace(value.tag, *value);
      own.repeats += is_new ? 0 : 1;
      own.out_of_order += is_new && std::next(kept) != own.sums.end() ? 1 : 0;
      outside.contradictions += kept->second != *value ? 1 : 0;
    });
  }
};

/// In each chain a counter feeds a summer in another shard, which has a sink beside it and one in a third.
std::string two_chains(const std::string& a_settings) {
  std::string file;
  for (const std::string chain : {"a", "b"}) {
    file += fmt::format(R"(
      federate.counter_{0} = {{ type = "Counter", timers.tick.skip = false{1} }}
      federate.summer_{0} = {{ type = "Summer", maxwait = "8ms", timers.tick.skip = false }}
      federate.near_{0} = {{ type = "Watcher", params.name = "near_{0}" }}
      federate.far_{0} = {{ type = "Watcher", params.name = "far_{0}" }}
    )",
                        chain, chain == "a" ? a_settings : "");
  }
  return file + R"(
    connect = [
      { from = "counter_a.count", to = "summer_a.count" }, { from = "counter_b.count", to = "summer_b.count" },
      { from = "summer_a.sum", to = "near_a.sum" }, { from = "summer_b.sum", to = "near_b.sum" },
      { from = "summer_a.sum", to = "far_a.sum" }, { from = "summer_b.sum", to = "far_b.sum" }]
    together = [
      { federates = ["summer_a", "summer_b", "near_a", "near_b"] },
      { federates = ["far_a", "far_b", "counter_b"] }]
    apart = [{ federates = ["counter_a", "summer_a", "far_a"] }]
    budget.seen = { federates = ["near_a", "near_b", "far_a", "far_b"], within = "100ms" }
  )";
}

constexpr NodeId nodes = 7;

class Chains : public sim::Cluster {
 public:
  explicit Chains(const std::string& a_settings = "", Duration syncs = 300us, std::optional<Tag> stop = {})
      : sim::Cluster(two_chains(a_settings), catalog_of<Counter, Summer, Watcher>(), nodes, 3) {
    outside = {};
    seen.clear();
    set_syncs(syncs);
    options.stop_at = stop;
    start_all();
    run_until(505ms);
  }

  void set_syncs(Duration length) {
    for (NodeId node = 0; node < nodes; ++node) host(node).fastest_sync = host(node).slowest_sync = length;
  }

  /// Leaves the timeouts of the last 200 ms uncommitted. The far sinks' shard goes on committing.
  void time_out_on_stalled_disks() {
    set_syncs(400ms);
    const auto has_copy = [&](std::string_view federate, NodeId node) {
      return std::ranges::count(plan().shards[find(federate).shard].copies, node, &WorkerAddress::node) > 0;
    };
    for (NodeId node = 0; node < nodes; ++node) {
      if (!has_copy("far_a", node) || has_copy("summer_a", node)) continue;
      host(node).fastest_sync = host(node).slowest_sync = 300us;
    }
    set_lag("counter_a", 60ms);
    run_until(705ms);
  }

  void cut_power() {
    for (NodeId node = 0; node < nodes; ++node) lose_power(node);
    set_syncs(300us);
    run_for(300ms);
    start_all();
  }

  template <class Record>
  std::vector<Record> records_of(std::string_view federate) {
    std::vector<Record> found = records<Record>(find(federate).shard);
    std::erase_if(found, [&](const Record& record) { return record.federate != find(federate).federate; });
    return found;
  }

  history::Lease last_lease() { return records<history::Lease>(find("summer_a").shard).back(); }

  /// Every sink has every tick, and those of a chain agree.
  void expect_whole(Time end) {
    ASSERT_TRUE(stop_at({end}));
    for (const auto& [name, sink] : seen) {
      EXPECT_EQ(std::ssize(sink.sums), end / 10ms + 1) << name;
      EXPECT_EQ(sink.out_of_order, 0U) << name;
    }
    EXPECT_EQ(seen["near_a"].sums, seen["far_a"].sums);
    EXPECT_EQ(seen["near_b"].sums, seen["far_b"].sums);
    EXPECT_EQ(outside.contradictions, 0U);
    const audit::Findings findings = verify(true);
    for (const audit::Violation& violation : findings.violations.first) ADD_FAILURE() << violation.text;
    for (const audit::Coverage& shard : findings.shards) EXPECT_EQ(shard.messages_unchecked, 0U);
  }
};

void expect_only_b_to_have_gone_on() {
  for (const char* sink : {"near_a", "far_a"}) EXPECT_EQ(seen[sink].last(), 500ms) << sink;
  for (const char* sink : {"near_b", "far_b"}) EXPECT_EQ(seen[sink].last(), 700ms) << sink;
}

TEST(Choices, ATimeoutHoldsBackOnlyWhatRestsOnIt) {
  Chains chains;
  chains.time_out_on_stalled_disks();
  expect_only_b_to_have_gone_on();
  chains.set_syncs(300us);
  chains.expect_whole(2s);
  for (const auto& [name, sink] : seen) EXPECT_EQ(sink.repeats, 0U) << name;
}

TEST(Choices, AStepAtTheEdgeHoldsBackOnlyWhatRestsOnIt) {
  Chains chains{", pin = 0"};
  chains.set_syncs(400ms);
  chains.run_until(705ms);
  expect_only_b_to_have_gone_on();
}

TEST(Choices, TimeoutsOnSlowDisksCauseNoOthers) {
  Chains chains{"", 15ms};
  const std::size_t at_the_start = chains.records_of<history::Timeout>("summer_b").size();
  chains.set_lag("counter_a", 60ms);
  chains.run_until(2s);
  EXPECT_GT(chains.records_of<history::Timeout>("summer_a").size(), 140U);
  EXPECT_EQ(chains.records_of<history::Timeout>("summer_b").size(), at_the_start);
  const auto is_slow = [&](const sim::Happenings::Release& release) {
    const Placement sink = chains.plan().placements[release.federate];
    return chains.plan().shards[sink.shard].federates[sink.federate].name.ends_with("_b") &&
           release.tag.time > 500ms && release.time > release.tag.time + 8ms;
  };
  EXPECT_EQ(std::ranges::count_if(chains.happenings.releases, is_slow), 0);
}

TEST(Choices, TheTickOfAPlannedStopWaitsForNoDiskAndLeavesNoLease) {
  Chains chains{"", 300us, Tag{1s}};
  chains.run_until(905ms);
  chains.set_syncs(400ms);
  chains.run_until(1005ms);
  EXPECT_EQ(seen["far_a"].last(), 1s);
  chains.set_syncs(300us);
  chains.run_until(1500ms);
  EXPECT_FALSE(chains.last_lease().in_force());
}

TEST(Choices, APowerCutJustBeforeAPlannedStopDoesNotMoveIt) {
  Chains chains{"", 300us, Tag{1s}};
  chains.run_until(905ms);
  chains.cut_power();
  chains.expect_whole(1s);
}

TEST(Choices, WhatPassedALostTimeoutIsMadeAgainTheSame) {
  Chains chains;
  const ShardSpec& shard = chains.plan().shards[chains.find("summer_a").shard];
  // All before the first timeout is saved, so only the entries that leave in parts are lost.
  chains.set_lag("counter_a", 60ms);
  chains.run_until(514ms);
  ASSERT_TRUE(chains.ask(shard.id, protocol::ConfirmStatus{}));
  for (const WorkerAddress copy : shard.copies) chains.host(copy.node).stall_log(shard.id);
  chains.time_out_on_stalled_disks();
  expect_only_b_to_have_gone_on();
  chains.cut_power();
  chains.expect_whole(3s);
  EXPECT_EQ(seen["far_a"].sums.at({700ms}), 71U * 72 / 2);
  const auto positions = chains.records<history::LinkPosition>(chains.find("far_b").shard);
  const auto rewound = std::ranges::find(positions, true, &history::LinkPosition::repeating);
  ASSERT_NE(rewound, positions.end());
  EXPECT_GT(std::prev(rewound)->ahead, 0U);
}

TEST(Choices, ALinkThatStartsOverRepeatsNothingThatWentAhead) {
  Chains chains;
  chains.time_out_on_stalled_disks();
  chains.out_of_reach = chains.find("far_b").shard;
  chains.run_for(20ms);
  chains.out_of_reach.reset();
  chains.run_until(805ms);
  EXPECT_EQ(seen["far_b"].last(), 800ms);
  EXPECT_EQ(seen["far_a"].last(), 500ms);
  chains.set_syncs(300us);
  chains.expect_whole(2s);
  EXPECT_EQ(seen["far_b"].repeats, 0U);
}

TEST(Choices, ASinkThatFailsAheadOfATimeoutKeepsItsOrder) {
  Chains chains;
  chains.set_syncs(30ms);
  chains.set_lag("counter_a", 60ms);
  chains.run_until(705ms);
  seen["near_b"].throws = true;
  chains.run_for(20ms);
  seen["near_b"].throws = false;
  chains.run_until(1005ms);
  EXPECT_EQ(seen["near_b"].last(), 1s);
  chains.expect_whole(2s);
  EXPECT_EQ(seen["near_b"].repeats, 0U);
}

TEST(Choices, AfterAPowerCutATardyHandlersActionComesAfterAllThatWasLetOut) {
  Chains chains;
  chains.set_lag("counter_a", 200ms);
  chains.run_until(705ms);
  chains.cut_power();
  chains.expect_whole(3s);
  const auto leases = chains.records<history::Lease>(chains.find("summer_a").shard);
  const Time bound = std::ranges::max(leases, {}, &history::Lease::bound).bound;
  ASSERT_GT(bound, 1200ms);
  const auto stamps = chains.records_of<history::Stamp>("summer_a");
  EXPECT_GT(std::ranges::count(stamps, bound, [](const history::Stamp& stamp) { return stamp.tag.time; }),
            10);
  for (const history::Stamp& stamp : stamps) EXPECT_TRUE(stamp.tag.time <= 705ms || stamp.tag.time >= bound);
}

TEST(Choices, ASenderThatWasMissingBeforeAPowerCutHoldsNobodyAfterIt) {
  Chains chains;
  const ShardId sender = chains.find("counter_a").shard;
  chains.set_lag("counter_a", 1h);
  chains.run_until(1505ms);
  EXPECT_GT(chains.last_lease().until, 2s);
  EXPECT_THAT(chains.last_lease().exposed, testing::ElementsAre(chains.find("summer_a").federate));
  chains.cut_power();
  while (!chains.leader_of(sender)) chains.run_for(100us);
  chains.set_lag("counter_a", 1h);
  chains.run_until(3005ms);
  EXPECT_GE(seen["far_a"].last(), 2990ms);
  EXPECT_EQ(seen["far_b"].last(), 3s);

  chains.set_lag("counter_a", 0ms);
  chains.run_until(3505ms);
  EXPECT_THAT(chains.last_lease().exposed, IsEmpty());
  chains.set_syncs(400ms);
  chains.run_until(3705ms);
  EXPECT_EQ(seen["far_a"].last(), 3700ms);
  chains.set_syncs(300us);
  chains.expect_whole(5s);
}

}  // namespace
}  // namespace tw::recovery
