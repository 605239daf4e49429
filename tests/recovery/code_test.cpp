// Nodes that start with other code than made their shards' last steps.

#include <gmock/gmock.h>

#include "recovery/old_lease.hpp"
#include "recovery/relay.hpp"

namespace tw::recovery {
namespace {

using testing::HasSubstr;

/// It counts each number `Version` times, so any step shows which version made it.
template <std::uint64_t Version, class Sum = std::uint64_t>
struct VersionedAdder : Federate {
  static constexpr auto type_name = "Adder";
  struct State {
    Sum sum = 0;
  };
  Input<std::uint64_t> count{this, "count"};
  Output<std::uint64_t> sum{this, "sum"};

  void declare(Reactions<State>& react) const {
    react.on(count).writes(sum).run([](State& state, Event<std::uint64_t> value, Writer<std::uint64_t> out) {
      if (Version == 1 && *value == outside.adder_throws_at) throw std::runtime_error("unlucky number");
      out.set(state.sum += Version * *value);
    });
  }
};

template <std::uint64_t Version, class Sum = std::uint64_t>
sim::Module version() {
  return {Version, catalog_of<Counter, VersionedAdder<Version, Sum>, Recorder>()};
}

class Deployment : public Relay {
 public:
  explicit Deployment(std::uint32_t copies = 3, const std::string& file = relay_file())
      : Relay(file, version<1>().catalog, copies) {}

  void put_everywhere(const sim::Module& module) {
    for (NodeId node = 0; node < 3; ++node) host(node).module = module;
  }

  void restart(NodeId node) {
    host(node).post_to_all([](shard::Worker& worker) { worker.retire(); });
    for (const Time limit = now() + 2s; !host(node).retired() && now() < limit;) run_for(1ms);
    kill(node);
    start(node);
    run_for(1003ms);
  }

  void restart_all_with(const sim::Module& module) {
    put_everywhere(module);
    for (NodeId node = 0; node < 3; ++node) restart(node);
  }

  /// The sums up to 700 ms have left, and the last of them are on no disk, as in a log of format 2.
  void lose_what_was_let_out() {
    run_until(505ms);
    lose_power_under_leases(*this, 200ms);
    ASSERT_EQ(outside.sums.rbegin()->first, Tag{700ms});
  }

  protocol::ShardStatus copy_status(NodeId node) {
    return std::get<protocol::ShardStatus>(
        ask(find("adder").shard, node, protocol::GetStatus{}, 10ms).value());
  }

  /// Stops, and expects every tick's sum exactly once, made by these versions one after the other.
  void expect_versions(const std::vector<std::uint64_t>& expected) {
    const Time end = (now() / 10ms + 20) * 10ms;
    ASSERT_TRUE(stop_at({end}));
    ASSERT_EQ(outside.sums.size(), end / 10ms + 1);
    std::vector<std::uint64_t> versions;
    std::uint64_t count = 0;
    std::uint64_t before = 0;
    for (const auto& [tag, sum] : outside.sums) {
      const std::uint64_t added = sum - std::exchange(before, sum);
      ASSERT_EQ(added % ++count, 0U);
      if (versions.empty() || versions.back() != added / count) versions.push_back(added / count);
    }
    EXPECT_EQ(versions, expected);
    EXPECT_EQ(outside.contradictions, 0U);
    for (const sim::Happenings::Entry& halt : happenings.halts) ADD_FAILURE() << halt.text;
    for (const audit::Violation& violation : verify(true).violations.first) ADD_FAILURE() << violation.text;
  }

