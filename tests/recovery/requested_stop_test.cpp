// Stops that the nodes see through themselves: one that a federate asks for, and one that was planned.

#include "client/stop_tally.hpp"
#include "recovery/old_lease.hpp"
#include "recovery/relay.hpp"
#include "storage/log_reader.hpp"

namespace tw::recovery {
namespace {

Tag last_run;

/// Runs at every microsecond, or at every microstep, and asks for a stop from its third tag on.
struct Restless : Federate {
  struct State {
    std::uint64_t steps = 0;
  };
  struct Params {
    std::int64_t pause_ns = 0;
  };
  Timer start{this, "start", {.offset = 100ms}};
  Action<bool> again{this, "again"};

  void declare(Reactions<State, Params>& react) const {
    react.on(start).writes(again).run(
        [](const Params& params, Scheduler<bool> next) { next.after(Duration{params.pause_ns}, true); });
    react.on(again).writes(again).run(
        [](State& state, const Params& params, Tag tag, Context context, Scheduler<bool> next) {
          last_run = std::max(last_run, tag);
          if (++state.steps >= 2) context.request_stop();
          next.after(Duration{params.pause_ns}, true);
        });
  }
};

std::string restless_file(Duration pause) {
  return fmt::format("[federate.restless]\ntype = \"Restless\"\nparams.pause_ns = {}\n", pause.count());
}

class RequestedStop : public testing::Test {
 protected:
  RequestedStop() { last_run = {}; }
  abi::Catalog catalog_ = catalog_of<Restless, Counter, Adder, Recorder>();
};

TEST_F(RequestedStop, TheAskerRunsNoLaterTag) {
  for (const auto& [pause, third] : {std::pair{1us, Tag{100002us}}, std::pair{0us, Tag{100ms, 2}}}) {
    last_run = {};
    Relay relay{restless_file(pause), catalog_, 3};
    relay.run_until(101ms);
    ASSERT_EQ(last_run, third);
    relay.run_until(200ms);
    EXPECT_EQ(relay.status_of("restless").stop, third);
    EXPECT_TRUE(relay.status_of("restless").drained);
    EXPECT_EQ(relay.happenings.stop_requests.size(), 1U);
  }
}

/// What a node does when a leader asks it to.
std::optional<Tag> see_through(Relay& relay) {
  client::StopTally tally{relay.ticking(), relay.decider(), client::StopTally::AtOnce{}};
  for (const Time limit = relay.now() + 5s; !tally.complete(); relay.run_for(1ms)) {
    if (relay.now() > limit) return std::nullopt;
    for (const ShardSpec& shard : relay.plan().shards)
      tally.answered(shard.id,
                     std::get<protocol::ShardStatus>(relay.ask(shard.id, tally.ask(shard.id)).value()));
  }
  return tally.tag();
}

TEST_F(RequestedStop, IsAgreedAtTheEarliestTagThatNoShardHasPassed) {
  Relay relay{restless_file(1ms) + relay_file() + "[[apart]]\nfederates = ['restless', 'counter']\n",
              catalog_, 3};
  relay.run_until(135ms);
  EXPECT_EQ(last_run, Tag{102ms});
  EXPECT_EQ(see_through(relay), Tag{130ms});
  EXPECT_EQ(last_run, Tag{130ms});
  relay.expect_exact(130ms, 14);
  EXPECT_EQ(relay.happenings.stop_requests.size(), 1U) << "it asked at each step, and is named once";
}

TEST_F(RequestedStop, OutlivesTheNodeThatWasToSeeItThrough) {
  Relay relay{restless_file(1ms), catalog_, 3};
  relay.run_until(200ms);
  const NodeId first = relay.home_of("restless");
  relay.kill(first);
  relay.run_until(10s);
  EXPECT_EQ(last_run, Tag{102ms});
  ASSERT_FALSE(relay.happenings.unattended_stops.empty());
  EXPECT_NE(relay.happenings.unattended_stops.back().node, first);
}

TEST_F(RequestedStop, IsOverAtTheNextStart) {
  Relay relay{restless_file(1ms), catalog_, 3};
  relay.run_until(200ms);
  ASSERT_EQ(see_through(relay), Tag{102ms});
  for (NodeId node = 0; node < 3; ++node) relay.kill(node);
  relay.run_until(1s);
  relay.start_all();
  relay.run_until(3s);
  EXPECT_EQ(see_through(relay), Tag{103ms}) << "it goes on, and asks again";
}

TEST(EarlierStop, IsEndedByANewDiskThatIsFilledFromATrimmedLogAndThenLeads) {
  for (NodeId replaced = 0; replaced < 3; ++replaced) {
    SCOPED_TRACE(replaced);
    Relay relay{3, "retention.replay_window = \"200ms\"\n"};
    relay.run_until(19900ms);
    ASSERT_TRUE(relay.stop_at({20s}) && relay.conclude_stop());
    for (NodeId node = 0; node < 3; ++node) relay.kill(node);
    relay.host(replaced).wipe();
    relay.run_until(21800ms);
    relay.options.resume_at = 22s;
    relay.start_all();
    relay.run_until(22900ms);
    relay.expect_exact(23s, 2001 + 101);
  }
}

TEST(EarlierStop, IsEndedByANewDiskWhoseFirstLeaderDiesBeforeItHasEndedIt) {
  for (const NodeId first : {0, 1}) {
    for (Duration lasts{}; lasts < 3ms; lasts += 300us) {
      SCOPED_TRACE(fmt::format("node {} for {} ns", first, lasts.count()));
      Relay relay{3, "retention.replay_window = \"200ms\"\n"};
      relay.run_until(3900ms);
      ASSERT_TRUE(relay.stop_at({4s}) && relay.conclude_stop());
      const ShardId shard = relay.find("counter").shard;
      const std::vector<WorkerAddress>& copies = relay.plan().shards[shard].copies;
      for (NodeId node = 0; node < 3; ++node) relay.kill(node);
      relay.host(copies[1 - first].node).wipe();
      relay.run_until(5s);
      relay.options.resume_at = 6s;
      const Index last = storage::LogReader{relay.host(copies[first].node).volumes().at(shard).disk}.last();
      relay.start_all();
      while (relay.now() < 5500ms && relay.host(copies[first].node).log(shard)->last() <= last)
        relay.run_for(50us);
      relay.run_for(lasts);
      relay.kill(copies[first].node);
      relay.start(copies[first].node);
      relay.run_until(6900ms);
      relay.expect_exact(7s, 401 + 101);
    }
  }
}

TEST(PlannedStop, IsSeenThroughByAnotherShardsNodeIfTheFirstIsDown) {
  Relay relay{1};
  relay.options.stop_at = Tag{500ms};
  for (NodeId node = 0; node < 3; ++node) relay.kill(node);
  relay.start_all();
  relay.run_until(300ms);
  relay.kill(relay.plan().shards[0].copies[0].node);
  relay.run_until(7s);
  ASSERT_EQ(relay.happenings.unattended_stops.size(), 1U) << "and by one at a time";
  EXPECT_EQ(relay.happenings.unattended_stops[0].shard, 1U);
  relay.start_all();
  relay.run_for(2s);
  relay.expect_exact(500ms, 51);
}

TEST(PlannedStop, WithinALeaseAfterAPowerCutMovesToItsEnd) {
  Relay relay{3};
  relay.run_until(1s);
  lose_power_under_leases(relay, 0ms);
  relay.options.stop_at = Tag{1200ms};
  relay.start_all();
  relay.run_until(4s);
  const Tag stop = see_through(relay).value();
  EXPECT_GT(stop.time, 1200ms);
  EXPECT_LE(stop.time, 2s);
  relay.expect_exact(stop.time, stop.time / 10ms + 1);
}

}  // namespace
}  // namespace tw::recovery
