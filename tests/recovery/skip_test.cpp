// After a long outage, the ticks on the path to a deadline are left out, so that fresh ones need not wait.

#include "recovery/relay.hpp"

namespace tw::recovery {
namespace {

constexpr Time outage_began = 1005ms;

/// The relay's counter has no word on skipping.
class Outage : public Relay {
 public:
  explicit Outage(const std::string& recorder_keys = "", Time begins = outage_began)
      : Relay(file(recorder_keys), catalog_of<Counter, Adder, Recorder>(), 3) {
    run_until(begins);
  }

  void cut_power(Duration length) {
    for (NodeId node = 0; node < 3; ++node) lose_power(node);
    run_for(length);
    start_all();
  }

  std::size_t skips() { return records<history::Skip>(find("counter").shard).size(); }
  static std::size_t sums_between(Time first, Time last) {
    return std::distance(outside.sums.lower_bound({first}), outside.sums.upper_bound({last}));
  }

 private:
  static std::string file(const std::string& recorder_keys) {
    const std::string told = "timers.tick.skip = false\n";
    std::string text = relay_file("retention.replay_window = \"forever\"\n");
    text.erase(text.find(told), told.size());
    return text.insert(text.find("type = \"Recorder\""), recorder_keys);
  }
};

TEST(Skipping, FreshTicksFollowThoseOfTheLeaseAtOnce) {
  Outage site;
  const Time lease_end = site.records<history::Lease>(site.find("counter").shard).back().until;
  ASSERT_GT(lease_end, outage_began + 500ms);
  site.cut_power(60s);
  const Time back = site.now();
  site.run_for(1s);
  EXPECT_EQ(site.skips(), 1U);
  EXPECT_EQ(site.sums_between(0s, outage_began + 500ms), 151U);
  EXPECT_EQ(site.sums_between(lease_end, back), 0U);
  EXPECT_EQ(site.sums_between(back + 500ms, back + 900ms), 40U);
  site.expect_exact(site.now() + 3ms, outside.sums.size());
}

TEST(Skipping, WhatLeftUnderALeaseIsMadeAgain) {
  Outage site;
  for (NodeId node = 0; node < 3; ++node) site.host(node).fastest_sync = site.host(node).slowest_sync = 1h;
  site.run_for(40ms);
  ASSERT_EQ(outside.sums.size(), 105U);
  for (NodeId node = 0; node < 3; ++node) site.host(node).fastest_sync = site.host(node).slowest_sync = 1ms;
  site.cut_power(10s);
  site.run_for(1s);
  EXPECT_EQ(site.skips(), 1U);
  site.expect_exact(site.now() + 3ms, outside.sums.size());
}

TEST(Skipping, AShortOutageIsCaughtUp) {
  Outage site;
  site.cut_power(500ms);
  site.run_until(3s);
  site.expect_exact(3100ms, 311);
}

TEST(Skipping, ALateFirstStartIsCaughtUp) {
  Outage site{"", -10ms};
  site.cut_power(3s);
  site.run_until(4s);
  site.expect_exact(4100ms, 411);
}

TEST(Skipping, ATimerThatFeedsACompleteFederateCatchesUp) {
  Outage site{"complete = true\n"};
  site.cut_power(10s);
  site.run_until(13s);
  site.expect_exact(13100ms, 1311);
}

TEST(Skipping, AStepOfEveryClockIsAnOutageToo) {
  Outage site;
  for (NodeId node = 0; node < 3; ++node) site.host(node).clock_offset += 1h;
  site.run_for(2s);
  EXPECT_EQ(site.sums_between(3s, 1h), 0U);
  EXPECT_EQ(site.sums_between(1h + 2500ms, 1h + 2900ms), 41U);
  EXPECT_EQ(outside.contradictions, 0U);
}

TEST(Skipping, AFreezeOfEveryNodeIsAnOutageToo) {
  Outage site;
  for (NodeId node = 0; node < 3; ++node) site.host(node).pause();
  site.run_for(10s);
  for (NodeId node = 0; node < 3; ++node) site.host(node).resume();
  site.run_for(1s);
  EXPECT_EQ(site.sums_between(3s, 11s), 0U);
  EXPECT_EQ(site.sums_between(11500ms, 11900ms), 41U);
  site.expect_exact(site.now() + 3ms, outside.sums.size());
}

}  // namespace
}  // namespace tw::recovery