  std::size_t quarantines() { return records<history::Quarantine>(find("adder").shard).size(); }
  void release() { ask(find("adder").shard, protocol::Release{find("adder").federate}); }
};

TEST(Code, WhatLeftBeforeAPowerCutIsMadeAgainByTheCodeThatMadeIt) {
  Deployment relay;
  relay.lose_what_was_let_out();
  relay.put_everywhere(version<2>());
  relay.start_all();
  relay.run_for(2s);
  relay.expect_versions({1, 2});
  EXPECT_EQ(relay.quarantines(), 0U);
}

TEST(Code, ThatHoldsThroughMoreCutsAndVersionsWhileTheSenderIsAway) {
  Deployment relay;
  relay.lose_what_was_let_out();
  relay.out_of_reach = relay.find("adder").shard;
  for (const sim::Module& module : {version<2>(), version<3>()}) {
    relay.put_everywhere(module);
    relay.start_all();
    relay.run_for(3s);
    for (NodeId node = 0; node < 3; ++node) relay.lose_power(node);
  }
  relay.out_of_reach.reset();
  relay.start_all();
  relay.run_for(2s);
  relay.expect_versions({1, 3});
}

TEST(Code, ARollingRestartMovesOnOnceAndSoDoesItsRollback) {
  for (const std::uint32_t copies : {1U, 2U, 3U}) {
    Deployment relay{copies};
    relay.run_until(555ms);
    relay.restart_all_with(version<2>());
    relay.restart_all_with(version<1>());
    relay.expect_versions({1, 2, 1});
    EXPECT_EQ(relay.quarantines(), 0U);
  }
}

TEST(Code, AnyNodeMayCrashAtAnyStageOfARollingRestart) {
  for (NodeId restarted = 1; restarted <= 3; ++restarted) {
    for (NodeId crashed = 0; crashed < 3; ++crashed) {
      SCOPED_TRACE(fmt::format("{} restarted, node {} crashed", restarted, crashed));
      Deployment relay;
      relay.run_until(555ms);
      for (NodeId node = 0; node < restarted; ++node) {
        relay.host(node).module = version<2>();
        relay.restart(node);
      }
      relay.kill(crashed);
      relay.run_for(300ms);
      EXPECT_GT(outside.sums.rbegin()->first.time, relay.now() - 20ms);
      relay.start(crashed);
      relay.run_for(1s);
      relay.expect_versions(restarted == 3 ? std::vector<std::uint64_t>{1, 2}
                                           : std::vector<std::uint64_t>{1});
      EXPECT_EQ(relay.quarantines(), 0U);
    }
  }
}

/// The adder's shard has heard nothing from 505 ms on, and every node has got version 2 at 2 s.
void deploy_during_a_backlog(Deployment& relay) {
  relay.run_until(505ms);
  relay.out_of_reach = relay.find("adder").shard;
  relay.run_until(2s);
  relay.put_everywhere(version<2>());
  for (NodeId node = 0; node < 3; ++node) relay.kill(node);
  relay.start_all();
  relay.run_until(5s);
  ASSERT_THAT(relay.status_of("adder").code.running, testing::ElementsAre(2U));
}

std::uint64_t version_at(Time time) {
  return (outside.sums.at({time}) - outside.sums.at({time - 10ms})) / (time / 10ms + 1);
}

TEST(Code, ABacklogKeepsTheCodeOfItsTagsThroughRestartsAndMoreVersions) {
  Deployment relay;
  deploy_during_a_backlog(relay);
  relay.restart_all_with(version<2>());
  relay.run_until(30s);
  relay.restart_all_with(version<3>());
  relay.out_of_reach.reset();
  relay.run_until(40s);
  relay.expect_versions({1, 2, 3});
  EXPECT_EQ(version_at(1990ms), 1U);
  EXPECT_EQ(version_at(5s), 2U);
  EXPECT_EQ(version_at(30s), 2U);
}

TEST(Code, ACompleteFederatesBacklogWaitsForItsCodeUntilAnyCopyIsBroughtIt) {
  for (NodeId brought = 0; brought < 3; ++brought) {
    std::string file = relay_file();
    Deployment relay{3, file.insert(file.find("type = \"Adder\""), "complete = true\n")};
    deploy_during_a_backlog(relay);
    for (NodeId node = 0; node < 3; ++node) relay.host(node).kept_code.erase(1);
    relay.out_of_reach.reset();
    relay.run_for(3s);
    EXPECT_EQ(outside.sums.size(), 51U);
    EXPECT_EQ(relay.copy_status(brought).code.lacking, 1U);
    relay.host(brought).kept_code[1] = version<1>().catalog;
    relay.run_for(5s);
    relay.expect_versions({1, 2});
    EXPECT_EQ(version_at(1990ms), 1U);
  }
}

TEST(Code, AStandInTakesTheBacklog) {
  Deployment relay;
  deploy_during_a_backlog(relay);
  for (NodeId node = 0; node < 3; ++node) relay.host(node).stands_in_for = {1};
  relay.restart_all_with(version<2>());
  relay.out_of_reach.reset();
  relay.run_for(3s);
  relay.expect_versions({1, 2});
  EXPECT_EQ(version_at(510ms), 2U);
}

TEST(Code, AFixMayChangeWhatEarlierStepsWouldHaveSent) {
  Deployment relay;
  outside.adder_throws_at = 60;
  relay.run_until(2s);
  relay.restart_all_with(version<2>());
  relay.release();
  relay.run_for(1s);
  relay.expect_versions({1, 2});
  EXPECT_EQ(relay.quarantines(), 1U);
}

/// It stands for code that takes its node down as it starts.
struct FragileAdder : VersionedAdder<1> {
  static inline bool is_broken = false;
  static inline int failed_starts = 0;

