// A stop that has given up on its clients comes to rest, whatever they still send.

#include "recovery/zone.hpp"

namespace tw::recovery::zone {
namespace {

TEST(LateClient, IsTurnedAwayOnlyUntilTheStopThatGaveUpOnItIsOver) {
  Zone zone;
  const Placement fees = zone.find("fees");
  Zone::Caller& client = zone.caller("fees");
  Time tag{};
  const auto look = [&](bool gives_up) {
    client.book(1, tag += 1us);
    client.send();
    zone.run_for(100ms);
    const protocol::GetStatus asked{.stopping = true, .gives_up_on_clients = gives_up};
    for (const ShardSpec& shard : zone.plan().shards) zone.ask(shard.id, asked);
    return std::get<protocol::ShardStatus>(zone.ask(fees.shard, asked).value());
  };
  zone.propose_stop({zone.now() + 100ms});
  for (int looks = 0; looks < 10; ++looks) look(false);
  EXPECT_EQ(client.saved, client.items.size());

  const protocol::ShardStatus first = look(true);
  EXPECT_THAT(first.late_ports,
              testing::ElementsAre(zone.plan().shards[fees.shard].federates[fees.federate].id));
  for (int looks = 0; looks < 10; ++looks) EXPECT_EQ(look(true).activity, first.activity);
  EXPECT_TRUE(look(true).at_rest);

  zone.run_for(6s);  // Nobody sees the stop through, so it is called off.
  client.send();
  client.send();
  EXPECT_EQ(client.saved, client.items.size());
  EXPECT_EQ(client.refusal, "");
}

}  // namespace
}  // namespace tw::recovery::zone
