// A sink gets a message twice only if its leader went without warning.

#include <gmock/gmock.h>

#include "recovery/relay.hpp"

namespace tw::recovery {
namespace {

std::map<std::string, std::vector<std::uint64_t>> booked;
bool is_jammed = false;

struct Till : Sink {
  struct Params {
    bool jams = false;
  };
  Input<std::uint64_t> count{this, "count"};
  bool jams = false;

  void open(const Params& params) { jams = params.jams; }
  void declare(Deliveries& deliver) {
    deliver.on(count, [this](const Delivery<std::uint64_t>& got) {
      if (jams && is_jammed) throw std::runtime_error("it is jammed");
      booked[jams ? "jamming" : "sound"].push_back(*got);
    });
  }
};

class SinkRepeats : public testing::TestWithParam<std::tuple<std::uint32_t, bool>> {
 protected:
  SinkRepeats() {
    booked.clear();
    is_jammed = false;
    relay.run_until(305ms);
    is_jammed = std::get<bool>(GetParam());
  }

  void kill_and_start_all() {
    for (NodeId node = 0; node < 3; ++node) relay.kill(node);
    relay.start_all();
    relay.run_for(5s);
  }

  void expect_each_once() {
    is_jammed = false;
    const auto ticks = static_cast<std::uint64_t>(relay.now() / 10ms + 10);
    ASSERT_TRUE(relay.stop_at({(ticks - 1) * 10ms}));
    std::vector<std::uint64_t> expected(ticks);
    std::iota(expected.begin(), expected.end(), 1);
    EXPECT_EQ(booked["sound"], expected);
    EXPECT_EQ(booked["jamming"], expected);
  }

  Relay relay{R"(
federate.counter.type = "Counter"
federate.adder.type = "Adder"
federate.sound.type = "Till"
federate.jamming = { type = "Till", params.jams = true }
connect = [{ from = "counter.count", to = "adder", together = true },
           { from = "counter.count", to = "sound", together = true },
           { from = "counter.count", to = "jamming", together = true }]
)",
              catalog_of<Counter, Adder, Till>(), std::get<std::uint32_t>(GetParam())};
};

INSTANTIATE_TEST_SUITE_P(CopiesAndJams, SinkRepeats,
                         testing::Combine(testing::Values(1U, 3U), testing::Bool()));

TEST_P(SinkRepeats, NoneFollowARestartOrTheHandoverBack) {
  const NodeId home = relay.home_of("sound");
  for (int round = 0; round < 6; ++round) {
    relay.run_for(5s + 1700us);
    relay.host(home).post_to_all([](shard::Worker& worker) { worker.retire(); });
    do {
      relay.run_for(100us);
    } while (!relay.host(home).retired());
    relay.kill(home);
    relay.start(home);
  }
  relay.run_for(5s);
  expect_each_once();
}

TEST_P(SinkRepeats, NoneFollowARestartOfAllAtOnce) {
  const NodeId home = relay.home_of("sound");
  for (const Duration leader_lags : {0us, 300us, 2'000us, 15'000us, 60'000us, 1'000'000us}) {
    for (int round = 0; round < 4; ++round) {
      relay.run_for(5s + 1700us);
      const Time began = relay.now();
      std::set<NodeId> told;
      for (std::set<NodeId> running{0, 1, 2}; !running.empty(); relay.run_for(100us)) {
        ASSERT_LT(relay.now(), began + leader_lags + 2s);
        std::erase_if(running, [&](NodeId node) {
          if (node == home && relay.now() < began + leader_lags) return false;
          if (told.insert(node).second) {
            relay.host(node).post_to_all([](shard::Worker& worker) { worker.retire(); });
            return false;
          }
          if (!relay.host(node).retired()) return false;
          relay.kill(node);
          return true;
        });
      }
      relay.start_all();
    }
  }
  relay.run_for(5s);
  expect_each_once();
}

TEST_P(SinkRepeats, NoneFollowAStop) {
  relay.run_until(405ms);
  EXPECT_EQ(relay.stop_at({450ms}, 300ms), !is_jammed);
  kill_and_start_all();
  expect_each_once();
}

TEST_P(SinkRepeats, ACrashSetsNoSoundSinkBackBeyondTheLastCheckpoint) {
  relay.run_until(2005ms);
  kill_and_start_all();
  ASSERT_THAT(booked["sound"], testing::Contains(250U));
  EXPECT_EQ(std::ranges::count(booked["sound"], 40U), 1);
}

TEST_P(SinkRepeats, NoneFollowARelease) {
  const Placement adder = relay.find("adder");
  outside.adder_throws_at = 40;
  relay.run_until(1005ms);
  outside.adder_throws_at = 0;
  relay.ask(adder.shard, protocol::Release{adder.federate});
  relay.run_for(100ms);
  expect_each_once();
}

}  // namespace
}  // namespace tw::recovery
