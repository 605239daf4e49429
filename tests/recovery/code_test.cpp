// Each step runs with the module and params that its shard's log gives for its tag.

#include <gmock/gmock.h>

#include <random>
#include <ranges>

#include "recovery/old_lease.hpp"
#include "recovery/releases.hpp"

namespace tw::recovery {
namespace {

using testing::ElementsAre;
using testing::Field;
using testing::HasSubstr;
using testing::IsEmpty;
using Versions = std::vector<std::uint64_t>;

struct Weight {
  std::uint64_t weight = 1;
};

/// It counts each number `Version` times its weight, so any step shows which binding made it.
template <std::uint64_t Version, class Sum = std::uint64_t>
struct VersionedAdder : Federate {
  static constexpr auto type_name = "Adder";
  using Params = Weight;
  struct State {
    Sum sum = 0;
  };
  Input<std::uint64_t> count{this, "count"};
  Output<std::uint64_t> sum{this, "sum"};

  void declare(Reactions<State, Params>& react) const {
    react.on(count).writes(sum).run(
        [](State& state, const Params& params, Event<std::uint64_t> value, Writer<std::uint64_t> out) {
          if ((Version % 2 == 1 && *value == outside.adder_throws_at) || params.weight == 0)
            throw std::runtime_error("unlucky number");
          out.set(state.sum += Version * params.weight * *value);
        });
  }
};

/// Which version of the recorder took each tag.
struct Printers {
  std::map<Tag, std::uint64_t> took;
  std::uint64_t jammed = 0;
} printers;

template <std::uint64_t Version>
struct VersionedRecorder : Sink {
  static constexpr auto type_name = "Recorder";
  Input<std::uint64_t> sum{this, "sum"};

  void declare(Deliveries& deliver) const {
    deliver.on(sum, [](const Delivery<std::uint64_t>& value) {
      if (printers.jammed == Version) throw std::runtime_error("the printer is jammed");
      if (outside.sums.try_emplace(value.tag, *value).first->second != *value ||
          printers.took.try_emplace(value.tag, Version).first->second != Version)
        ++outside.contradictions;
    });
  }
};

template <std::uint64_t Version, class Sum = std::uint64_t>
sim::Module version() {
  return {Version, catalog_of<Counter, VersionedAdder<Version, Sum>, VersionedRecorder<Version>>()};
}

Bytes weighing(std::uint64_t weight) { return to_bytes(Weight{weight}); }

std::uint64_t version_at(Time time) {
  return (outside.sums.at({time}) - outside.sums.at({time - 10ms})) / (time / 10ms + 1);
}

/// The first tick at or after that time.
Time tick_from(Time time) { return (time + 10ms - 1ns) / 10ms * 10ms; }

class Deployment : public ReleasingRelay {
 public:
  explicit Deployment(std::uint32_t copies = 3, bool logs_code = true)
      : ReleasingRelay(relay_file(), version<1>().catalog, copies) {
    printers = {};
    kill_all();
    for (NodeId node = 0; node < 3; ++node) host(node).logs_code = logs_code;
    start_all();
    run_until(305ms);
  }

  void restart(NodeId node) {
    host(node).post_to_all([](shard::Worker& worker) { worker.retire(); });
    for (const Time limit = now() + 2s; !host(node).retired() && now() < limit;) run_for(1ms);
    kill(node);
    start(node);
    run_for(1003ms);
  }

  void restart_all() {
    for (NodeId node = 0; node < 3; ++node) restart(node);
  }

  /// Shards still hear of releases, but get no messages.
  void hold_messages() { lost_kind = shard::Envelope::Kind::parcel; }

  /// The sums up to 700 ms have left, and the last of them are on no disk, as in a log of format 2.
  void lose_what_was_let_out() {
    run_until(505ms);
    lose_power_under_leases(*this, 200ms);
    ASSERT_EQ(outside.sums.rbegin()->first, Tag{700ms});
  }

