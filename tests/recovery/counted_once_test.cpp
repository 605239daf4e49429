// A new leader goes over entries that the last one has already counted in its metrics.

#include <gmock/gmock.h>

#include "recovery/relay.hpp"

namespace tw::recovery {
namespace {

class CountedOnce : public Relay {
 public:
  CountedOnce(std::uint32_t copies, const std::string& settings)
      : Relay(file(settings), catalog_of<Counter, Adder, Recorder>(), copies) {}

  /// Each of the adder's tags up to `end` is in the totals once, and so is each of the recorder's.
  void expect_counted_once(Time end) {
    ASSERT_TRUE(stop_at({end}));
    for (const char* name : {"adder", "recorder"}) {
      const auto [shard, place] = find(name);
      EXPECT_EQ(happenings.counted[plan().shards[shard].federates[place].id], end / 10ms + 1) << name;
    }
  }

 private:
  static std::string file(const std::string& settings) {
    std::string text = relay_file() + "[budget.added]\nfederates = \"adder\"\nwithin = \"50ms\"\n";
    return text.insert(text.find("type = \"Adder\""), settings);
  }
};

TEST(Counting, AFailoverCountsEverythingOnce) {
  for (Time death = 505ms; death < 605ms; death += 7ms) {
    CountedOnce relay{3, ""};
    relay.run_until(death);
    relay.kill(relay.home_of("adder"));
    relay.run_for(2s);
    relay.expect_counted_once(3s);
  }
}

TEST(Counting, AHandoverCountsEverythingOnce) {
  for (Time at = 500ms; at < 511ms; at += 500us) {
    CountedOnce relay{3, ""};
    relay.run_until(at);
    for (const bool drained : {true, false}) {
      relay.host(relay.home_of("adder")).post_to_all([=](shard::Worker& worker) {
        worker.set_drained(drained);
      });
      relay.run_for(700ms);
      ASSERT_EQ(relay.leader_of(relay.find("adder").shard) != relay.home_of("adder"), drained);
    }
    relay.expect_counted_once(2s);
  }
}

TEST(Counting, ARestartRepeatsNothing) {
  for (const std::uint32_t copies : {1, 3}) {
    CountedOnce relay{copies, "pin = 1\n"};
    relay.run_until(575ms);
    relay.kill(1);
    relay.run_for(100ms);
    relay.start(1);
    relay.run_for(2s);
    relay.expect_counted_once(3s);
  }
}

}  // namespace
}  // namespace tw::recovery
