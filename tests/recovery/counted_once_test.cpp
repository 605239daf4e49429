// A new leader goes over entries that the last one has already counted in its metrics.

#include <gmock/gmock.h>

#include "recovery/relay.hpp"

namespace tw::recovery {
namespace {

class CountedOnce : public Relay {
 public:
  CountedOnce(std::uint32_t copies, const std::string& settings)
      : Relay(file(settings), catalog_of<Counter, Adder, Recorder>(), copies) {}

  /// How often each tag of the adder's has been counted.
  std::map<Time, int> counts() {
    const auto [shard, place] = find("adder");
    std::map<Time, int> all;
    for (const sim::Happenings::Release& release : happenings.releases) {
      if (release.federate == plan().shards[shard].federates[place].id)
        all[release.tag.time] += release.again ? 0 : 1;
    }
    return all;
  }

 private:
  static std::string file(const std::string& settings) {
    std::string text = relay_file() + "[budget.added]\nfederates = \"adder\"\nwithin = \"50ms\"\n";
    return text.insert(text.find("type = \"Adder\""), settings);
  }
};

using testing::Each;
using testing::Pair;

TEST(Counting, AFailoverRepeatsOnlyWhatItsFollowersDidNotKnowToBeCommitted) {
  for (Time death = 505ms; death < 605ms; death += 7ms) {
    CountedOnce relay{3, ""};
    relay.run_until(death);
    relay.kill(relay.home_of("adder"));
    relay.run_for(2s);
    const std::map<Time, int> counts = relay.counts();
    ASSERT_GT(counts.rbegin()->first, 2s);
    EXPECT_THAT(counts, Each(Pair(testing::_, testing::Ge(1))));
    EXPECT_LE(std::ranges::count_if(counts, [](const auto& tag) { return tag.second > 1; }), 1);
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
    const std::map<Time, int> counts = relay.counts();
    ASSERT_GT(counts.rbegin()->first, 1800ms);
    ASSERT_THAT(counts, Each(Pair(testing::_, 1))) << at.count();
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
    const std::map<Time, int> counts = relay.counts();
    ASSERT_GT(counts.rbegin()->first, 2s);
    EXPECT_THAT(counts, Each(Pair(testing::_, 1)));
  }
}

}  // namespace
}  // namespace tw::recovery
