// Nothing leaves a shard before it is committed.

#include <gmock/gmock.h>

#include "recovery/relay.hpp"

namespace tw::recovery {
namespace {

using testing::IsEmpty;
using testing::Not;

/// Sends at each tick, whether or not its input came in time.
struct Guard : Federate {
  struct State {};
  Timer tick{this, "tick", {.period = 10ms}};
  Input<std::uint64_t> count{this, "count"};
  Output<std::uint64_t> sum{this, "sum"};

  void declare(Reactions<State>& react) const {
    react.on(count).run([](Event<std::uint64_t> /*count*/) {});
    react.on(tick).writes(sum).run([](Writer<std::uint64_t> out) { out.set(0); });
  }
};

std::uint64_t draws = 0;

/// From its 58th input on, it never sends the same twice.
struct Gambler : Federate {
  struct State {};
  Input<std::uint64_t> count{this, "count"};
  Output<std::uint64_t> sum{this, "sum"};

  void declare(Reactions<State>& react) const {
    react.on(count).writes(sum).run(
        [](Event<std::uint64_t> value, Writer<std::uint64_t> out) { out.set(*value < 58 ? 0 : ++draws); });
  }
};

class Disks : public Relay {
 public:
  explicit Disks(const std::string& file, std::uint32_t copies = 3)
      : Relay(file, catalog_of<Counter, Adder, Guard, Gambler, Recorder>(), copies) {
    run_until(505ms);
  }

  void set_syncs(Duration length) {
    for (NodeId node = 0; node < 3; ++node) host(node).fastest_sync = host(node).slowest_sync = length;
  }

  std::size_t timeouts(std::string_view federate) { return status_of(federate).timeouts; }
  static Time last_sum() { return outside.sums.rbegin()->first.time; }
};

std::string relay_with(const std::string& adder) {
  std::string file = relay_file();
  return file.replace(file.find("\"Adder\""), 7, adder);
}

TEST(CommitFirst, NothingLeavesWhileTheDisksStall) {
  for (const std::uint32_t copies : {1U, 2U, 3U}) {
    Disks relay{relay_file(), copies};
    relay.set_syncs(400ms);
    relay.run_for(300ms);
    EXPECT_EQ(Disks::last_sum(), 500ms);
    relay.set_syncs(300us);
    relay.expect_exact(2s, 201);
    EXPECT_THAT(relay.records<history::Lease>(relay.find("adder").shard), IsEmpty());
  }
}

TEST(CommitFirst, WhatATimeoutDecidesWaitsForTheDisks) {
  Disks relay{relay_with("\"Guard\"\nmaxwait = \"20ms\"")};
  relay.set_syncs(400ms);
  relay.set_lag("counter", 60ms);
  relay.run_for(300ms);
  EXPECT_GT(relay.timeouts("adder"), 20U);
  EXPECT_EQ(Disks::last_sum(), 500ms);
}

TEST(CommitFirst, AFederateWithRandomOutputsIsNeverContradicted) {
  for (const bool stalled : {true, false}) {
    Disks relay{relay_with("\"Gambler\"")};
    if (stalled) relay.set_syncs(400ms);
    relay.run_for(150ms);
    for (NodeId node = 0; node < 3; ++node) {
      sim::Volumes written = relay.host(node).back_up();
      for (auto& [shard, volume] : written) volume.lose_power(node);
      relay.lose_power(node);
      relay.host(node).put_back(written);  // No job that was under way gets any further.
    }
    relay.set_syncs(300us);
    relay.start_all();
    relay.run_for(2s);
    EXPECT_EQ(outside.contradictions, 0U);
    if (!stalled) {
      EXPECT_THAT(relay.records<history::Quarantine>(relay.find("adder").shard), Not(IsEmpty()));
    }
  }
}

TEST(CommitFirst, AGuardKeepsItsMaxwaitAfterAPowerCutThoughItsSenderIsAway) {
  Disks relay{relay_with("\"Guard\"\nmaxwait = \"20ms\"")};
  for (NodeId node = 0; node < 3; ++node) relay.lose_power(node);
  relay.out_of_reach = relay.find("adder").shard;
  relay.start_all();
  relay.run_for(300ms);
  EXPECT_GT(relay.timeouts("adder"), 20U);
}

TEST(CommitFirst, TimeoutsInARingOfShardsEndWhenSlowDisksRecover) {
  Disks ring{R"(
    federate.east = { type = "Counter" }
    federate.west = { type = "Counter" }
    federate.east_guard = { type = "Guard", maxwait = "100ms" }
    federate.west_guard = { type = "Guard", maxwait = "100ms" }
    connect = [{ from = "east.count", to = "west_guard.count" }, { from = "west.count", to = "east_guard.count" }]
    together = [{ federates = ["east", "east_guard"] }, { federates = ["west", "west_guard"] }]
    apart = [{ federates = ["east", "west"] }]
  )"};
  const auto timeouts = [&] { return std::pair{ring.timeouts("east"), ring.timeouts("west")}; };
  ring.set_syncs(150ms);
  ring.set_lag("east", 200ms);
  ring.run_for(1s);
  ring.set_lag("east", 0ms);
  ring.run_for(1s);
  ring.set_syncs(300us);
  ring.run_for(500ms);
  const auto before = timeouts();
  EXPECT_GT(std::min(before.first, before.second), 0U);
  ring.run_for(3s);
  EXPECT_EQ(timeouts(), before);
}

}  // namespace
}  // namespace tw::recovery
