// What a leader tells of the work that it is behind with. The verdict on health is made of this.

#include <gmock/gmock.h>

#include "health/tally.hpp"
#include "model/legend.hpp"
#include "protocol/client_frames.hpp"
#include "recovery/old_lease.hpp"
#include "recovery/relay.hpp"

namespace tw::recovery {
namespace {

using protocol::Obstacle;
using protocol::Owing;
using testing::ElementsAre;
using testing::Field;
using testing::IsEmpty;

struct OwingGuard : Federate {
  struct State {};
  Timer tick{this, "tick", {.period = 10ms}};
  Input<std::uint64_t> count{this, "count"};
  Output<std::uint64_t> sum{this, "sum"};

  void declare(Reactions<State>& react) const {
    react.on(count).run([](Event<std::uint64_t> /*count*/) {});
    react.on(tick).writes(sum).run([](Writer<std::uint64_t> out) { out.set(0); });
  }
};

const std::string meter_reader = R"(
[federate.reader]
type = "Recorder"
[[connect]]
from = "meter"
to = "reader"
)";

class Guarded : public Relay {
 public:
  explicit Guarded(std::uint32_t copies, const std::string& head = "")
      : Relay(file(head), catalog_of<Counter, OwingGuard, Recorder>(), copies) {
    run_until(505ms);
  }

  /// Of that federate's shard.
  std::vector<Owing> behind(std::string_view federate) {
    status_of(federate);
    return happenings.behind.at(find(federate).shard);
  }

  void set_syncs(Duration length) {
    for (NodeId node = 0; node < 3; ++node) host(node).fastest_sync = host(node).slowest_sync = length;
  }

