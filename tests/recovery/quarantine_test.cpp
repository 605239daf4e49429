#include <gmock/gmock.h>

#include <boost/algorithm/string/replace.hpp>

#include "base/overloaded.hpp"
#include "recovery/relay.hpp"

namespace tw::recovery {
namespace {

using testing::HasSubstr;

void release_adder(Relay& relay) {
  const Placement adder = relay.find("adder");
  const auto reply = relay.ask(adder.shard, protocol::Release{adder.federate});
  EXPECT_TRUE(std::get<protocol::ShardStatus>(reply.value()).quarantined.empty());
}

TEST(Quarantine, AFederateThatThrowsIsNamedAndLosesNothing) {
  Relay relay{3, "retention.replay_window = \"200ms\"\n"};
  outside.adder_throws_at = 50;
  relay.run_until(2s);
  relay.kill(relay.home_of("adder"));
  relay.run_until(3s);
  relay.start_all();
  relay.run_until(15s);
  const protocol::ShardStatus status = relay.status_of("adder");
  ASSERT_EQ(status.quarantined.size(), 1U);
  EXPECT_EQ(status.quarantined[0].tag, Tag{490ms});
  EXPECT_THAT(status.quarantined[0].reason, HasSubstr("unlucky number"));
  EXPECT_EQ(outside.sums.size(), 49U);

  outside.adder_throws_at = 0;
  release_adder(relay);
  relay.run_for(500ms);
  relay.expect_exact(16s, 1601);
}

TEST(Quarantine, AFederateThatReplaysDifferentlySendsNothingNew) {
  Relay relay{1};
  const NodeId adder = relay.home_of("adder");
  relay.run_until(595ms);
  relay.kill(adder);
  outside.adder_bias = 1;
  relay.start(adder);
  relay.run_until(1s);
  const protocol::ShardStatus status = relay.status_of("adder");
  ASSERT_EQ(status.quarantined.size(), 1U);
  EXPECT_THAT(status.quarantined[0].reason, HasSubstr("other bytes to adder.sum"));
  EXPECT_EQ(outside.sums.size(), 60U);

  outside.adder_bias = 0;
  release_adder(relay);
  relay.run_for(100ms);
  relay.expect_exact(2s, 201);
}

struct FirstTen : Federate {
  struct State {
    std::uint64_t sum = 0;
  };
  Input<std::uint64_t> count{this, "count"};
  Output<std::uint64_t> sum{this, "sum"};

  void declare(Reactions<State>& react) const {
    react.on(count).writes(sum).run(
        [](State& state, Context self, Event<std::uint64_t> value, Writer<std::uint64_t> out) {
          out.set(state.sum += *value);
          if (*value == 10) self.end_stream();
        });
  }
};

TEST(Quarantine, AWriteAfterTheEndOfTheStreamIsDroppedAndIsNoOffence) {
  std::string file = relay_file();
  Relay relay{file.replace(file.find("Adder"), 5, "FirstTen"), catalog_of<Counter, FirstTen, Recorder>(), 3};
  relay.run_until(155ms);
  relay.kill(relay.home_of("adder"));
  relay.run_until(1s);
  EXPECT_TRUE(relay.status_of("adder").quarantined.empty());
  relay.expect_exact(2s, 10);
}

TEST(Quarantine, ASinkThatThrowsGetsEveryMessageLater) {
  Relay relay{3, "retention.replay_window = \"200ms\"\n"};
  relay.run_until(305ms);
  outside.recorder_throws = true;
  relay.run_until(3s);
  relay.kill(relay.home_of("recorder"));
  relay.run_until(4s);
  EXPECT_EQ(outside.sums.size(), 31U);
  EXPECT_THAT(relay.happenings.warnings.at(0).text, HasSubstr("the printer is jammed"));
  outside.recorder_throws = false;
  relay.expect_exact(5s, 501);
}

TEST(Quarantine, AMessageThatASinkFailedOnIsReleasedWhenItTakesIt) {
  Relay relay{3};
  relay.run_until(305ms);
  outside.recorder_throws = true;
  relay.run_until(1s);
  EXPECT_EQ(relay.happenings.releases.size(), outside.sums.size());
  outside.recorder_throws = false;
  relay.expect_exact(2s, 201);
  ASSERT_EQ(relay.happenings.releases.size(), outside.sums.size());
  for (const auto& release : relay.happenings.releases)
    EXPECT_EQ(release.time >= 1s, release.tag.time > 305ms) << release.tag.time.count();
}

TEST(Quarantine, NothingArrivesBetweenAReleaseAndTheLeaderThatActsOnIt) {
  Relay relay{1};
  outside.adder_throws_at = 5;
  relay.run_until(200ms);
  outside.adder_throws_at = 0;
  sim::Host& host = relay.host(relay.home_of("adder"));
  host.fastest_sync = host.slowest_sync = 25ms;
  release_adder(relay);
  relay.expect_exact(1s, 101);

  bool released = false;
  for (const storage::Entry& entry : relay.history(relay.find("adder").shard)) {
    history::scan_batch(*entry.payload, Overloaded{[&](const history::Release&) { released = true; },
                                                   [&](const history::Resume&) { released = false; },
                                                   [&](const history::Arrive&) { EXPECT_FALSE(released); }});
  }
}

TEST(Quarantine, TheBacklogOfAReleasedFederateHoldsUpNoOtherInItsShard) {
  const std::string file = boost::replace_first_copy(relay_file(), "apart", "together");
  Relay relay{file, catalog_of<Counter, Adder, Recorder>(), 1};
  outside.adder_throws_at = 5;
  relay.run_until(2s);
  outside.adder_throws_at = 0;
  // So that a tick is due by the time of the release.
  sim::Host& host = relay.host(relay.home_of("adder"));
  host.fastest_sync = host.slowest_sync = 25ms;
  release_adder(relay);
  relay.expect_exact(3s, 301);

  std::map<std::pair<std::uint32_t, Time>, std::size_t> place;
  for (const history::Step& step : relay.records<history::Step>(relay.find("adder").shard))
    place.try_emplace({step.federate, step.tag.time}, place.size());
  const auto place_of = [&](std::string_view name, Time time) {
    return place.at({relay.find(name).federate, time});
  };
  EXPECT_LT(place_of("counter", 2'010ms), place_of("adder", 1s));
}

}  // namespace
}  // namespace tw::recovery
