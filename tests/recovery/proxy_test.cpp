#include <numeric>

#include "recovery/relay.hpp"

namespace tw::recovery {
namespace {

/// A subscriber to the counter, which talks only to a follower.
class ThroughAFollower : public testing::Test {
 protected:
  void subscribe(const protocol::Permit& permit = protocol::Permit::unlimited()) {
    relay.use_packets();
    relay.run_until(1s);
    const ShardSpec& spec = relay.plan().shards[counter.shard];
    const auto client = relay.connect(counter.shard, spec.copies[2].node, [this](const auto& reply) {
      if (!reply) return;
      is_sent_away |= std::holds_alternative<protocol::NotLeader>(*reply);
      is_refused |= std::holds_alternative<protocol::Refused>(*reply);
      if (const auto* update = std::get_if<protocol::Messages>(&*reply)) {
        for (const protocol::Message& each : update->messages)
          counts.push_back(from_bytes<std::uint64_t>(each.payload));
      }
    });
    const Channel count = spec.federates[counter.federate].outputs[0].first_channel;
    relay.request(client, protocol::PassOn{}, permit);
    relay.run_for(5ms);
    relay.request(client, protocol::Subscribe{.channels = {count}, .start = protocol::Start::earliest},
                  permit);
    relay.run_until(4s + 9ms);
  }

  void expect_no_gap() {
    std::vector<std::uint64_t> all(counts.size());
    std::iota(all.begin(), all.end(), 1);
    EXPECT_EQ(counts, all);
  }

  const protocol::Permit no_rights{};
  std::vector<std::uint64_t> counts;
  bool is_sent_away = false;
  bool is_refused = false;
  Relay relay{3};
  Placement counter = relay.find("counter");
};

TEST_F(ThroughAFollower, ASubscriberGetsEveryMessage) {
  subscribe();
  EXPECT_EQ(counts.size(), 401U);
  EXPECT_FALSE(is_sent_away);
  expect_no_gap();
}

TEST_F(ThroughAFollower, ItsPermitStillHolds) {
  subscribe(no_rights);
  EXPECT_TRUE(is_refused);
  EXPECT_TRUE(counts.empty());
}

TEST_F(ThroughAFollower, ALostFrameEndsTheCallAndLeavesNoGap) {
  subscribe();
  relay.lost_kind = shard::Envelope::Kind::proxy;
  relay.run_for(25ms);
  relay.lost_kind.reset();
  relay.run_for(100ms);
  EXPECT_TRUE(is_sent_away);
  expect_no_gap();
}

TEST_F(ThroughAFollower, TheCallEndsWithItsLeader) {
  subscribe();
  relay.lose_power(relay.home_of("counter"));
  relay.run_for(100ms);
  EXPECT_TRUE(is_sent_away);
}

}  // namespace
}  // namespace tw::recovery
