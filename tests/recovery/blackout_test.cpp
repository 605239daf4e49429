// A busy shard makes up for an outage of every node without turning it into queues or reads of the disk.

#include "recovery/old_lease.hpp"
#include "recovery/relay.hpp"

namespace tw::recovery {
namespace {

constexpr std::size_t frame_bytes = 64 * std::size_t{1024};
constexpr Duration frame_period = 10ms;
constexpr Time blackout_began = 105ms;
constexpr std::size_t mebibyte = std::size_t{1} << 20U;

struct GateCamera : Federate {
  Timer tick{this, "tick", {.period = frame_period}};
  Output<std::string> frame{this, "frame"};

  struct State {};
  void declare(Reactions<State>& react) const {
    react.on(tick).writes(frame).run(
        [](State&, Writer<std::string> out) { out.set(std::string(frame_bytes, 'x')); });
  }
};

struct GateLookout : Federate {
  struct State {
    std::uint64_t seen = 0;
  };
  Timer tick{this, "tick", {.period = frame_period}};
  Input<std::string> frame{this, "frame"};
  Input<std::uint64_t> count{this, "count"};

  void declare(Reactions<State>& react) const {
    react.on(frame).run([](State& state, const Event<std::string>& image) { state.seen += image->size(); });
    react.on(count).run([](State& state, Event<std::uint64_t> value) { state.seen += *value; });
    react.on(tick).run([](State&) {});
  }
};

/// A lookout on node 0 reads a camera there, and a counter elsewhere. All nodes have just been dead for 4 s.
class Blackout : public Relay {
 public:
  explicit Blackout(bool under_leases = false)
      : Relay(R"(
[federate.camera]
type = "GateCamera"
pin = 0
[federate.lookout]
type = "GateLookout"
maxwait = "20ms"
pin = 0
[federate.counter]
type = "Counter"
[[apart]]
federates = ["counter", "lookout"]
[[connect]]
from = "camera.frame"
to = "lookout.frame"
[[connect]]
from = "counter.count"
to = "lookout.count"
)",
              catalog_of<GateCamera, GateLookout, Counter>(), 3) {
    run_until(blackout_began);
    if (under_leases) lose_power_under_leases(*this, 0ms);
    for (NodeId node = 0; node < 3; ++node) {
      kill(node);
      host(node).log_options = {};
    }
    run_for(4s);
  }

  void set_syncs(Duration length) {
    for (NodeId node = 0; node < 3; ++node) host(node).fastest_sync = host(node).slowest_sync = length;
  }

  Time filmed_through() { return status_of("camera").furthest.time; }
};

TEST(Blackout, AShardCatchesUpOnceTheSenderThatALeaseWaitsForIsHeard) {
  Blackout site{true};
  site.start_all();
  site.out_of_reach = site.find("lookout").shard;
  site.run_for(1s);
  site.out_of_reach.reset();
  site.run_for(300ms);
  EXPECT_GE(site.filmed_through(), site.now() - 100ms);
  ASSERT_TRUE(site.stop_at({site.now() + 50ms}));
  for (const audit::Violation& violation : site.verify(true).violations.first)
    ADD_FAILURE() << violation.text;
}

TEST(Blackout, ASourceIsNotHeldForASenderThatStaysAway) {
  Blackout site{true};
  site.start_all();
  site.out_of_reach = site.find("lookout").shard;
  site.run_for(2300ms);
  EXPECT_GE(site.filmed_through(), site.now() - 100ms);
}

TEST(Blackout, WhenDisksStallTicksWaitForAWhileAndThenGainOnTheClock) {
  Blackout site;
  site.set_syncs(50ms);
  site.start_all();
  site.run_for(500ms);
  site.set_syncs(1h);
  site.run_for(1500ms);
  EXPECT_LT(site.status_of("camera").uncommitted_bytes, 8 * mebibyte);
  site.run_for(1500ms);
  const Duration lag = site.now() - site.filmed_through();
  site.run_for(500ms);
  EXPECT_LT(site.now() - site.filmed_through(), lag);
}

TEST(Blackout, NothingIsOvertakenOnItsWayToAShardThatIsFarBehind) {
  Blackout site;
  site.set_syncs(80ms);
  site.start_all();
  site.set_lag("counter", 4s);
  site.run_for(2s);
  ASSERT_LT(site.filmed_through(), site.now() - 1s);
  const ShardId shard = site.find("lookout").shard;
  EXPECT_GT(site.records<history::Tardy>(shard).size(), 20U);
  EXPECT_EQ(site.records<history::Overtaken>(shard).size(), 0U);
}

}  // namespace
}  // namespace tw::recovery