  /// Stops, and expects every tick's sum exactly once, made by these versions one after the other.
  void expect_versions(const Versions& expected) {
    const Time end = (now() / 10ms + 20) * 10ms;
    ASSERT_TRUE(stop_at({end}));
    ASSERT_EQ(outside.sums.size(), end / 10ms + 1);
    Versions versions;
    std::uint64_t count = 0;
    std::uint64_t before = 0;
    for (const auto& [tag, sum] : outside.sums) {
      const std::uint64_t added = sum - std::exchange(before, sum);
      ASSERT_EQ(added % ++count, 0U);
      if (versions.empty() || versions.back() != added / count) versions.push_back(added / count);
    }
    EXPECT_EQ(versions, expected);
    expect_sound();
  }

  void expect_sound() {
    EXPECT_EQ(outside.contradictions, 0U);
    for (const sim::Happenings::Entry& halt : happenings.halts) ADD_FAILURE() << halt.text;
    for (const audit::Violation& violation : verify(true).violations.first) ADD_FAILURE() << violation.text;
  }

  std::size_t quarantines() { return records<history::Quarantine>(shard()).size(); }
};

void expect_change_at(Time from, std::uint64_t before, std::uint64_t after) {
  EXPECT_EQ(version_at(tick_from(from) - 10ms), before);
  EXPECT_EQ(version_at(tick_from(from)), after);
}

TEST(Code, AReleaseBeginsAtItsTagAndSoDoesItsRollback) {
  for (const std::uint32_t copies : {1U, 2U, 3U}) {
    Deployment relay{copies};
    const Time forth = relay.apply(version<2>());
    relay.restart_all();
    const Time back = relay.apply(version<1>());
    relay.restart_all();
    relay.expect_versions({1, 2, 1});
    expect_change_at(forth, 1, 2);
    expect_change_at(back, 2, 1);
    EXPECT_EQ(relay.quarantines(), 0U);
  }
}

TEST(Code, AnyNodeMayCrashAtAnyStageOfARelease) {
  for (const Duration after : {0ms, 2ms, 150ms, 205ms, 260ms}) {
    for (NodeId crashed = 0; crashed < 3; ++crashed) {
      SCOPED_TRACE(fmt::format("node {} crashed after {} ms", crashed, after / 1ms));
      Deployment relay;
      relay.apply(version<2>());
      relay.run_for(after);
      relay.kill(crashed);
      relay.run_for(300ms);
      EXPECT_GT(outside.sums.rbegin()->first.time, relay.now() - 20ms);
      relay.start(crashed);
      relay.run_for(2s);
      relay.expect_versions({1, 2});
      EXPECT_EQ(relay.quarantines(), 0U);
    }
  }
}

TEST(Code, ABacklogKeepsTheBindingsOfItsTagsThroughRestartsAndMoreVersions) {
  Deployment relay;
  relay.hold_messages();
  const Time second = relay.apply(version<2>());
  relay.restart_all();
  const Time heavier = relay.bind({2, weighing(5)});
  relay.run_until(30s);
  const Time third = relay.apply(version<3>());
  relay.restart_all();
  relay.lost_kind.reset();
  relay.run_for(5s);
  EXPECT_EQ(relay.schedule_of("adder"), history::Schedule{{3}});
  relay.expect_versions({1, 2, 10, 3});
  expect_change_at(second, 1, 2);
  expect_change_at(heavier, 2, 10);
  expect_change_at(third, 10, 3);
}

TEST(Code, ATrialEndsByItselfWhileItsShardIsCutOff) {
  Deployment relay;
  const Time from = relay.apply(version<2>(), 1s);
  relay.run_for(500ms);
  relay.out_of_reach = relay.shard();
  relay.restart_all();
  relay.out_of_reach.reset();
  relay.run_for(2s);
  relay.expect_versions({1, 2, 1});
  expect_change_at(from, 1, 2);
  expect_change_at(from + 1s, 2, 1);
}

TEST(Code, AShardThatHearsLateLogsWhereTheSpanBeganAndSkipsNoConfirmation) {
  Deployment relay;
  relay.lost_kind = shard::Envelope::Kind::settings_answer;
  const Time confirmed = relay.apply(version<2>());
  relay.run_for(1s);
  const Time tried = relay.apply(version<3>(), 3s);
  relay.run_for(1s);
  relay.lost_kind.reset();
  relay.run_for(1s);
  const Time began = relay.records<history::Rebind>(relay.shard()).back().from;
  EXPECT_GT(began, confirmed + 1s);
  relay.run_for(3s);
  relay.expect_versions({1, 3, 2});
  expect_change_at(began, 1, 3);
  expect_change_at(tried + 3s, 3, 2);
}

TEST(Code, ACasualtyOfATrialMakesItsFailedStepInTheEarlierBinding) {
  Deployment relay;
  outside.adder_throws_at = 100;
  relay.apply(version<2>());
  const Time from = relay.apply(version<3>(), 10s);
  relay.run_until(2s);
  ASSERT_EQ(relay.quarantines(), 1U);
  relay.give_back(from, 10s);
  relay.run_for(100ms);
  relay.release();
  relay.run_for(1s);
  relay.expect_versions({1, 2, 3, 2});
  expect_change_at(990ms, 3, 2);
}

TEST(Code, CodeThatCannotLoadAStateIsQuarantinedAndMakesNoStep) {
  Deployment relay;
  const Time from = relay.apply(version<2, std::uint32_t>(), 10s);
  relay.run_for(1s);
  EXPECT_THAT(relay.status_of("adder").quarantined.at(0).reason, HasSubstr("could not load"));
  EXPECT_EQ(outside.sums.rbegin()->first.time, tick_from(from) - 10ms);
  relay.give_back(from, 10s);
  relay.run_for(100ms);
  relay.release();
  relay.run_for(1s);
  relay.expect_versions({1});
}

TEST(Code, AReleaseFromQuarantineOnlyTriesAgainWhateverCodeHasComeSince) {
  Deployment relay;
  outside.adder_throws_at = 60;
  relay.run_until(2s);
  relay.apply(version<2>());
  relay.restart_all();
  relay.release();
  relay.run_for(1s);
  EXPECT_EQ(relay.quarantines(), 2U);
  EXPECT_EQ(outside.sums.size(), 59U);
}

TEST(Code, AMendReplacesTheStuckModuleInEverySpanAndKeepsTheirParams) {
  Deployment relay;
  outside.adder_throws_at = 60;
  const Time heavier = relay.bind({1, weighing(5)});
  relay.run_until(2s);
  const Time heaviest = relay.bind({1, weighing(7)});
  const Time later = relay.apply(version<3>());
  relay.run_for(1s);
  EXPECT_THAT(relay.mend(version<2>()), testing::SizeIs(testing::Ge(2)));
  relay.run_for(1s);
  EXPECT_THAT(relay.mend(version<4>()), IsEmpty());
  relay.restart_all();
  EXPECT_THAT(relay.status_of("adder").code.mended, ElementsAre(0));
  const Time last = relay.apply(version<4>());
  relay.run_for(500ms);
  EXPECT_THAT(relay.status_of("adder").code.mended, IsEmpty());
  relay.expect_versions({1, 5, 10, 14, 3, 4});
  expect_change_at(heavier, 1, 5);
  expect_change_at(590ms, 5, 10);
  expect_change_at(heaviest, 10, 14);
  expect_change_at(later, 14, 3);
  expect_change_at(last, 3, 4);
}

TEST(Code, AMendWithParamsReplacesTheStuckSpanAlone) {
  Deployment relay;
  const Time bad = relay.bind({1, weighing(0)});
  relay.run_for(1s);
  const Time good = relay.bind({1, weighing(7)});
  relay.run_for(1s);
  ASSERT_EQ(relay.quarantines(), 1U);
  EXPECT_THAT(relay.mend(version<2>(), weighing(3)), testing::SizeIs(1));
  relay.run_for(1s);
  relay.expect_versions({1, 6, 7});
  expect_change_at(bad, 1, 6);
  expect_change_at(good, 6, 7);
}

TEST(Code, AMendIsRefusedWhileTheLeaderLacksItsModule) {
  Deployment relay;
  outside.adder_throws_at = 60;
  relay.run_until(1s);
  const auto reply = relay.ask(relay.shard(), protocol::Mend{{{0, 2}}});
  EXPECT_TRUE(std::get<protocol::Refused>(reply.value()).temporary);
  EXPECT_EQ(relay.schedule_of("adder"), history::Schedule{{1}});
}

/// The adder's backlog has a span of version 2, which no host has any more. Returns when that begins.
Time lose_the_module_of_a_backlog(Deployment& relay) {
  relay.hold_messages();
  const Time from = relay.apply(version<2>());
  relay.run_for(1s);
  relay.apply(version<3>());
  relay.run_for(1s);
  relay.kill_all();
  relay.delete_module(2);
  relay.lost_kind.reset();
  relay.start_all();
  relay.run_for(3s);
  EXPECT_EQ(outside.sums.rbegin()->first.time, tick_from(from) - 10ms);
  EXPECT_THAT(relay.status_of("adder").code.waiting,
              ElementsAre(Field(&protocol::CodeStatus::Waiting::module, 2)));
  return from;
}

TEST(Code, ABacklogWaitsForItsModuleUntilAnyCopyIsBroughtIt) {
  for (NodeId brought = 0; brought < 3; ++brought) {
    for (const bool fetches : {false, true}) {
      Deployment relay;
      for (NodeId node = 0; node < 3; ++node) relay.host(node).modules.fetches = fetches;
      const Time from = lose_the_module_of_a_backlog(relay);
      EXPECT_EQ(relay.copy_status(brought).code.lacking, 2U);
      relay.ship(version<2>(), brought);
      relay.run_for(5s);
      relay.expect_versions({1, 2, 3});
      expect_change_at(from, 1, 2);
    }
  }
}

TEST(Code, AStandInMakesNoNewStepsButAMendDoes) {
  Deployment relay;
  for (NodeId node = 0; node < 3; ++node) relay.host(node).modules.stand_ins[2] = version<4>().catalog;
  const Time from = lose_the_module_of_a_backlog(relay);
  relay.mend(version<4>());
  relay.run_for(3s);
  relay.expect_versions({1, 4, 3});
  expect_change_at(from, 1, 4);
}

TEST(Code, ALeaderLogsNoRebindBeforeItHasTheModule) {
  Deployment relay;
  relay.bind({2});
  relay.run_for(2s);
  EXPECT_GT(outside.sums.rbegin()->first.time, relay.now() - 100ms);
  EXPECT_EQ(relay.schedule_of("adder"), history::Schedule{{1}});
  relay.ship(version<2>(), (relay.home_of("adder") + 1) % 3);
  relay.run_for(3s);
  relay.expect_versions({1, 2});
}

TEST(Code, ALeaderThatMissedTheShippingFetchesTheModuleAndKeepsTheLead) {
  for (const Duration phase : {0ms, 60ms, 120ms, 180ms}) {
    Deployment relay;
    relay.run_for(phase);
    const NodeId home = relay.home_of("adder");
    relay.ship(version<2>(), (home + 1) % 3);
    relay.ship(version<2>(), (home + 2) % 3);
    relay.host(home).modules.fetches = false;
    relay.happenings.takeovers.clear();
    relay.bind({2});
    relay.run_for(150ms);
    relay.host(home).modules.fetches = true;
    relay.run_for(3s);
    EXPECT_THAT(relay.happenings.takeovers, IsEmpty());
    relay.expect_versions({1, 2});
  }
}

TEST(Code, ANewDiskFetchesWhatTheLogNames) {
  Deployment relay;
  relay.hold_messages();
  relay.apply(version<2>());
  relay.run_for(1s);
  relay.apply(version<3>());
  for (NodeId node = 0; node < 3; ++node) {
    relay.run_for(3s);
    relay.kill(node);
    relay.host(node).wipe();
    relay.start(node);
  }
  relay.lost_kind.reset();
  relay.run_for(5s);
  relay.expect_versions({1, 2, 3});
}

TEST(Code, ACopyThatLacksTheModuleSaysSoAndLeavesTheLeadToAnother) {
  Deployment relay;
  const NodeId home = relay.home_of("adder");
  relay.apply(version<2>());
  relay.run_for(500ms);
  relay.kill(home);
  relay.host(home).wipe();
  relay.host(home).modules.fetches = false;
  relay.start(home);
  relay.run_for(3s);
  EXPECT_EQ(relay.copy_status(home).code.lacking, 2U);
  const NodeId leader = relay.leader_of(relay.shard()).value();
  EXPECT_NE(leader, home);

  relay.kill(leader);
  relay.run_for(500ms);
  EXPECT_EQ(relay.leader_of(relay.shard()), 3 - home - leader);
  relay.start(leader);
  relay.host(home).modules.fetches = true;
  relay.run_for(5s);
  EXPECT_EQ(relay.leader_of(relay.shard()), home);
  relay.expect_versions({1, 2});
}

TEST(Code, AModuleThatIsStillLoadingIsAwaitedAndNotMissed) {
  Deployment relay;
  relay.apply(version<2>());
  relay.apply(version<2>(), forever, "recorder");
  relay.run_for(555ms);
  relay.kill_all();
  for (NodeId node = 0; node < 3; ++node) relay.host(node).modules.load_time = 700ms;
  relay.start_all();
  relay.run_for(3s);
  relay.apply(version<3>());
  relay.run_for(2s);
  for (const sim::Happenings::Entry& warning : relay.happenings.warnings) ADD_FAILURE() << warning.text;
  relay.expect_versions({1, 2, 3});
}

TEST(Code, ACopyTakesTheLeadBackOnlyOnceItsModulesHaveLoaded) {
  Deployment relay;
  const NodeId home = relay.home_of("adder");
  relay.apply(version<2>());
  relay.run_for(1s);
  relay.kill(home);
  relay.run_for(1s);
  relay.host(home).modules.load_time = 3s;
  relay.start(home);
  for (const Time end = relay.now() + 8s; relay.now() < end; relay.run_for(10ms))
    ASSERT_GT(outside.sums.rbegin()->first.time, relay.now() - 100ms);
  EXPECT_EQ(relay.leader_of(relay.shard()), home);
  relay.expect_versions({1, 2});
}

/// No host has version 2, which has made steps since the adder's last snapshot.
void lose_the_module_of_logged_steps(Deployment& relay) {
  relay.apply(version<2>());
  relay.run_for(555ms);
  relay.kill_all();
  relay.delete_module(2);
  relay.start_all();
  relay.run_for(1s);
  const std::size_t sums = outside.sums.size();
  relay.run_for(2s);
  EXPECT_EQ(outside.sums.size(), sums);
  EXPECT_FALSE(relay.leader_of(relay.shard()));
  for (NodeId node = 0; node < 3; ++node)
    EXPECT_THAT(relay.copy_status(node).detail, HasSubstr("lacks the code 0000000000000002"));
}

TEST(Code, AShardWaitsForTheModuleOfItsLoggedStepsUntilOneCopyIsBroughtIt) {
  for (NodeId brought = 0; brought < 3; ++brought) {
    Deployment relay;
    for (NodeId node = 0; node < 3; ++node) relay.host(node).modules.fetches = false;
    lose_the_module_of_logged_steps(relay);
    relay.ship(version<2>(), brought);
    relay.run_for(5s);
    relay.expect_versions({1, 2});
  }
}

TEST(Code, OrUntilAStandInHasMadeThemAgainWhichNoCopyThenNeeds) {
  Deployment relay;
  lose_the_module_of_logged_steps(relay);
  relay.kill_all();
  for (NodeId node = 0; node < 3; ++node) relay.host(node).modules.stand_ins[2] = version<2>().catalog;
  relay.options.snapshot_interval = 1h;
  relay.start_all();
  relay.run_for(2s);
  relay.kill_all();
  for (NodeId node = 0; node < 3; ++node) relay.host(node).modules.stand_ins.clear();
  relay.start_all();
  relay.run_for(2s);
  relay.mend(version<4>());
  relay.run_for(3s);
  relay.expect_versions({1, 2, 4});
}

TEST(Code, OnceASwitchIsCommittedTheEarlierModuleIsNotNeeded) {
  Deployment relay;
  relay.apply(version<2>());
  relay.run_for(500ms);
  relay.options.snapshot_interval = 1h;
  relay.restart_all();
  relay.apply(version<3>());
  relay.run_for(300ms);
  relay.kill_all();
  relay.delete_module(2);
  relay.start_all();
  relay.run_for(3s);
  relay.expect_versions({1, 2, 3});
  EXPECT_EQ(relay.quarantines(), 0U);
}

TEST(Code, AfterACleanStopAFederateCanBeMendedWithoutItsModule) {
  Deployment relay;
  relay.apply(version<2>());
  ASSERT_TRUE(relay.stop_at({1s}));
  ASSERT_TRUE(relay.conclude_stop());
  relay.kill_all();
  relay.delete_module(2);
  relay.start_all();
  relay.run_for(2s);
  relay.mend(version<3>());
  relay.run_for(2s);
  const auto first = outside.sums.upper_bound({1s});
  ASSERT_NE(first, outside.sums.end());
  EXPECT_EQ(first->second, outside.sums.at({1s}) + 3UL * 102);
}

TEST(Code, SpansAreDroppedOnceTheirTagsArePast) {
  Deployment relay;
  relay.ship(version<2>());
  relay.try_to_bind({2}, forever, {"counter", "adder", "recorder"}).value();
  relay.run_for(5s);
  for (const char* federate : {"counter", "adder", "recorder"})
    EXPECT_THAT(relay.status_of(federate).code.scheduled, ElementsAre(2));
}

TEST(Code, AFederateWithNoMoreStepsLeavesItsEarlierModuleAllTheSame) {
  std::string file = relay_file();
  file.insert(file.find("[federate.adder]"), "timers.tick.period = '1h'\n");
  ReleasingRelay relay{file, version<1>().catalog, 3};
  relay.run_until(305ms);
  relay.apply(version<2>());
  relay.run_for(25s);
  EXPECT_EQ(relay.schedule_of("adder"), history::Schedule{{2}});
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
  relay.apply({7, catalog_of<Counter, FragileAdder, Recorder>()});
  relay.run_for(3s);
  const ShardId shard = relay.shard();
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

  FragileAdder::failed_starts = 0;
  restart_the_others();
  ASSERT_TRUE(relay.leader_of(shard));
  relay.start(behind);
  relay.run_for(3s);
  EXPECT_EQ(relay.leader_of(shard), behind);

  relay.mend(version<2>());
  relay.out_of_reach.reset();
  relay.run_for(5s);
  EXPECT_EQ(FragileAdder::failed_starts, 0);
  relay.expect_versions({1, 2});
}

TEST(Code, WhatLeftBeforeAPowerCutIsMadeAgainByTheCodeThatMadeIt) {
  Deployment relay;
  relay.lose_what_was_let_out();
  relay.hold_messages();
  for (const sim::Module& module : {version<2>(), version<3>()}) {
    relay.start_all();
    relay.run_for(2s);
    relay.apply(module);
    relay.run_for(1s);
    for (NodeId node = 0; node < 3; ++node) relay.lose_power(node);
  }
  relay.lost_kind.reset();
  relay.start_all();
  relay.run_for(3s);
  relay.expect_versions({1, 2, 3});
  EXPECT_EQ(relay.quarantines(), 0U);
}

/// Its logs name no code, as in format 1.
class UnnamedDeployment : public Deployment {
 public:
  UnnamedDeployment() : Deployment(3, false) {}

