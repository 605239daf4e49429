#include "protocol/client_frames.hpp"
#include "recovery/relay.hpp"

namespace tw::recovery {
namespace {

/// Its ticks wait for its input.
struct BusyMeter : Federate {
  struct State {
    std::uint64_t level = 0;
    std::uint64_t total = 0;
  };
  Timer tick{this, "tick", {.period = 100ms}};
  Input<std::uint64_t> level{this, "level"};

  void declare(Reactions<State>& react) const {
    react.on(tick).run([](State& state) { state.total += state.level; });
    react.on(level).run([](State& state, Event<std::uint64_t> value) { state.level = *value; });
  }
};

/// A client of some ports that it tags itself, each with an adder behind it.
class Flood : public Relay {
 public:
  explicit Flood(std::uint32_t ports, const std::string& more = "")
      : Relay(fmt::format(R"(
[ingress.door]
count = {0}
tags = "client"
pin = 0
[federate.adder]
type = "Adder"
count = {0}
pin = 0
[[connect]]
from = "door"
to = "adder.count"
{1})",
                          ports, more),
              catalog_of<Adder, BusyMeter>(), 1),
        shard(find("adder[0]").shard) {
    for (std::uint32_t port = 0; port < ports; ++port)
      doors_.push_back(find(fmt::format("door[{}]", port)).federate);
    run_until(10s);
    client_ = connect(shard, leader_of(shard).value(), [this](const std::optional<protocol::Reply>& reply) {
      if (const auto* answer = std::get_if<protocol::Saved>(&reply.value())) saved = answer->through;
    });
    request(client_, protocol::OpenSession{"flood"});
    run_for(50ms);
  }

  /// One frame, with a message on each port for each of the next milliseconds.
  void send(int ticks) {
    std::vector<protocol::PublishItem> items;
    for (; ticks > 0; --ticks, next_ += 1ms) {
      for (const std::uint32_t door : doors_) items.push_back({door, to_bytes(std::uint64_t{1}), Tag{next_}});
    }
    request(client_, protocol::publish_of(sent + 1, items));
    sent += items.size();
  }

  /// As the next item of the same session.
  void promise(std::string_view port, Tag tag) {
    request(client_, protocol::publish_of(++sent, {{.federate = find(port).federate, .progress = tag}}));
  }

  ShardId shard;
  std::uint64_t sent = 0;
  std::uint64_t saved = 0;

 private:
  std::vector<std::uint32_t> doors_;
  shard::ClientId client_ = 0;
  Time next_{};
};

TEST(Overload, ASwampedShardTakesInOnlyALittleMoreThanItHasRun) {
  Flood flood{64};
  // Several slices of work, so that the last frame comes while the shard is at it.
  for (int frame = 0; frame < 10; ++frame) flood.send(500);
  flood.run_for(1us);
  flood.send(500);
  flood.run_for(1s);
  EXPECT_EQ(flood.saved, flood.sent);

  const std::uint32_t door = flood.find("door[0]").federate;
  const std::uint32_t adder = flood.find("adder[0]").federate;
  Time run_through{};
  Time run_at_intake{};
  for (const history::Step& step : flood.records<history::Step>(flood.shard)) {
    if (step.federate == adder) run_through = step.tag.time;
    if (step.federate == door && step.tag.time == 5s) run_at_intake = run_through;
  }
  EXPECT_GE(run_at_intake, 4'900ms);
  EXPECT_EQ(run_through, 5'499ms);
}

TEST(Overload, AStoppedShardTakesOnlySoMuchFromClients) {
  Flood flood{64};
  flood.send(100);
  ASSERT_TRUE(flood.stop_at({50ms}));
  for (int frame = 0; frame < 10; ++frame) {
    flood.send(500);
    flood.run_for(100ms);
  }
  EXPECT_EQ(flood.saved, 64U * (100 + 5 * 500));  // The fifth goes past 4 MiB.

  flood.ask(flood.shard, protocol::StopAt{{20s}});
  flood.run_for(1s);
  EXPECT_EQ(flood.saved, flood.sent);
}

TEST(Overload, EachStopTakesAsMuchFromClients) {
  Flood flood{64};
  for (const Time stop : {50ms, 2'650ms}) {
    flood.send(100);
    ASSERT_TRUE(flood.stop_at({stop}));
    for (int frame = 0; frame < 5; ++frame) {
      flood.send(500);
      flood.run_for(100ms);
    }
    EXPECT_EQ(flood.saved, flood.sent) << "past " << stop / 1ms << " ms";
  }
}

TEST(Overload, AStoppedShardStillHearsAClientThatAnotherShardWaitsFor) {
  // The meter reads the slow port itself, or through a federate that has nothing to run.
  for (const char* source : {"slow", "between.sum"}) {
    SCOPED_TRACE(source);
    Flood flood{64, fmt::format(R"(
[ingress.slow]
tags = "client"
pin = 0
[federate.between]
type = "Adder"
pin = 0
[ingress.idle]
tags = "client"
pin = 0
[federate.beside]
type = "Adder"
pin = 0
[federate.meter]
type = "BusyMeter"
pin = 1
[[connect]]
from = "idle"
to = "beside.count"
[[connect]]
from = "slow"
to = "between.count"
[[connect]]
from = "{}"
to = "meter.level"
)",
                                source)};
    for (const char* name : {"slow", "between", "idle"}) ASSERT_EQ(flood.find(name).shard, flood.shard);
    flood.send(100);
    ASSERT_FALSE(flood.stop_at({50ms}, 200ms));
    for (int frame = 0; frame < 6; ++frame) flood.send(500);
    flood.promise("slow", {1s});
    ASSERT_TRUE(flood.stop_at({50ms}));
    EXPECT_EQ(flood.saved, flood.sent);

    // The idle port is short of the stop too, but nobody waits for it.
    flood.send(500);
    flood.run_for(100ms);
    EXPECT_EQ(flood.saved, flood.sent - std::uint64_t{64} * 500);
  }
}

}  // namespace
}  // namespace tw::recovery
