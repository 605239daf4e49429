// A federate with many inputs, whose messages all have tags of their own.

#include "recovery/relay.hpp"

namespace tw::recovery {
namespace {

constexpr std::uint32_t sensors_a_node = 100;
constexpr Duration period = 5ms;

struct Sensor : Federate {
  Timer tick{this, "tick", {.period = period}};
  Action<> read{this, "read"};
  Output<std::uint32_t> out{this, "out"};

  void declare(Reactions<>& react) const {
    react.on(tick).writes(read).run([](Context self, Scheduler<Nothing> later) {
      later.after(1ns + self.index() * period / sensors_a_node, {});
    });
    react.on(read).writes(out).run(
        [](Context self, Writer<std::uint32_t> writer) { writer.set(self.index()); });
  }
};

struct Picture {
  std::uint32_t present = 0;
  std::uint32_t timed_out = 0;
};
std::map<Tag, Picture> pictures;

struct Hub : Federate {
  WideInput<std::uint32_t> in{this, "in"};

  void declare(Reactions<>& react) const {
    react.on_any(in).run([](Tag now, WideReading<std::uint32_t> got) {
      pictures[now] = {got.present(), got.timed_out()};
    });
  }
};

TEST(FanIn, ALateInputTimesOutForManyTagsAtOnceAndIsShownAsTimedOutAtEach) {
  pictures.clear();
  sim::Cluster cluster{fmt::format(R"(
    federate.near = {{ type = "Sensor", count = {0}, pin = 1 }}
    federate.far = {{ type = "Sensor", count = {0}, pin = 2 }}
    federate.hub = {{ type = "Hub", pin = 0, maxwait = "20ms" }}
    connect = [{{ from = "near", to = "hub" }}, {{ from = "far", to = "hub" }}]
  )",
                                   sensors_a_node),
                       catalog_of<Sensor, Hub>(), 3, 1};
  cluster.start_all();
  cluster.run_until(100ms);
  cluster.isolate(2);
  cluster.run_until(400ms);
  cluster.heal();
  ASSERT_TRUE(cluster.stop_at({2s}));

  const auto blind = std::ranges::subrange(pictures.lower_bound({110ms}), pictures.lower_bound({360ms}));
  EXPECT_EQ(std::ranges::distance(blind), 250ms / period * sensors_a_node);
  for (const auto& [tag, picture] : blind) {
    ASSERT_EQ(picture.present, 1U);
    ASSERT_EQ(picture.timed_out, sensors_a_node);
  }
  EXPECT_EQ(pictures.rbegin()->second.present, 2U);
  EXPECT_EQ(pictures.rbegin()->second.timed_out, 0U);

  const ShardId hub = cluster.find("hub").shard;
  const auto timeouts = std::ranges::count_if(
      cluster.records<history::Timeout>(hub),
      [](const auto& timeout) { return timeout.event.time >= 110ms && timeout.event.time < 360ms; });
  EXPECT_LE(timeouts, 250ms / 1ms * sensors_a_node) << "one for each tag would be 20 times as many";
  EXPECT_TRUE(cluster.records<history::Overrun>(hub).empty());
  for (const audit::Violation& violation : cluster.verify(true).violations.first)
    ADD_FAILURE() << violation.text;
}

}  // namespace
}  // namespace tw::recovery
