#include <set>

#include "link/messages.hpp"
#include "protocol/client_frames.hpp"
#include "recovery/relay.hpp"
#include "recovery/timed_adder.hpp"
#include "shard/envelope.hpp"

namespace tw::recovery {
namespace {

using shard::Envelope;

/// The adder's leader is killed, and the wires are watched from then on.
class Takeover : public testing::Test {
 protected:
  void kill_leader_of_adder() {
    relay.run_until(505ms);
    relay.wiretap = [this](ByteView frame) {
      const Envelope envelope = Envelope::unpack(frame);
      if (envelope.kind == Envelope::Kind::parcel) {
        const link::Parcel parcel = link::unpack_parcel(frame);
        if (parcel.serial == 1) first_parcels.try_emplace(envelope.from, relay.now(), parcel);
      }
    };
    relay.kill(relay.home_of("adder"));
    relay.run_for(300ms);
  }

  Relay relay{3};
  const ShardId counter = relay.find("counter").shard;
  const ShardId adder = relay.find("adder").shard;
  std::map<ShardId, std::pair<Time, link::Parcel>> first_parcels;  // By sender.
};

TEST_F(Takeover, LinksAreSetUpWhileTheFirstEntryIsBeingCommitted) {
  for (NodeId node = 0; node < 3; ++node) relay.host(node).fastest_sync = relay.host(node).slowest_sync = 5ms;
  relay.fabric.weather.delay = 1ms;
  kill_leader_of_adder();
  const sim::Happenings::Entry& serving = relay.happenings.takeovers.back();
  ASSERT_EQ(serving.shard, adder);
  EXPECT_LT(first_parcels.at(counter).first, serving.time);
  EXPECT_LT(first_parcels.at(adder).first, serving.time + relay.fabric.weather.delay);
  relay.expect_exact(1s, 101);
}

TEST_F(Takeover, TheParcelThatEndsABacklogHasTheFrontiers) {
  kill_leader_of_adder();
  ASSERT_EQ(first_parcels.at(counter).second.frontiers.size(), 1U);
  EXPECT_GE(first_parcels.at(counter).second.frontiers[0].frontier, Tag{510ms});
}

/// Notes what it reacts to, on any copy.
struct Watched : Federate {
  static constexpr auto type_name = "Adder";
  static inline std::multiset<std::uint64_t> met;
  using State = Adder::State;
  Input<std::uint64_t> count{this, "count"};
  Output<std::uint64_t> sum{this, "sum"};

  void declare(Reactions<State>& react) const {
    react.on(count).writes(sum).run([](State& state, Event<std::uint64_t> value, Writer<std::uint64_t> out) {
      met.insert(*value);
      out.set(state.sum += *value);
    });
  }
};

TEST(Handover, TheLeaderGoesOnAsTheHeirWithoutARebuildWhateverThePhase) {
  for (Duration phase{}; phase < 10ms; phase += 250us) {
    Watched::met.clear();
    Relay relay{relay_file(), catalog_of<Counter, Watched, Recorder>(), 3};
    const ShardId shard = relay.find("adder").shard;
    const NodeId home = relay.home_of("adder");
    const auto set_drained = [&](bool drained) {
      relay.host(home).post_to_all([=](shard::Worker& worker) { worker.set_drained(drained); });
    };
    relay.run_until(500ms);
    set_drained(true);
    relay.run_until(700ms + phase);
    const NodeId guest = relay.leader_of(shard).value();
    ASSERT_NE(guest, home);
    set_drained(false);
    while (relay.leader_of(shard) == guest && relay.now() < 3s) relay.run_for(10us);
    const std::uint64_t newest = *std::exchange(Watched::met, {}).rbegin();
    relay.run_for(200ms);
    ASSERT_EQ(relay.leader_of(shard), home);
    EXPECT_GT(*Watched::met.begin(), newest) << "nothing runs again";
    EXPECT_EQ(Watched::met.count(newest + 10), 2U) << "there is an heir";

    relay.lose_power(home);
    relay.run_for(100ms);
    EXPECT_EQ(relay.leader_of(shard), guest);
    relay.start(home);
    relay.expect_exact(4s, 401);
  }
}

TEST(ANewHeir, HasLittleToReplayThoughTheShardLogsLittleForItsWork) {
  sim::Cluster cluster{relay_file(), catalog_of<Counter, Adder, Recorder>(), 3, 3};
  cluster.set_costs({.step = 1ms});
  cluster.start_all();
  cluster.run_until(3s);
  // A tenth of 3 s is work, and a round follows each 45 ms of it.
  EXPECT_GE(cluster.records<history::RoundDone>(cluster.find("counter").shard).size(), 5U);
}

TEST(TakeoverWithALateSender, GivesItNoWholeMaxwaitMore) {
  std::string file = relay_file();
  file.replace(file.find("\"Adder\""), 7, "\"TimedAdder\"\nmaxwait = \"40ms\"");
  Relay relay{file, catalog_of<Counter, TimedAdder, Recorder>(), 3};
  relay.run_until(200ms);
  relay.set_lag("counter", 200ms);
  relay.run_until(505ms);
  relay.lose_power(relay.home_of("adder"));
  relay.run_until(700ms);
  const Time taken_over = relay.happenings.takeovers.back().time;
  Time first = forever;
  for (const sim::Happenings::Release& release : relay.happenings.releases) {
    if (release.tag == Tag{470ms}) first = std::min(first, release.time);
  }
  ASSERT_GT(first, taken_over);
  EXPECT_LT(first, taken_over + 35ms);
}

TEST(TakeoverOfABusyPort, StampsAreSoonTheTimeAgain) {
  Relay relay{R"(
[ingress.door]
[federate.adder]
type = "Adder"
[[connect]]
from = "door"
to = "adder.count"
[[together]]
federates = ["door", "adder"]
[budget.added]
federates = "adder"
within = "40ms"
)",
              catalog_of<Adder>(), 3};
  const Placement door = relay.find("door");
  const auto publish_for = [&](Duration duration, const std::string& session) {
    const auto client = relay.connect(door.shard, relay.leader_of(door.shard).value(), [](const auto&) {});
    relay.request(client, protocol::OpenSession{session});
    for (std::uint64_t sent = 1; sent * 1ms <= duration; ++sent) {
      relay.request(client, protocol::publish_of(sent, {{door.federate, to_bytes(sent)}}));
      relay.run_for(1ms);
    }
  };
  relay.run_until(100ms);
  publish_for(110ms, "first");
  relay.lose_power(relay.home_of("door"));
  while (!relay.leader_of(door.shard) && relay.now() < 1s) relay.run_for(1ms);
  const Time taken_over = relay.now();
  publish_for(1ms, "second");
  relay.run_for(100ms);
  const auto steps = relay.records<history::Step>(door.shard);
  EXPECT_GE(steps.back().tag.time, taken_over);
  EXPECT_LT(steps.back().tag.time, taken_over + 1ms);
}

}  // namespace
}  // namespace tw::recovery
