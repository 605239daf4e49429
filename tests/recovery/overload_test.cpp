#include "protocol/client_frames.hpp"
#include "recovery/relay.hpp"

namespace tw::recovery {
namespace {

/// A client of some ports that it tags itself, each with an adder behind it.
class Flood : public Relay {
 public:
  explicit Flood(std::uint32_t ports)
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
)",
                          ports),
              catalog_of<Adder>(), 1),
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

}  // namespace
}  // namespace tw::recovery
