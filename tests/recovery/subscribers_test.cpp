#include <numeric>

#include "recovery/relay.hpp"

namespace tw::recovery {
namespace {

TEST(Subscribers, ACrowdThatReadsFromTheStartTakesTurnsAndEachGetsEverything) {
  Relay relay{1};
  relay.run_until(2s);
  const Placement counter = relay.find("counter");
  const Channel count =
      relay.plan().shards[counter.shard].federates[counter.federate].outputs[0].first_channel;
  std::vector<std::vector<std::uint64_t>> seen(100);  // Together they scan some 10 MB.
  for (std::vector<std::uint64_t>& counts : seen) {
    const auto on_reply = [&counts](const std::optional<protocol::Reply>& reply) {
      const auto* update = reply ? std::get_if<protocol::Messages>(&*reply) : nullptr;
      if (update == nullptr) return;
      for (const protocol::Message& each : update->messages)
        counts.push_back(from_bytes<std::uint64_t>(each.payload));
    };
    relay.request(relay.connect(counter.shard, relay.home_of("counter"), on_reply),
                  protocol::Subscribe{.channels = {count}, .start = protocol::Start::earliest});
  }
  relay.expect_exact(3s, 301);
  std::vector<std::uint64_t> all(301);
  std::iota(all.begin(), all.end(), 1);
  for (const std::vector<std::uint64_t>& counts : seen) ASSERT_EQ(counts, all);
}

TEST(Subscribers, OnlyALeaderThatCanCommitRefusesAnAcknowledgementFromTheFuture) {
  for (const bool cut_off : {false, true}) {
    Relay relay{3, "[subscriber.books]\nfrom = \"adder.sum\"\n"};
    relay.run_until(100ms);
    bool refused = false;
    const auto client = relay.connect(relay.find("adder").shard, relay.home_of("adder"),
                                      [&](const std::optional<protocol::Reply>& reply) {
                                        refused |= reply && std::holds_alternative<protocol::Refused>(*reply);
                                      });
    relay.request(client, protocol::Subscribe{.durable = "books"});
    relay.run_for(50ms);
    if (cut_off) relay.isolate(relay.home_of("adder"));
    relay.request(client, protocol::Acknowledge{{1'000'000}});
    relay.run_for(1s);
    EXPECT_EQ(refused, !cut_off);
  }
}

}  // namespace
}  // namespace tw::recovery
