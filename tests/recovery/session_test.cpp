#include "recovery/relay.hpp"

namespace tw::recovery {
namespace {

TEST(Session, APublisherThatWasReplacedCannotComeBackEvenAfterAFailover) {
  Relay relay{3};
  relay.run_until(100ms);
  const ShardId shard = relay.find("adder").shard;
  const auto opens = [&](std::uint64_t holder, bool resuming) {
    const auto reply = relay.ask(shard, protocol::OpenSession{"gate", holder, resuming});
    return std::holds_alternative<protocol::SessionOpened>(reply.value());
  };
  EXPECT_TRUE(opens(1, false));
  EXPECT_TRUE(opens(1, true));
  EXPECT_TRUE(opens(2, false));
  relay.run_for(500ms);
  relay.kill(relay.home_of("adder"));
  relay.run_for(200ms);
  EXPECT_FALSE(opens(1, true));
  EXPECT_TRUE(opens(2, true));
}

TEST(DurableSubscriber, ALeaderThatCannotCommitDoesNotSayWhereItResumes) {
  Relay relay{3, "[subscriber.books]\nfrom = \"adder.sum\"\n"};
  relay.run_until(100ms);
  const auto is_told = [&] {
    const auto reply = relay.ask(relay.find("adder").shard, protocol::Subscribe{.durable = "books"});
    return std::holds_alternative<protocol::Subscribed>(reply.value());
  };
  EXPECT_TRUE(is_told());
  relay.isolate(relay.home_of("adder"));
  EXPECT_FALSE(is_told());
}

}  // namespace
}  // namespace tw::recovery
