#include "node/fault.hpp"

#include <gmock/gmock.h>

#include "base/error.hpp"
#include "node/fault_shim.hpp"

namespace tw::node {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::HasSubstr;

Fault parse(std::string_view spec, Time start = {}) {
  Plan plan{.cluster = {.nodes = {{"a"}, {"b"}, {"c"}}}, .shards = {{}}};
  for (std::uint32_t i = 0; i < 10; ++i) {
    plan.shards[0].federates.push_back({.name = fmt::format("lidar[{}]", 9 - i)});
    plan.placements.push_back({0, 9 - i});
  }
  return parse_fault(spec, start, plan);
}

TEST(Fault, ALostNodeIsKilledForGood) {
  const Fault fault = parse("at=5s,node=1,lose");
  EXPECT_EQ(fault.kind, Fault::Kind::kill);
  EXPECT_EQ(fault.until, forever);
  EXPECT_THROW(parse("at=5s,node=1,lose,for=2s"), Error);
}

TEST(Fault, CountsFromTheStartOfTheRun) {
  const Fault fault = parse("at=5s,node=1,kill=2s", 100s);
  EXPECT_EQ(fault.kind, Fault::Kind::kill);
  EXPECT_EQ(fault.from, 105s);
  EXPECT_EQ(fault.until, 107s);
  EXPECT_TRUE(fault.hits(1));
  EXPECT_FALSE(fault.hits(0));
}

TEST(Fault, NamesFederatesByAPatternThatMayHaveCommas) {
  const Fault fault = parse("at=5s,federates=lidar[0..1, 7],delay=60ms,for=5s");
  EXPECT_EQ(fault.amount, 60ms);
  EXPECT_EQ(fault.until, 10s);
  const auto at = [](std::uint32_t position) { return testing::Field(&Placement::federate, position); };
  EXPECT_THAT(fault.late, ElementsAre(at(9), at(8), at(2)));
}

TEST(Fault, AMistakeIsNamed) {
  const std::vector<std::pair<std::string, std::string>> cases{
      {"", "key=value"},
      {"node=1,kill=1s", "needs at="},
      {"at=1s,kill=1s", "needs node="},
      {"at=1s,node=1", "needs one of"},
      {"at=1s,node=3,kill=1s", "from 0 to 2"},
      {"at=1s,node=-1,kill=1s", "from 0 to 2"},
      {"at=1s,node=1,kill=1s,cut=1s", "cut= does not belong"},
      {"at=1s,node=1,kill=1s,for=1s", "for= does not belong"},
      {"at=1s,at=2s,node=1,kill=1s", "at= twice"},
      {"at=1s,node=1,loss=0.5", "such as 1%"},
      {"at=1s,node=1,loss=nan%", "such as 1%"},
      {"at=1s,node=1,drift=1%", "such as 100ppm"},
      {"at=1s,node=1,starve=100%", "from 1% to 99%"},
      {"at=1s,node=1,sync=-1ms", "less than 0s"},
      {"at=1s,node=1,delay=-1ms", "less than 0s"},
      {"at=forever,node=1,cut=1s", "ten years"},
      {"at=1,node=1,cut=1s", "units"},
      {"at=1s,federates=lidr,delay=1ms", "lidar"}};
  for (const auto& mistake : cases) {
    EXPECT_THAT([&] { parse(mistake.first); }, testing::ThrowsMessage<Error>(HasSubstr(mistake.second)));
  }
}

TEST(Fault, OverlappingOnesAddUp) {
  const std::vector<Fault> faults{parse("at=1s,node=all,delay=1ms"), parse("at=2s,node=1,delay=2ms,for=2s"),
                                  parse("at=3s,node=1,skew=-2ms,for=2s"), parse("at=3s,node=2,cut=1s")};
  EXPECT_EQ(conditions_at(faults, 1, -1s).until, 1s);
  const Conditions busiest = conditions_at(faults, 1, 3s);
  EXPECT_EQ(busiest.delay, 3ms);
  EXPECT_EQ(busiest.skew.step, -2ms);
  EXPECT_EQ(busiest.cut, Cut{});
  EXPECT_EQ(busiest.until, 4s);
  EXPECT_EQ(conditions_at(faults, 1, 5s).delay, 1ms);
  EXPECT_EQ(conditions_at(faults, 1, 5s).until, forever);
}

TEST(Fault, ASlowDiskIsTheNodesOwnDoingAndStarvationIsNot) {
  const std::vector<Fault> faults{parse("at=1s,node=1,sync=10ms,for=2s"), parse("at=1s,node=1,starve=70%")};
  EXPECT_EQ(conditions_at(faults, 1, 2s).sync, 10ms);
  EXPECT_EQ(conditions_at(faults, 0, 2s).sync, 0ms);
  EXPECT_EQ(conditions_at(faults, 1, 3s).sync, 0ms);
  EXPECT_FALSE(faults[0].by_signal());
  EXPECT_TRUE(faults[1].by_signal());
  EXPECT_EQ(faults[1].amount, 14ms);
  EXPECT_EQ(faults[1].until, forever);
}

TEST(Fault, WhatAClockHasDriftedStaysWhenTheDriftEnds) {
  const std::vector<Fault> faults{parse("at=1s,node=1,drift=-100ppm,for=10s")};
  EXPECT_EQ(conditions_at(faults, 1, 0s).skew.drifted, 0ms);
  EXPECT_DOUBLE_EQ(conditions_at(faults, 1, 1s).skew.drift, -1e-4);
  EXPECT_EQ(conditions_at(faults, 1, 20s).skew.drifted, -1ms);
  EXPECT_EQ(conditions_at(faults, 1, 20s).skew.drift, 0);
  EXPECT_EQ(conditions_at(faults, 0, 20s).skew.drifted, 0ms);
}

class Shim : public testing::Test, public shard::Network {
 protected:
  void send(WorkerAddress /*to*/, ByteView head, const SharedBytes& /*body*/) override {
    sent_.push_back(head[0]);
  }
  void send(shard::ClientId /*to*/, ByteView frame) override { sent_.push_back(frame[0]); }
  [[nodiscard]] std::size_t unsent(shard::ClientId /*to*/) const override { return 0; }

  static constexpr WorkerAddress neighbour{0, 1};
  static constexpr WorkerAddress remote{1, 1};
  std::vector<int> sent_;
  FaultShim shim_{*this, 0};
};

TEST_F(Shim, ACutSparesTheNodeItselfAndSaysWhomItCutOff) {
  shim_.set_cut({true, true});
  shim_.send(remote, Bytes{1}, nullptr);
  shim_.send(neighbour, Bytes{2}, nullptr);
  EXPECT_FALSE(shim_.admits({2, 0}));
  EXPECT_THAT(sent_, ElementsAre(2));
  EXPECT_THAT(shim_.set_cut({}), ElementsAre(remote, WorkerAddress{2, 0}));
}

TEST_F(Shim, AMuteNodeStillHearsAndADeafOneStillSends) {
  const std::vector<Fault> faults{parse("at=1s,node=0,mute=1s"), parse("at=2s,node=0,deaf=1s")};
  shim_.set_cut(conditions_at(faults, 0, 1s).cut);
  shim_.send(remote, Bytes{1}, nullptr);
  EXPECT_TRUE(shim_.admits(remote));
  shim_.set_cut(conditions_at(faults, 0, 2s).cut);
  shim_.send(remote, Bytes{2}, nullptr);
  EXPECT_FALSE(shim_.admits(remote));
  EXPECT_THAT(sent_, ElementsAre(2));
}

}  // namespace
}  // namespace tw::node