  [[nodiscard]] static State initial() {
    if (!is_broken) return {};
    ++failed_starts;
    throw std::runtime_error("no start");
  }
};

TEST(Code, ACopyThatCatchesUpFromALeaderDoesNotStartWhatWasQuarantinedMeanwhile) {
  FragileAdder::is_broken = false;
  Deployment relay;
  relay.restart_all_with({7, catalog_of<Counter, FragileAdder, Recorder>()});
  const ShardId shard = relay.find("adder").shard;
  const NodeId behind = relay.leader_of(shard).value();
  const auto restart_the_others = [&] {
    for (NodeId node = 0; node < 3; ++node) {
      if (node == behind) continue;
      relay.kill(node);
      relay.host(node).volumes().at(shard).origin = replication::Origin::vouched;
      relay.start(node);
    }
    relay.run_for(3s);
  };
  relay.kill(behind);
  relay.run_for(10s);

  // Steps since its last snapshot would have to be made again by that code, on any copy.
  relay.out_of_reach = shard;
  relay.run_for(2s);
  FragileAdder::is_broken = true;
  restart_the_others();
  ASSERT_EQ(relay.quarantines(), 1U);

  relay.put_everywhere(version<2>());
  restart_the_others();
  ASSERT_TRUE(relay.leader_of(shard));
  FragileAdder::failed_starts = 0;
  relay.start(behind);
  relay.run_for(3s);
  EXPECT_EQ(relay.leader_of(shard), behind);
  EXPECT_EQ(FragileAdder::failed_starts, 0);
}

TEST(Code, CodeThatCannotLoadAStateIsRefusedAndTheEarlierGoesOn) {
  Deployment relay;
  relay.run_until(555ms);
  relay.restart_all_with(version<2, std::uint32_t>());
  EXPECT_THAT(relay.status_of("adder").code.refusal,
              testing::AllOf(HasSubstr("adder keeps the code"), HasSubstr("could not load")));
  relay.expect_versions({1});
  EXPECT_EQ(relay.quarantines(), 0U);
}

TEST(Code, ACopyThatLacksTheCodeSaysSoAndLeavesTheLeadToAnother) {
  Deployment relay;
  const NodeId home = relay.home_of("adder");
  relay.run_until(555ms);
  relay.kill(home);
  relay.host(home).wipe();
  relay.host(home).module = version<2>();
  relay.start(home);
  relay.run_for(3s);
  EXPECT_EQ(relay.copy_status(home).code.lacking, 1U);
  const NodeId leader = relay.leader_of(relay.find("adder").shard).value();
  EXPECT_NE(leader, home);

  relay.kill(leader);
  relay.run_for(500ms);
  EXPECT_EQ(relay.leader_of(relay.find("adder").shard), 3 - home - leader);
  relay.start(leader);
  relay.run_for(1s);
  relay.restart_all_with(version<2>());
  relay.run_for(2s);
  EXPECT_EQ(relay.leader_of(relay.find("adder").shard), home);
  relay.expect_versions({1, 2});
}

TEST(Code, AShardWaitsForCodeThatNoCopyHasUntilOneIsBroughtIt) {
  for (NodeId brought = 0; brought < 3; ++brought) {
    Deployment relay;
    relay.lose_what_was_let_out();
    relay.put_everywhere(version<2>());
    for (NodeId node = 0; node < 3; ++node) relay.host(node).kept_code.clear();
    relay.start_all();
    relay.run_for(3s);
    EXPECT_EQ(outside.sums.size(), 71U);
    for (NodeId node = 0; node < 3; ++node)
      EXPECT_THAT(relay.copy_status(node).detail, HasSubstr("cannot lead without the code 0000000000000001"));
    relay.host(brought).kept_code[1] = version<1>().catalog;
    relay.run_for(5s);
    relay.expect_versions({1, 2});
  }
}

TEST(Code, OnceAMoveIsCommittedTheEarlierCodeIsNotNeeded) {
  Deployment relay;
  relay.run_until(555ms);
  relay.options.snapshot_interval = 10s;
  relay.put_everywhere(version<2>());
  for (const bool keeps_it : {true, false}) {
    for (NodeId node = 0; node < 3; ++node) {
      relay.kill(node);
      if (!keeps_it) relay.host(node).kept_code.clear();
    }
    relay.start_all();
    relay.run_for(2s);
  }
  relay.expect_versions({1, 2});
  EXPECT_EQ(relay.quarantines(), 0U);
}

TEST(Code, AfterACleanStopTheEarlierCodeIsNotNeeded) {
  Deployment relay;
  ASSERT_TRUE(relay.stop_at({500ms}));
  for (NodeId node = 0; node < 3; ++node) {
    relay.kill(node);
    relay.host(node).kept_code.clear();
  }
  relay.put_everywhere(version<2>());
  relay.start_all();
  relay.run_for(2s);
  const auto first = outside.sums.upper_bound({500ms});
  ASSERT_NE(first, outside.sums.end());
  EXPECT_EQ(first->second, 51U * 52 / 2 + 2 * 52);
}

TEST(Code, CodeThatFailsAtAStepThatMayHaveLeftGivesWayOnlyWhenAnOperatorSaysSo) {
  Deployment relay;
  relay.lose_what_was_let_out();
  outside.adder_throws_at = 80;
  relay.put_everywhere(version<2>());
  relay.start_all();
  relay.run_for(2s);
  relay.release();
  relay.run_for(500ms);
  EXPECT_EQ(outside.sums.size(), 79U);

  // It makes the logged steps again too, so it must not differ in them.
  for (NodeId node = 0; node < 3; ++node) relay.host(node).stands_in_for = {1};
  relay.restart_all_with({3, catalog_of<Counter, Adder, Recorder>()});
  outside.adder_throws_at = 0;
  relay.release();
  relay.run_for(1s);
  relay.expect_versions({1});
  EXPECT_THAT(relay.status_of("adder").code.running, testing::ElementsAre(3U));
}

TEST(Code, StepsThatNameNoCodeAreMadeAgainOnlyWithConsent) {
  Deployment relay;
  relay.put_everywhere({unknown_code, version<1>().catalog});
  for (NodeId node = 0; node < 3; ++node) relay.kill(node);
  relay.start_all();
  relay.run_until(755ms);
  for (NodeId node = 0; node < 3; ++node) relay.kill(node);
  const std::size_t sums = outside.sums.size();
  relay.put_everywhere(version<1>());
  relay.start_all();
  relay.run_for(2s);
  EXPECT_EQ(outside.sums.size(), sums);
  EXPECT_EQ(relay.copy_status(0).code.lacking, unknown_code);
  EXPECT_THAT(relay.copy_status(0).detail, HasSubstr("--stand-in-for 0000000000000000"));

  for (NodeId node = 0; node < 3; ++node) relay.host(node).stands_in_for = {unknown_code};
  relay.restart_all_with(version<1>());
  relay.expect_versions({1});
}

TEST(Code, ALogThatNamesNoCodeRunsOnAndThenNamesIt) {
  Deployment relay;
  relay.put_everywhere({unknown_code, version<1>().catalog});
  for (NodeId node = 0; node < 3; ++node) relay.kill(node);
  relay.start_all();
  relay.lose_what_was_let_out();
  relay.put_everywhere(version<1>());
  for (NodeId node = 0; node < 3; ++node) relay.host(node).stands_in_for = {unknown_code};
  relay.start_all();
  relay.run_for(300ms);
  EXPECT_EQ(relay.records<history::NewCode>(relay.find("adder").shard).at(0).afresh, false);
  relay.restart_all_with(version<2>());
  relay.expect_versions({1, 2});
}

}  // namespace
}  // namespace tw::recovery