 private:
  static std::string file(const std::string& head) {
    std::string text = relay_file(head);
    return text.replace(text.find("Adder\""), 6, "OwingGuard\"\nmaxwait = \"20ms\"");
  }
};

TEST(OwedWork, InCalmNobodyIsBehindOrAhead) {
  Guarded relay{3};
  for (const char* federate : {"counter", "adder", "recorder"}) {
    EXPECT_THAT(relay.behind(federate), IsEmpty());
    const protocol::ShardStatus status = relay.status_of(federate);
    EXPECT_EQ(status.log_ahead, 0s);
    EXPECT_LT(status.unreleased_for, 5ms);
    EXPECT_FALSE(status.window_cut);
  }
}

TEST(OwedWork, ALeaderThatALeaseBindsSaysSoAndItsReaderStarves) {
  Guarded relay{3};
  lose_power_under_leases(relay, 200ms);
  relay.run_for(300ms);
  relay.out_of_reach = relay.find("adder").shard;
  relay.start_all();
  relay.run_for(3s);
  ASSERT_THAT(relay.behind("adder"), ElementsAre(Field(&Owing::obstacle, Obstacle::lease)));
  EXPECT_LE(relay.behind("adder")[0].held_since, 710ms);
  EXPECT_THAT(relay.behind("recorder"), ElementsAre(Field(&Owing::certain, true)));
  relay.out_of_reach.reset();
  relay.run_for(2s);
  EXPECT_THAT(relay.behind("adder"), IsEmpty());
  EXPECT_THAT(relay.behind("recorder"), IsEmpty());
}

TEST(OwedWork, WorkThatHasRunButCannotBeCommittedIsStillOwed) {
  Guarded relay{1};
  sim::Host& host = relay.host(relay.home_of("recorder"));
  host.fastest_sync = host.slowest_sync = 10s;
  relay.run_for(3s);
  EXPECT_GT(relay.status_of("recorder").unreleased_for, 2900ms);
  EXPECT_THAT(relay.behind("recorder"), ElementsAre(Field(&Owing::obstacle, Obstacle::commit)));
}

TEST(OwedWork, AClockThatIsDaysBehindLeavesTheLogAndAPortAhead) {
  Guarded relay{1, "[ingress.meter]\ntags = \"client\"\nmax_ahead = \"1s\"\n" + meter_reader};
  const Placement meter = relay.find("meter");
  relay.run_until(20s);
  const shard::ClientId client = relay.connect(meter.shard, relay.home_of("meter"), [](const auto&) {});
  relay.request(client, protocol::OpenSession{"meter", 1});
  relay.run_for(100ms);
  relay.request(client, protocol::publish_of(1, {{.federate = meter.federate, .progress = Tag{21s}}}));
  relay.run_for(100ms);
  EXPECT_FALSE(relay.status_of("meter").port_ahead);

  for (NodeId node = 0; node < 3; ++node) {
    relay.kill(node);
    relay.host(node).clock_offset = -100h;
  }
  relay.start_all();
  relay.run_for(10s);
  EXPECT_GT(relay.status_of("counter").log_ahead, 99h);
  const protocol::PortAhead port = relay.status_of("meter").port_ahead.value_or(protocol::PortAhead{});
  EXPECT_EQ(port.name, "meter");
  EXPECT_GT(port.by, 14s);
}

TEST(OwedWork, TheWindowCountsAsCutOnlyWhileTheQuotaKeepsCuttingIt) {
  Guarded relay{3, "[retention]\nreplay_window = \"1h\"\nquota = \"1MiB\"\n"};
  relay.run_until(20s);
  for (; relay.now() < 50s; relay.run_for(1s)) {
    const protocol::WindowCut cut = relay.status_of("counter").window_cut.value_or(protocol::WindowCut{});
    ASSERT_EQ(cut.wanted, 1h);
    ASSERT_LT(cut.held, 20s);
  }
  relay.set_lag("counter", 1h);
  relay.run_for(45s);
  EXPECT_FALSE(relay.status_of("counter").window_cut);
}

TEST(OwedWork, ASinkTwoHopsFromItsTimerOwesEachTickBeforeItHasLearnedThePace) {
  Relay relay{1};
  const Legend legend = make_legend(relay.plan());
  const Placement recorder = relay.find("recorder");
  health::Tally tally{legend, relay.plan().shards[recorder.shard]};
  std::uint64_t missed = 0;
  const auto count = [&](std::uint32_t /*federate*/, std::uint64_t more, Time /*through*/) {
    missed += more;
  };
  tally.review(0s, {}, count);
  tally.review(5100ms, std::array{Owing{recorder.federate, Obstacle::input, 0s}}, count);
  EXPECT_EQ(missed, 501U);

  protocol::ShardStatus leaderless;
  for (const Duration now : {1s, 4s}) tally.describe(leaderless = {.role = "follower"}, 0, now);
  EXPECT_EQ(leaderless.standing.budgets.at(0).owed, 300U);
}

TEST(OwedWork, WhatMayHoldAFederateBackPassesDownstreamAlone) {
  const Guarded relay{1, "[ingress.meter]\ntags = \"client\"\n" + meter_reader};
  const Legend legend = make_legend(relay.plan());
  ASSERT_THAT(legend.classes, ElementsAre("adder", "counter", "meter", "reader", "recorder"));
  using Ancestry = Legend::Ancestry;
  EXPECT_THAT(legend.ancestries,
              ElementsAre(Ancestry{20ms, false, 10ms}, Ancestry{0ms, false, 10ms}, Ancestry{0ms, true},
                          Ancestry{0ms, true}, Ancestry{20ms, false, 10ms}));
}

TEST(CommitTimes, FollowTheDisksUpAndDown) {
  Guarded relay{3};
  const auto commits_after = [&](Duration sync, Time until) {
    relay.set_syncs(sync);
    relay.run_until(until);
    return relay.status_of("adder").commit_p99;
  };
  EXPECT_GE(commits_after(8ms, 3s), 8ms);
  const Duration quick = commits_after(500us, 10s);
  EXPECT_GT(quick, 0ms);
  EXPECT_LT(quick, relay.status_of("adder").hop);
}

}  // namespace
}  // namespace tw::recovery
