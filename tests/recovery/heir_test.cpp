#include <gmock/gmock.h>

#include "recovery/relay.hpp"

namespace tw::recovery {
namespace {

/// The relay under a budget that is shorter than an election.
class HotHeir : public testing::Test {
 protected:
  explicit HotHeir(const std::string& file = tight_file())
      : relay(file, catalog_of<Counter, Adder, Recorder>(), 3) {
    relay.run_until(3s + 3ms);
  }

  static std::string tight_file() {
    std::string file = relay_file();
    return file.replace(file.find("100ms"), 5, "40ms");
  }

  /// The lead is home again by `end`.
  void expect_every_tick_on_time(Time end) {
    const auto ticks = static_cast<std::size_t>(end / 10ms + 11);
    relay.run_until(end);
    EXPECT_EQ(relay.leader_of(relay.find("adder").shard), home);
    relay.expect_exact(end + 100ms, ticks);
    std::map<Tag, Time> first_releases;
    for (const sim::Happenings::Release& release : relay.happenings.releases)
      first_releases.try_emplace(release.tag, release.time);
    ASSERT_EQ(first_releases.size(), ticks);
    for (const auto& [tag, time] : first_releases) ASSERT_LE(time - tag.time, 40ms) << tag.time.count();
  }

  Relay relay;
  NodeId home = relay.home_of("adder");
};

TEST_F(HotHeir, MissesNoTickWhenANodeLosesPowerAndReturns) {
  const NodeId heir = relay.status_of("adder").heir;
  relay.lose_power(home);
  relay.run_for(500ms);
  EXPECT_EQ(relay.leader_of(relay.find("adder").shard), heir);
  EXPECT_EQ(relay.status_of("adder").cause, TakeoverCause::leader_late);
  relay.start(home);
  relay.run_for(2s);
  EXPECT_EQ(relay.leader_of(relay.find("adder").shard), home);
  EXPECT_EQ(relay.status_of("adder").cause, TakeoverCause::handed_over);
  expect_every_tick_on_time(6s);
}

TEST_F(HotHeir, MissesNoTickWhenANodeIsCutOffForTwoSeconds) {
  const NodeId heir = relay.status_of("adder").heir;
  relay.isolate(home);
  relay.run_for(2s);
  EXPECT_EQ(relay.leader_of(relay.find("adder").shard), heir);
  EXPECT_EQ(relay.status_of("adder").cause, TakeoverCause::leader_late);
  relay.heal();
  expect_every_tick_on_time(30s);
}

TEST_F(HotHeir, MissesNoTickWhenANodeSendsEverythingLateForThreeSeconds) {
  const NodeId heir = relay.status_of("adder").heir;
  for (const NodeId peer : {(home + 1) % 3, (home + 2) % 3})
    relay.fabric.set_weather(home, peer, {.delay = 15ms});
  relay.run_for(3s);
  EXPECT_EQ(relay.leader_of(relay.find("adder").shard), heir);
  EXPECT_EQ(relay.status_of("adder").cause, TakeoverCause::leader_late);
  relay.fabric.clear_local_weather();
  expect_every_tick_on_time(30s);
}

TEST_F(HotHeir, OfANodesSecondShardIsNotOnTheThreadThatWouldGetItsFirst) {
  const NodeId burdened = relay.status_of("adder").heir;
  relay.isolate(home);
  relay.run_for(1s);
  relay.heal();
  relay.run_for(2s);
  // Meanwhile both of its shards have the same heir.
  const NodeId third = 3 - home - burdened;
  relay.kill(third);
  relay.run_for(1s);
  relay.start(third);
  relay.run_for(4s);
  std::vector<NodeId> heirs;
  for (const char* federate : {"counter", "adder", "recorder"}) {
    const protocol::ShardStatus status = relay.status_of(federate);
    if (status.leader == burdened) heirs.push_back(status.heir);
  }
  EXPECT_THAT(heirs, testing::UnorderedElementsAre((burdened + 1) % 3, (burdened + 2) % 3));
}

TEST_F(HotHeir, KeepsTheShardUntilEvenOneClientHasHadTimeToDialTheRestartedNode) {
  const ShardId shard = relay.find("adder").shard;
  const NodeId heir = relay.status_of("adder").heir;
  relay.kill(home);
  relay.run_for(500ms);
  relay.request(relay.connect(shard, heir, [](const auto&) {}), protocol::OpenSession{"gate", 1});
  relay.start(home);
  relay.run_for(4s);
  EXPECT_EQ(relay.leader_of(shard), heir);
  relay.run_for(3s);
  EXPECT_EQ(relay.leader_of(shard), home);
}

/// A client has its question open at the heir of a node that is cut off, and has just had the answer.
class ClientOfHeir : public HotHeir {
 protected:
  ClientOfHeir() {
    const auto watch = relay.connect(shard, heir, [this](const auto& reply) { news = reply; });
    relay.request(watch, protocol::AwaitTakeover{});
    relay.run_for(50ms);
    EXPECT_FALSE(news);
    relay.isolate(home);
    for (const Time end = relay.now() + 1s; !news && relay.now() < end;) relay.run_for(20us);
    const auto call =
        relay.connect(shard, heir, [this](const auto& reply) { replies.push_back(reply.value()); });
    relay.request(call, protocol::AwaitServing{});
    relay.request(call, protocol::OpenSession{"gate", 1});
  }