  void upgrade(bool with_stand_in) {
    for (NodeId node = 0; node < 3; ++node) {
      host(node).logs_code = true;
      if (with_stand_in) host(node).modules.stand_ins[unknown_code] = version<1>().catalog;
    }
    start_all();
    run_for(2s);
  }
};

TEST(Code, StepsThatNameNoCodeAreMadeAgainOnlyWithConsent) {
  UnnamedDeployment relay;
  relay.run_until(755ms);
  relay.kill_all();
  const std::size_t sums = outside.sums.size();
  relay.upgrade(false);
  EXPECT_EQ(outside.sums.size(), sums);
  EXPECT_EQ(relay.copy_status(0).code.lacking, unknown_code);
  EXPECT_THAT(relay.copy_status(0).detail, HasSubstr("--stand-in-for 0000000000000000"));

  relay.kill_all();
  relay.upgrade(true);
  relay.expect_versions({1});
}

TEST(Code, ALogThatNamesNoCodeRunsOnAndThenNamesIt) {
  UnnamedDeployment relay;
  relay.lose_what_was_let_out();
  relay.upgrade(true);
  EXPECT_EQ(relay.records<history::Switch>(relay.shard()).at(0).afresh, false);
  relay.apply(version<2>());
  relay.run_for(1s);
  relay.expect_versions({1, 2});
}

void expect_printers(const std::map<Time, std::uint64_t>& from) {
  for (const auto& [tag, version] : printers.took)
    ASSERT_EQ(version, std::prev(from.upper_bound(tag.time))->second) << tag.time / 1ms;
}

TEST(Code, AJammedSinkGetsEachMessageInTheBindingOfItsTag) {
  Deployment relay;
  printers.jammed = 1;
  const Time second = relay.apply(version<2>(), forever, "recorder");
  relay.run_for(2s);
  const Time third = relay.apply(version<3>(), forever, "recorder");
  relay.run_for(20s);
  relay.restart_all();
  EXPECT_LT(outside.sums.size(), 35U);
  printers.jammed = 0;
  relay.run_for(3s);
  EXPECT_EQ(relay.schedule_of("recorder"), history::Schedule{{3}});
  relay.expect_versions({1});
  expect_printers({{0s, 1}, {second, 2}, {third, 3}});
}

TEST(Code, AFailingSinkIsMendedOrHasItsTrialGivenBack) {
  for (const bool is_mended : {false, true}) {
    Deployment relay;
    printers.jammed = 2;
    const Time from = relay.apply(version<2>(), 5s, "recorder");
    relay.run_for(1s);
    ASSERT_THAT(relay.status_of("recorder").failing_sinks, ElementsAre(0));
    if (is_mended) {
      relay.mend(version<3>(), {}, "recorder");
    } else {
      relay.give_back(from, 5s, "recorder");
    }
    relay.run_for(6s);
    relay.expect_versions({1});
    expect_printers({{0s, 1}, {from, is_mended ? 3 : 1}, {from + 5s, 1}});
  }
}

/// One node at a time loses its process, its power or its disk.
void strike(Deployment& relay, std::minstd_rand& dice) {
  const NodeId node = dice() % 3;
  dice() % 2 == 0 ? relay.kill(node) : relay.lose_power(node);
  const bool is_wiped = dice() % 4 == 0;
  if (is_wiped) relay.host(node).wipe();
  relay.host(node).modules.load_time = dice() % 3 * 100ms;
  relay.run_for(dice() % 400 * 1ms);
  relay.start(node);
  relay.run_for(is_wiped ? 3s : dice() % 1000 * 1ms);
}

TEST(Code, RandomReleasesAndFaultsLeaveEachTagTheBindingThatItsLogGives) {
  const std::array modules{version<1>(), version<2>(), version<3>(), version<4>()};
  std::size_t releases = 0;
  for (std::uint32_t seed = 1; seed <= 12 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    std::minstd_rand dice{seed};
    Deployment relay;
    for (int turn = 0; turn < 12; ++turn) {
      const sim::Module& module = modules.at(dice() % modules.size());
      relay.ship(module, 0);
      relay.ship(module, 1);
      const Duration lasts = dice() % 2 == 0 ? forever : Duration{dice() % 2000 * 1ms};
      releases += relay.try_to_bind({module.id, weighing(1 + dice() % 2 * 6)}, lasts, {"adder"}) ? 1 : 0;
      relay.try_to_bind({module.id}, lasts, {"recorder"});
      relay.lost_kind = dice() % 3 == 0 ? std::optional{shard::Envelope::Kind::parcel} : std::nullopt;
      printers.jammed = dice() % 8;
      relay.run_for(dice() % 300 * 1ms);
      strike(relay, dice);
    }
    relay.lost_kind.reset();
    printers.jammed = 0;
    relay.run_for(10s);
    ASSERT_TRUE(relay.stop_at({tick_from(relay.now() + 200ms)}));
    ASSERT_EQ(outside.sums.size(), outside.sums.rbegin()->first.time / 10ms + 1);
    history::Schedule adder;
    history::Schedule recorder;
    for (const history::Rebind& note : relay.records<history::Rebind>(relay.shard())) adder.apply(note);
    for (const history::Rebind& note : relay.records<history::Rebind>(relay.shard("recorder")))
      recorder.apply(note);
    for (const auto& [tag, version] : printers.took | std::views::drop(1)) {
      const history::Binding& binding = adder.at(tag.time);
      ASSERT_EQ(version_at(tag.time),
                binding.module * from_bytes<Weight>(binding.params_or(weighing(1))).weight);
      ASSERT_EQ(version, recorder.at(tag.time).module);
    }
    relay.expect_sound();
  }
  EXPECT_GT(releases, 100U);
}

}  // namespace
}  // namespace tw::recovery