  ShardId shard = relay.find("adder").shard;
  NodeId heir = relay.status_of("adder").heir;
  std::optional<protocol::Reply> news;
  std::vector<protocol::Reply> replies;
};

TEST_F(ClientOfHeir, IsCalledOverBeforeTheVoteAndNeedNotAskAgain) {
  const auto told = std::get<protocol::Leadership>(news.value());
  EXPECT_EQ(told.state, "candidate");
  relay.run_for(100ms);
  ASSERT_EQ(replies.size(), 2U);
  EXPECT_TRUE(std::get<protocol::Leadership>(replies[0]).serving);
  EXPECT_EQ(std::get<protocol::Leadership>(replies[0]).term, told.term);
  EXPECT_TRUE(std::holds_alternative<protocol::SessionOpened>(replies[1]));
}

TEST_F(ClientOfHeir, IsSentAwayIfTheVoteFailsAndWhatItSentAheadIsDropped) {
  relay.isolate(heir);
  relay.run_for(500ms);
  relay.heal();
  relay.isolate(home);
  relay.run_for(2s);
  ASSERT_EQ(replies.size(), 1U);
  EXPECT_TRUE(std::holds_alternative<protocol::NotLeader>(replies[0]));
}

class HotHeirOfASkippingTimer : public HotHeir {
 protected:
  HotHeirOfASkippingTimer()
      : HotHeir(tight_file().insert(tight_file().find("[federate.adder]"), "timers.tick.skip = true\n")) {}
};

TEST_F(HotHeirOfASkippingTimer, MakesTheTicksThatCanStillBeInTime) {
  relay.run_for(5ms);
  relay.isolate(relay.home_of("counter"));
  relay.run_for(1s);
  relay.heal();
  expect_every_tick_on_time(5s);
}

TEST_F(HotHeir, DoesNotQuarantineAFederateThatOnceReplayedDifferently) {
  outside.biased_second_run_of = 350;
  relay.run_until(5s);
  ASSERT_EQ(outside.runs_of_that, 2) << "the heir has replayed it";
  relay.lose_power(home);
  relay.run_for(500ms);
  EXPECT_THAT(relay.status_of("adder").quarantined, testing::IsEmpty());
  relay.expect_exact(6s, 601);
}

struct Toiler : Federate {
  struct State {
    std::uint64_t ticks = 0;
  };
  static inline Duration cost{};
  static inline std::map<std::uint64_t, int> runs;  // By tick.
  Timer tick{this, "tick", {.period = 2ms}};

  void declare(Reactions<State>& react) const {
    react.on(tick).run([](State& state) {
      sim::Host::spend(cost);
      ++runs[++state.ticks];
    });
  }
};

class HeirsReplay : public testing::Test {
 protected:
  void start(Duration cost) {
    Toiler::cost = cost;
    Toiler::runs.clear();
    cluster.start_all();
    cluster.run_until(2s);
  }

  /// The ticks that the leader has run, and the heir has not.
  static std::ptrdiff_t backlog() {
    return std::ranges::count_if(Toiler::runs,
                                 [](const auto& each) { return each.first > 900 && each.second == 1; });
  }
  std::ptrdiff_t largest_backlog() {
    std::ptrdiff_t largest = 0;
    for (; cluster.now() < 2200ms; cluster.run_for(1ms)) largest = std::max(largest, backlog());
    return largest;
  }

  sim::Cluster cluster{R"(federate.toiler.type = "Toiler"
                          budget.soon = { federates = "toiler", within = "40ms" })",
                       catalog_of<Toiler>(), 3, 3};
};

TEST_F(HeirsReplay, GoesInRuns) {
  start(10us);
  EXPECT_THAT(largest_backlog(), testing::AllOf(testing::Ge(15), testing::Le(25)));
}

TEST_F(HeirsReplay, HasShorterRunsIfStepsAreSlow) {
  start(900us);
  EXPECT_LE(largest_backlog(), 12);
}

TEST_F(HeirsReplay, CatchesUpWithASilentLeaderBeforeItsWaitIsOver) {
  start(10us);
  const ShardId shard = cluster.find("toiler").shard;
  const std::optional<NodeId> home = cluster.leader_of(shard);
  // Early in a gathering, so that its end cannot be the cause.
  for (int left = 50; left > 0 && backlog() > 1; --left) cluster.run_for(1ms);
  for (int left = 50; left > 0 && backlog() < 4; --left) cluster.run_for(1ms);
  ASSERT_GE(backlog(), 4);
  cluster.host(home.value()).pause();
  cluster.run_for(16ms);
  EXPECT_LE(backlog(), 1);
}

}  // namespace
}  // namespace tw::recovery
